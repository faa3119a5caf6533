# The index misses a few rows that are slightly short, or near the mean direction

**Found by** an independent model-run test of the [fix for short rows](recall-of-short-rows.md). With feedback off, 12 rows among 152,000 of 448 dimensions lowered the recall of queries of another topic:
to 0.63-0.70 for a norm of 0.78 under `l2`, and to 0.54-0.57 for rows near the mean direction under `cosine`. 7578b9bf had 0.62 and 0.54. With the default settings, gateways report the miss and raise the effort until it ends.

**Cause,** by reading. A row counts as inner only up to a norm of about 0.77, whatever the dimension, and only under `l2`.

**Direction.** Derive the limit from the spread of the lists' distances, and use the center as a reference point under `cosine`.

**Test.** `TestRecallHoldsUnderL2IfAFewRowsAreSlightlyShort` is expected to fail, with a recall of 0.931.
