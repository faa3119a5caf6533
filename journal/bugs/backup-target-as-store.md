# A backup target became a cluster's store

**Found by** an independent model-run test. A location that had received a backup without rows was later given to a new cluster. A restore from it read the old backup, and exited with 0 with none of 200 flushed rows.

**Cause.** A flush node took any store without `collections/` for an empty one, and a restore preferred `backup.json` to `cluster.json`.

**Fix.** A flush node refuses to claim a store with `backup.json`. A store that has both objects is a cluster's.

**Tests.** `TestBackupTargetIsNoStoreOfACluster`.

**Cost.** None.
