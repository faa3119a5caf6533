# A repeat can skip rows that a rollback has lost

**Status.** Open.

**Found by** a review of the import history's design.

**Symptom.** The cluster returns to a state in which it has a run, but not all of its rows. Once other writes have passed the lost positions, a repeat skips those rows and exits with 0.

**Cause.** A repeat detects such a loss only by comparing the shards' heads with its acknowledged batches. A checkpoint does not identify the log history that has acknowledged them.

**Test.** `TestRepeatFindsLostRowsAfterOtherWritesHavePassedTheirPositions` is expected to fail.
