# Snapshots, retained drops, and restore by copying

## Problem

One drop erased a collection within a second, a running cluster could not be backed up, and restore reinserted every row: an estimated 4.6 hours for 2 billion.

## Where a pin lives

| Option | Outcome |
|---|---|
| All manifests of a snapshot in one etcd value | 4,096 shards exceed etcd's request limit. Not built |
| A list of pins in each shard's manifest | Safe under the existing argument, but a snapshot then needs a commit of every owner, and another to delete it. Not built |
| Rely on the grace period: pin within 60 s of reading the manifests | The design promises that any grace period is safe, and a paused node breaks it. Not built |
| A small record in etcd, written first; the manifests in one object; then the record is completed | Chosen |

A collection pass takes its basis and then reads the records linearizably. A snapshot that it does not see reads its manifests later, and those name no garbage of that basis. One that it sees incomplete
defers the pass. No clock or epoch is involved, so a deposed owner is covered too. The cost is one linearizable read per pass that has garbage. The simulation detects the
reverse order, and six other mutations.

etcd cannot make a transaction depend on a deletion. Every change of these records therefore also writes one key and compares its revision, which serializes them all.

## Keeping a drop's unflushed rows

| Option | Outcome |
|---|---|
| The drop call flushes, snapshots and writes the tombstone | A drop would fail while flush nodes or the store are down. Not built |
| Hide the collection and keep it running for a day | Holds its memory on query nodes. Not built |
| Close it in one transaction; a flush node seals, snapshots and writes the tombstone later | Chosen |

Gateways already check the catalog before they acknowledge, for `veclog recover`. Once every live gateway has confirmed the closing, confirmed heads cover all acknowledged writes, and log nodes need no change.
The name used to be freed only after the logs had ended, so that a stale gateway cannot acknowledge into the old collection. It is now also freed when all registered gateways have confirmed, which needs no flush node.

Undrop copies, because the interface gives it a new ID and trailers hold the ID. Sharing objects between IDs would have made every deletion a reference count.

## Who copies

Gateways have no access to the store, the command may have none either, and a server must not open a URL that a caller names.

| Path | Used for |
|---|---|
| Flush nodes copy within the cluster's store, each a share of the shards | Snapshot restore and undrop |
| The command streams through a gateway to a flush node, which accepts only keys of an unpublished collection | `restore --from`, and in reverse `backup` |
| The command writes to the cluster's store itself | `restore --from --target-store` |

A copy is deterministic, so two nodes may do the same shard, and a resumed run needs no state beyond the committed manifests. The file checksum covers the trailer, but both checksums share the
prefix before it: one pass verifies the source and computes the copy's.

Restore still verifies the whole source before it writes, which reads it twice. Verifying only during the copy would be safe, since the collection is invisible, but could not name every gap.

The earlier `--resume` had to prove that no client had written to a half-restored collection (journal/restore-completeness.md). An invisible collection removes that case.

## Measurements

The machine was shared, with a load average of 50 to 93 on 32 cores, so only the CPU times are dependable. Each time is that of the whole command into a new default cluster, until the collection answers reads;
the rows have 768 dimensions in 64 shards, and the variants alternated.

| Restore | 1.5 GB, store in memory (s) | CPU of all processes (s) | 0.9 GB, store on disk (s) | CPU (s) |
|---|---|---|---|---|
| Inserting rows | 6.2, 7.6, 4.1 | 63, 63, 51 | 6.4, 7.4, 5.8 | 30, 36, 39 |
| Copy through a gateway | 4.0, 3.0, 1.7 | 21, 23, 22 | 2.7, 1.7, 2.1 | 10, 11, 12 |
| Copy with `--target-store` | 2.7, 0.8, 1.2 | 12, 9, 10 | 1.9, 1.8, 2.4 | 7, 8, 8 |
| `cp -r`, on disk with fsync | 1.6, 1.1, 1.4 | | 1.2, 1.0, 1.1 | |

The path through a gateway is 1.5 to 4.3 times as fast as inserting, which misses the goal of 5 at this size. Elections and the loading of both replicas took 0.5 s of it in two timed runs. The rest is the kernel's copies over two
connections, and clearing receive buffers. Using the direct path automatically was rejected: a command run by another user would create directories that the nodes cannot write. Flush nodes restored a
snapshot of the 1.5 GB in 0.55 s.

Four snapshots during 40,000 rows/s at 768 dimensions over 256 shards took at most 310 ms, beside a backup at 609 MB/s. One of 4,096 empty shards took 2.0 s.

