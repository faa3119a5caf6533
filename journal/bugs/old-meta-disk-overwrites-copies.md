# An old meta disk overwrote the log nodes' copies of the catalog

**Found by** an independent model-run test. The only meta node returned from a snapshot that lacked the creation of a collection. The log nodes refused it for a few seconds, and then accepted it. The collection vanished from three intact log disks, and the status was empty.

**Cause.** They compared revisions, and registrations and lease expiries raised the old disk's revision past that of their copies.

**Fix.** A log node commits a [marker](../history-identity.md) with each copy, and refuses metadata without it. `declare-lost` checks the markers too.
A log node that lagged can still accept the old disk, and then has the copy with the highest revision. A rebuild therefore takes the copy that lacks no other's changes, and refuses if there is none.

**Cost.** One commit by each log node for each save of its copy, which delays the save by at most 250 ms. It needs feature version 6.

**Tests.** `TestLogNodesRefuseAnOldMetaDiskWhoseRevisionHasCaughtUp` and `TestRebuildTakesTheCopyThatLacksNoChange`.

**A regression.** The first version also required the marker of meta nodes that had been bootstrapped again. A log node could then wait instead of exiting with its remedy, which `TestMetadataIsRecoveredFromTheLogDisksAlone` showed in one of two runs.
