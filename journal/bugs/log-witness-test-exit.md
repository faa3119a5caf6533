# The test of an absent witness failed on a documented exit

**Found by** a run of `TestLogGroupWaitsForTheOnlyHolderOfAWrite` at a load average of 130 (model-run).

**Cause.** The test was wrong. If the leader stores the write before it sends it, the witness records a counter that covers it. The damaged node then exits when the witness returns, as documented, and the test did not restart it.

**Fix.** The test restarts that node if it exits with that report. It still requires the wait, no election during it, and both rows afterwards.
