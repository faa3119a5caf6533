# One flush node that could not list stopped a restore

**Found by.** An independent test of the backup fixes (model-run). The final listing of a restore caused it; no release has it.

**Symptom.** While the listings of one of two flush nodes failed or hung, `restore --from` copied everything and failed after 30 s, in 3 of 4 runs.

**Cause.** The gateway gave one random flush node the call's whole deadline. The node's storage probe does not list, so it stayed usable.

**Fix.** The gateway also sends a read of a snapshot object, a commit of a restored shard or a publication to another flush node after 2 s, and takes the first success or refusal. It avoids an overtaken node for a minute. An attempt timeout would have failed large collections, and a listing in the probe would have covered only this fault.

The tester also saw hanging reads stop a backup and a restore. One rerun passed before this fix, after the storage probe had gained a read.

**Test.** `TestRestoreCompletesWhileOneFlushNodeCannotList`.

**Cost.** A call of over 2 s runs on two nodes, and one of over 6 s on three.