## Backups

A backup store has no `cluster.json`, so no version of restore takes it for a live store, and a run's last object lists its snapshots. Existing segments are read back in full on every run. Checking
only their size would be faster, but would report a backup with a flipped bit as verified. Pruning old backups is not built: a scheduled backup after a mistake would delete the only good one.

## On a quiet machine

One run of `veclog bench recovery` restored 5.5 GB of segments at 1,125 MB/s from a snapshot, 780 through a gateway and 633 with `--target-store`. That is 1.6 to 2.9 times the
120,000 rows/s that the same VM ingests, which bounds reinsertion, so the target of 5x is missed. A copy also carries superseded rows.

The roofline is the disk, which takes the copy and, when query nodes do not map the store, their caches. 5x would need 1.9 GB/s, and [these disks](disk-bandwidth.md) sustain less.
The store's own copy speed was not measured in that run, and no profile was taken.

## Rare cases of drops, backups and restores

A dropped collection is kept for the gateway's `--drop-retention` (24h) with every acknowledged write, and `veclog snapshot list NAME` shows it.
`veclog collection undrop NAME` brings back the last drop, or that of `--id`; if the name is taken, give another with `--as`. Either ends the drop, whereas `restore --snapshot drop-ID` copies and keeps it.
It waits until the last rows are sealed, and may return rows whose write the drop interrupted. While a gateway is unreachable, the name too is free only after that seal.
If the log has lost its quorum, [`recover NAME --as NEW`](../docs/operating.md#a-lost-quorum) ends the name's last unsealed drop instead, and also keeps the rows of the surviving logs. `NEW` is any free name, such as `NAME`.
Until then, or until you delete its snapshot, such a drop keeps its log nodes unready and their drains waiting, and the status names it after 30 s.
`restore --from STORE --collection NAME` returns only the flushed rows; add `--snapshot drop-ID` if the name has been used again.

`collection drop --purge` erases the collection now, with its snapshots and the earlier drops of its name. To erase one drop alone, delete its snapshot.
While the name is being restored, a purge that would erase a snapshot only cancels that, and fails until you drop the name.

This copies the aliases and a snapshot of each live collection while the cluster serves, through a gateway and with the command's own credentials. Snapshots, drops and API keys are not included, and a warning names each collection whose undrop or restore is unfinished.
It lists the collections and takes all their snapshots before it copies one, so a rename or a drop during the copy omits nothing. Of a listed collection that is dropped before its snapshot, or whose snapshot then expires (12 to 15 minutes after the drop), it copies the drop. If one is purged, it starts again, and first copies the collections that were created meanwhile.
It fails after 30 such attempts in a row, which takes a series of collections that are each removed sooner than they can be copied.
A repeat copies only the segments that the target lacks, but reads all of them back and replaces any that is corrupt. A backup is complete once a listing of the target has every segment. An interrupted backup leaves the previous one valid.

A target belongs to one cluster, and nothing in it is ever deleted. A copy of a cluster needs its own target: a backup fails at an intact segment whose content differs from its own.
To bound a target's size and age, start a new one periodically and delete the oldest.
The cluster remembers the paths of its last 1,024 target directories. If one of them is empty, as when its volume is not mounted, the backup fails; after emptying it yourself, pass `--new-target` once.

After a disaster, start a new cluster on an **empty** object store, and restore a backup or the old store into it, with only `--from`. The cluster must have the command's [feature version](../docs/operating.md#upgrades). Restore only reads its source, which must not change meanwhile.
It first verifies the source, and names every missing or corrupt object without writing anything. It then copies each collection, creates its aliases unless they exist, and prints the time as of which it is complete.
For a cluster's store, that is the last flush call, or about two seal intervals before the last seal.
It replaces an existing collection only if that has the same schema and has never been written, also during the restore. Every gateway must confirm that step, during which its writes and reads fail retryably; if one is down, drop the empty collection first.
The result has the source's `seal_interval`, index and schedule, and keeps the empty collection's index or schedule if the source has none.
The cluster publishes a collection only once its store lists every segment. An index object that cannot be copied within 10 s, plus 4 s per MiB, is rebuilt instead.
Repeating the command continues an interrupted copy, for 24 hours.

With `--accept-data-loss`, a restore from a store also loads the segments that no intact manifest copy links. If a collection's `schema.json` is lost, the target collection must first be created with the same schema.
