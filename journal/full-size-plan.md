# What only the full size can answer

Two billion rows of 768 dimensions have not run. One machine can show the cost of a call on a node's share of the rows. It cannot answer these questions:

1. **Does the fan-out hold its p99?** With one replica on 86 machines, the slowest of 86 calls sets each search's latency, and no mirror can hedge it.
   The target is a findable p99 of 300 ms at 40,000 rows/s and 3,000 searches/s.
2. **Do loading and compaction keep up?** The plan needs 740,000 rows/s. Earlier runs were limited by the object store ([scale-out](scale-out.md)).
3. **Does one flush node train 268,000 lists**, and do the others write the index files, while the load continues?
4. **Do cold query nodes start within their memory and disk**, and how long does an empty machine take to replace one?
5. **Is recall 0.95** over the whole collection? One node's recall says little about that of the merged result.

[`tools/scale`](../tools/scale/README.md) has the steps, and `plans/full` the machines. They are to run at a small size first.
The run is aborted if the load is below 600,000 rows/s after five minutes.

## Found in the rehearsal on one machine

The collection is loaded before any query node exists, which saves most of the run's cost. Placement gave all shards of such a collection to the first query node
that registered, which would have been 1.7 TB for a disk of 24 GB. This was found by reading the code for the rehearsal.

| Option | Verdict |
|---|---|
| Create the collection with 86 temporary query processes, whose names the real nodes take | Rejected. A shard whose only replica is down moves at once, so the first real nodes would still load other nodes' shards |
| Pause the coordinator while the nodes start | Rejected. A user's backfill would meet the same fault |
| **Place such a collection once no node has registered for 3 s** | Chosen. A new collection is empty, and does not wait |

Two risks remain. Placement does not know a node's disk size, so a weight that gives a node a fourth shard would fill its disk.
A training of the preferred size takes about 19 GB, and the default memory limit of a 24 GiB flush machine shrinks its sample.

## The rehearsals on machines

One machine cannot say whether the steps work across a network, which rate each role's machine sustains over its link, or whether three full shards fit a query
machine's disk and serve 3,000 calls/s on its seven cores. The first rehearsal had 18 full shards on 36 VMs. It failed, so a second one with 9 shards on 27
(`plans/rehearsal`) asks whether the fixes hold, and whether a query machine can be replaced while the others' disks are nearly full.
