# The restore command of an earlier release silently omitted settings

**Found by** an independent model-run test, which restored a store of feature version 5 with the command of 362a797c. The copy had no text index and no retention.

**Cause.** The command reads the source, and the cluster could not tell its release. A new format version of the store would not help, because existing stores lack it.

**Fix.** `BeginRestore` carries the command's feature version. From version 6 on, a cluster refuses a lower one.

**Test.** `TestObjectTransferReachesOnlyItsOwnCollection`.

**Cost.** `restore --from` of 7578b9bf is refused too. The manual already required equal versions.
