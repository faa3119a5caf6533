# A restore brings back aliases and the trained index

## Problem

Applications use an alias, and no backup or bucket held one. A snapshot named its codebook but did not keep it: a retraining, or the pruning
after an undrop, deleted it, and the restored collection searched exactly until it had trained again. No option below was measured.

## Aliases

| Option | Result |
|---|---|
| In the bucket's catalog | Restore could prove that they are complete. But the catalog's revision follows only creations and drops, and a node of the previous release would write the same revision without them |
| In each collection's settings | A switch changes two documents, so a copy can show the alias twice or never |
| **One document, `aliases/REVISION.json`** | Written on each change and before a flush call returns. It is written when empty too, so its absence is a warning |

The first version skipped a write if the stored aliases were equal. After a switch and a switch back, a lagging node could then store the state between them under the highest
revision. A write now depends on the revision of the last change, which a key records for deletions.

A backup reads the aliases before its snapshots. Read afterwards, an alias could name a collection whose snapshot was taken in the middle of
its backfill. If the earlier target is dropped meanwhile, the backup repeats its pass, which reuses the copied objects.

A restore never switches an alias, and gives none to a renamed copy: either would move live traffic as a side effect.

## The index

| Option | Result |
|---|---|
| Copy the codebook into each snapshot | A snapshot would depend on an index object, and copy data |
| Keep the codebook and all its files | The files of unpinned segments hold entries of deleted rows, past their deadline |
| **Keep the codebook** | One object per training. Query nodes encode the rows that lack a file, and train nothing |

The bucket had recorded only the target recall, and restore guessed the codebook from a listing, without a calibration. It now records the whole
`Index` message. The guess remains for older stores. A lasting failure on an index object ends the copy of index objects with a warning, not the restore.

## Resuming

A restore begins only after its verification, under a fingerprint of the verified segments, and the copy checks every checksum again. So `--resume`
skips the verification if the target knows the fingerprint of the listed segments: a completed collection of a backup costs no segment request.

`--resume` refuses a collection that the first run began and that was dropped since. It inferred that from any completed collection, also one that
`--collection` had restored. Such a run now marks its fingerprint, and is no evidence about the others.
