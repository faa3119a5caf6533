# A rebuild of 1,000 collections exceeds its timeout on S3

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** `declare-lost` cannot rebuild 1,000 collections within its default 2 minutes if the store answers after 40 ms. Raise `--timeout`.

**Cause,** by reading. `recoverCollections` reads one collection at a time, with several sequential requests each. A repeat starts from the beginning.

**Test.** `TestRebuildReadsAThousandCollectionsWithinTheDefaultTimeout`, expected to fail.
