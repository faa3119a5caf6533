# A switch waited for a recall measurement under its fence

**Found by** an independent model-run test. With a trained index on 152,000 rows, writes paused for 2.9 to 4.4 s in 7 of 7 repeated switches, against 1.6 to 1.9 s for 7578b9bf.

**Cause.** The redesigned switch compares the indexes under the fence, and `DescribeIndex` waits up to 2 s for the first recall of an index.

**Fix.** It waits only for a writable collection. The first description of a standby's index starts the measurement, and a later one has it.

**Test.** `TestDescriptionOfAStandbyIndexWaitsForNoRecall`.
