# A corrupt segment stops the purge of its shard

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** A replaced row stays in an intact segment past its deadline. `VeclogCorruptObject` reports the cause.

**Cause.** A purge proceeds in log order, and repeats the job that reads the corrupt segment.

**Fix.** Not attempted. The purge would have to skip that range, keep tombstones, and return to it later.

**Test.** `TestPurgeContinuesBehindACorruptSegment`, an expected failure.
