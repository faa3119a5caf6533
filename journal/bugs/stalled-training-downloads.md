# Stalled downloads on one flush node block a training

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** If segment downloads stall on the flush node of shard 0, an index stays `building`, and the status reports nothing. Stop that node.

**Cause,** by reading. `buildIndex` has no timeout for an attempt, its failures never reach `shardHealth`, and the probe of the store reads only a small object.

**Test.** `TestStalledDownloadsOfATrainingMoveItOrAreReported`, expected to fail.
