# Open: pages differed once beside a paused query node

**Found by** the test suite, at a load average of about 130 on 32 cores. In `TestPagesAreTheSameWhileANodeOfAGroupOfThreeIsPaused`, a few adjacent pages of 160 changed after the pause, without a write or a move.

**Cause.** Unknown. In the first of them, the hits after the pause were nearer. A guess is that a second node was late, so that the shards were divided differently among the calls.

**Attempts.** 48 more runs, 24 at a time, passed. The test is unchanged, and no test forces the case yet.
