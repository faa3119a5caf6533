# A read error in a mapped file ends a query node

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** A get of a row whose cache file was truncated ends the node with SIGBUS.

**Cause.** Only loads and the scrub turn faults into errors.

**Fix.** Not attempted. Every search worker, the index and the log consumer read mappings, some under locks, and each would have to unwind safely.

**Test.** `TestQueryNodeSurvivesAReadErrorInAMappedFile`, an expected failure.
