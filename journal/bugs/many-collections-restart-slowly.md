# Calls fail for seconds after a restart with 1,000 collections

**Open.** Found by the project's model-run load tests. No fix was tried in this round.

**Symptom.** With 1,000 collections on 15 nodes that share three cores, calls fail for about 10 s after a restart of all nodes, and for up to 7 s after that of a zone.

**Cause,** by reading. The recoveries of all groups and shards share those cores, and the profile has no dominant part ([measurements](../many-elections.md#batched-fences-and-paced-returns)).

**Test.** None. The delay is a speed at a size that no short test reaches.
