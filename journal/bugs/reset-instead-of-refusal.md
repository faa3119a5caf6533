# A refused HTTP insert can end in a reset instead of 429

**Open.** Found by the project's model-run load tests. No fix was tried in this round.

**Symptom.** Beyond 32 MB/s of refused HTTP inserts, a gateway closes their connections, so a client that reads only after sending its body sees a reset instead of 429. Send `Expect: 100-continue`.

**Cause,** by reading. The gateway limits the volume of refused bodies that it discards, because reading them takes the cores of admitted calls.

**Test.** `TestClientThatReadsOnlyAfterItsBodyGetsTheRefusal`, expected to fail.
