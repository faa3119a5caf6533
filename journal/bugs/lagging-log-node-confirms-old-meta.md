# One lagging log node confirmed an old meta disk

**Found by** an independent model-run test of the [history markers](../history-identity.md).

**Symptom.** One log node was down from before a copy of the only meta disk. When both returned, a gateway served the former target of an alias, although the other two log nodes refused that disk.

**Cause.** The confirmation of a Raft term took a refusal for an unreachable node, and succeeded with any one answer.

**Fix.** Each log node returns its marker, directly or through a meta node, and the caller looks for those in the metadata. One missing marker fails every confirmation until the meta nodes have it.
Counting refusals instead would have missed a log node that has had no answer from the old disk yet, and believed one that has not seen the current disk return.

**Cost.** A confirmation reads the markers once. After a majority of the log nodes, it waits up to 50 ms for the others.

**Test.** `TestGatewayServesNoAliasOfAnOldMetaDisk/beside_a_lagging_log_node`.
