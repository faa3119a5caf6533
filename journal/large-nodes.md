# Defaults for nodes of 167 million rows

Two billion rows of 768 dimensions on 12 mirror pairs give each query node 167 million rows, and 289 GB to download in float16. Four behaviors that are harmless on small nodes
prevent that size. Nothing here ran at that size: the results are counts from tests, and arithmetic on these sizes, which were measured on 2.5 million rows.

| Item | Bytes a row | GB a node |
|---|---|---|
| Key index | 17.5 | 2.9 |
| Lists | 116 | 19.4 |
| Signatures of two attributes | 17.6 | 2.9 |

## Segments were downloaded again

The exact search's codes follow the segment in its cached file, and were omitted while the lists served. Views map the old codes, so each change deleted the shard's files.

One of nine restarts also downloaded two intact shards. The cause was the preceding stop. The lists close when their context ends, which signaled the loaders. A loader whose own context
had not yet been canceled took one of the two reload slots, and deleted its files. Plain restarts reproduced it once in about 220 tries. Closing the lists first reproduced it in three runs of three.

| Option | Result |
|---|---|
| Ignore the signal during a stop | Leaves the download at each eviction |
| Codes in a file of their own | Two mappings for each segment, and `vm.max_map_count` already limits nodes with many shards. Not built |
| Omit the codes whenever the catalog has a codebook, and copy the segment locally when that changes | **Chosen.** Only the first training and a drop of the index change the codes |

Two cycles of training, eviction, rebuild and drop read two segments 18 times before, and now only for the first load. 100 restarts read none.
An untrained index keeps the codes, because all its searches are exact. The cost is that a node without lists scans without codes, also during the first build. That slowdown was not measured.

## Training without query nodes

A bulk load is cheapest without query nodes, but only they requested trainings. The rule is now in `cluster/training`, and the flush owner of shard 0 applies it while that shard has no live query replica.
It covers growth too, or an index that was created before the first row would keep the codebook of 150,000 rows.

Letting flush nodes always decide was rejected. They count sealed rows, which include deleted ones, and know neither drift nor the query nodes' memory. For the same reason a flush node never chooses second entries or further lists;
it keeps those of the previous codebook. It also waits for twofold growth after each request, because a training that finds only deleted rows would otherwise be requested again without end.

## Memory

| On 64 GiB | Before | After |
|---|---|---|
| Default `--memory-limit` | 48.1 GB | 61.8 GB |
| Limit of the lists, beside the key indexes | 21.1 GB | 48.8 GB |
| Of that, for serving lists, which need 22.6 GB with signatures and the codebook | 16.9 GB | 39.1 GB |
| Needed to start a retraining | 48.1 GB | 46.2 GB |

A fixed share of three quarters gives the lists 43.5 GB even at the new limit, which is too little with signatures. On a small node it would exceed what the other uses leave.
The lists therefore get what remains when every other use is at its limit, and never less than before. Up to a limit of about 5 GiB nothing changes. Responses and unmapped segments are capped at 1 GiB each.
The margin of a build falls from 1.3 to 1.2. At 1.3 a retraining would start only with under 4% of dead entries, and at 1.1 the margin would not cover the successor's signatures.

The page cache shrinks to about 6 GiB only during a retraining of a full node. Above about 13% of dead entries, such a retraining waits for the next sweep.

A training gets half of the limit less 1 GiB, and at least a quarter. The sample of 2 billion rows then fits on a 48 GiB machine.

## Replacement

At 10 s, a reboot moved all of a node's segments. A fixed 10 minutes would leave a small cluster with one replica for that long, although its repair takes seconds.
The delay is now the time that a copy of the node's segments takes at 200 MB/s, between `--replacement-delay` and 10 minutes. The wait is thus proportional to the rebuild that it may save. The rate is a choice, not a measurement.
The coordinator reads the sizes from the manifests, once for each absence that outlasts `--replacement-delay`.

A shard without any replica must not wait, but with one replica that describes every reboot, and after a power loss the first node to return would take everything. Such a shard therefore gets an
additional replica, whose move is canceled when an old one returns. The copy is then limited by the length of the outage. In the first version the targets' added load
could make other shards rebalance, so rebalancing now pauses during these moves.
