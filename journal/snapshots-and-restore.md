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

## Backups

A backup store has no `cluster.json`, so no version of restore takes it for a live store, and a run's last object lists its snapshots. Existing segments are read back in full on every run. Checking
only their size would be faster, but would report a backup with a flipped bit as verified. Pruning old backups is not built: a scheduled backup after a mistake would delete the only good one.
