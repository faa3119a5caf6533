# A rebuild shortened a tombstone retention, although the store had the later one

**Found by** an independent model-run test, which raised a retention while the log nodes had no link to the meta nodes, and lost all meta disks. The tombstone was dropped, and a late insert brought its row back.

**Cause.** The rebuild read no setting from the store. Reading the code showed the same for aliases, and for snapshots, whose documents flush nodes then deleted. It also discarded the ages of tombstones, which expired every feed cursor.

**Fix.** The rebuild takes each of these from the store if that is later, and names what is lost ([design](../settings-in-recovery.md)).

**Test.** `TestRebuildTakesLaterSettingsAliasesAndSnapshotsFromTheStore`, `TestRebuiltManifestKeepsTheAgesOfTombstones`.

**Cost.** About 11 more requests for each collection, 16 collections at a time.
