# The status names `declare-lost` where only `recover` helps

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** If two of three log nodes are lost and the third restarts, the status keeps naming `declare-lost`. Only `veclog recover` helps.

**Cause,** by reading. The diagnoses treat every awaited node alike, and `listAwaitedNodes` also lists a missing majority, which no declaration ends.

**Test.** `TestStatusNamesRecoverAfterTheLossOfTwoLogNodes`, expected to fail.
