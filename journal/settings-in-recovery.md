# Settings in a flush, a restore and a rebuild

## Problem

Settings reached the bucket in the background, on the assumption that no row depends on them. That ended with tombstone retentions: a shorter one drops tombstones, and a late insert then undoes a takedown.
Independent model-run tests found seven ways to get an older setting, each with a report of complete data. In all of them one source was trusted, and nothing showed that a later value had existed.

## What proves that a setting is current

| Option | Outcome |
|---|---|
| Put the values into each checkpoint record | Not built. It needs no further request, but repeats an index and an import history of up to 256 KiB every second. Feature versions 4 and 5 would still need the directories, so there would be two mechanisms |
| One document with all settings | Not built, for the second reason |
| A flush compares the values with those that its node stored last | Wrong: node 1 stores A, node 2 stores B, the setting returns to A, and a flush on node 1 stores nothing |
| **The record names a revision that every setting's document must have** | Chosen. It is one more lower bound, so records still merge by their maximum, and a copy in key order takes the record before the documents |

The catalog had no such revision, because a removal leaves no key, and the key of an index changes with every training. The key `setting-changes/ID` supplies it.
`bucket.Settings` is the one list that the writer, the restore and the rebuild use. It replaced two background writers and eight functions.

A lost retention becomes 100 years, and the command says so. Any finite guess could drop a tombstone, whereas an operator can lower the value later.

**Cost.** A change of one setting writes all five documents concurrently, in about five round trips, and so does each new owner of shard 0. A flush waits for that only after a change.
On a directory store, the median of 20 flush calls directly after a change was 13.2, 20.7 and 17.6 ms, against 13.5, 14.4 and 21.5 ms with 7578b9bf, in alternating runs on a shared machine. A failing upload of a setting now fails the flush.

A first version kept a document of a higher revision without reading it. After a return to old meta disks, that document belongs to an abandoned history, so a flush would have confirmed a setting that no restore returns.
The writer now compares such a document, and fails with the remedies if it differs from the current catalog. That detects nothing once the revision has passed the document's.

**Limit.** A store of feature version 5 or lower has no such bound. If a copy of it lacks both a directory and its marker, restore notices only a missing retention, from the versions in the segments.

## Where a rebuild gets each kind of metadata

"Copy" is the latest catalog on a meta disk or a log node. "Disk" is the latest meta disk, which may lag or be absent.

| Kind | Latest value | If that is lost |
|---|---|---|
| Collections, placements | Copy. The store's catalog shows later creations and drops | The command names each one. Its objects stay, and `restore --from` returns the flushed rows |
| Index, text index, schedule, tombstone retention, import history | The store's document, if its revision exceeds the copy's | Named, if a document or a record shows the change. A change that reached neither leaves no trace, and the command says to repeat such changes |
| Aliases | The same | The same. An alias of a collection that is not rebuilt is named |
| Write states | The logs' fences, which a gateway reads afterwards. No transition is made before that | Beside nodes of an earlier release, the command says to stop the mirrors |
| Mirror checkpoints | Disk, if it has the same epoch of the write state as the copy and the logs | The mirror copies everything again |
| Snapshots | The store's documents. One without a record is adopted, and a record without a document is removed | An adopted snapshot that no schedule took has no retention, and is named |
| Drops | Copy | A later drop is named, cannot be undropped, and is not erased |
| Unfinished restores | Copy | One that the store lists as published is treated as a later creation. Its expiry would have deleted its objects |
| Manifests, with the erasure times and the tombstones' ages | Disk, unless the store has a later manifest copy or seal | Ages are lower bounds, so tombstones only last longer |
| Owner epochs, manifest versions | The new generation | |
| Feature version | Copy | The coordinator raises it again |
| Nodes, drains, coordinator, recovery fences, alias announcements | Copy. Nodes register again | The operator repeats the drain or the `recover` |
| Log disks | The latest record in any copy. Exclusions are reset | |
| Expiry clock, erasure clock | Copy and disk | The expiry is late. The erasure clock restarts from a wall clock |
| `recorded/` | Disk | It is a lower bound, and the owner of shard 0 writes it again |
| `restored/` | Disk. It never changes | `restore --resume` refuses the collection, because it has rows |
| `imports/` | Disk | They describe running imports. The import history is a setting |
| `calls/` | Discarded | No pending attempt takes effect |
| `backup-targets/`, archived tombstones | Disk | An emptied target is not noticed once. Late objects of an old drop are not deleted |

For the write states, a sixth document in the store was the first idea. It would cover only a promotion that a flush has followed, whereas the logs have every fence that was acknowledged.
The command cannot read them itself, because no log node starts without a meta quorum.

**Still open, by reading.** If the logs of a collection lose their quorum too, `veclog recover` takes the unverified write state from the catalog.
