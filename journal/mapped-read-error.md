# A read error in a mapped file ends a query node

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** A get of a row whose cache file was truncated ends the node with SIGBUS.

**Cause.** Only loads and the scrub turn faults into errors.

**Still open.** Two designs were examined, and neither was built:

| Design | Obstacle |
|---|---|
| Recover from the fault in each goroutine | Searches, the index and the log consumer read mappings while they change posting lists that shards share, or run a batch for several callers. Unwinding would leave those incomplete, and could turn a crash into a wrong answer. Recovering in `Get` alone would pass the test and leave searches as they are |
| Map zeros over the faulting page, and resume | Checksums detect zeros like any corruption. But Go cannot resume after a fault, so this needs a signal handler in assembly for each platform, in front of the runtime's |

The exit is a kill, which the fault model tolerates: another replica answers, and a restart verifies each cached file before it serves.

**Test.** `TestQueryNodeSurvivesAReadErrorInAMappedFile`, an expected failure.
