# A node under a drained name stayed idle

**Symptom.** After a StatefulSet's scale-down and scale-up, the new pod was ready and took no shards. No problem named it.

**Cause.** A drain marked the name, for ever.

**Fix.** When the coordinator deletes the record of a drained node, it stores the node's directory ID in the mark. A process with another ID deletes the mark as it registers.
A process with the same directory stays drained, and the status reports it.

| Rejected, on paper | Reason |
|---|---|
| Any start after a complete drain returns the node to service | A supervisor may restart the removed log nodes of a migration. They would take replicas, and the operator would then delete a quorum |
| The mark expires after some minutes | The same, for a machine that is switched on again a day later |
| The manifests delete a pod's volume at a scale-down | A scale-down without a drain would then lose the log |

**Test.** `TestCompletedDrainAppliesOnlyToTheOldDirectory`, for each role.
