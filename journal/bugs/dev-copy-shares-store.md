# A copied `dev` directory shared its original's store, and nodes outlived `dev`

**Found by** an independent model-run test. A copy started with its original's store if the URL had a final slash, if that was the original's default store, or if the original had been renamed. A purge in the copy then deleted the original's rows.
Separately, nodes that had restarted themselves after `declare-lost` kept running when `dev` was killed.

**Cause.** The guard compared URLs as text, and looked for the original only at its last path. Linux's parent-death signal belongs to one thread, and a restart calls `exec` from another.

**Fix.** Locations are compared, and the directory around a default store is checked too. The layout records its directory's inode. If that has changed and the original cannot be found, `dev` needs `--object-store`,
because a copy and a move to another file system look the same. On every system, a node now also polls its parent's ID.

**Tests.** `TestCopyOfADirectoryRefusesEverySpellingOfTheOriginalsStore`, `TestOnlyARenamedDirectoryKeepsItsStoreWithoutAFlag` and `TestNodeExitsOnceItsSupervisorIsNotItsParent`.

**Cost.** A directory with an external store needs the flag once after a move to another file system. A copy of a renamed original that is given the same store explicitly still starts.
