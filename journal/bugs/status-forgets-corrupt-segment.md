# The status forgot a corrupt live segment after 10 s

**Found by** an independent model-run test, which changed one bit of a segment that a purge then read. The status was healthy in 50 of 60 calls, while backups failed.

**Cause.** The status showed only the failures of the last 10 s, and the purge is repeated every 3 minutes.

**Fix.** The flush node reports each missing or corrupt segment until it reads it intact, or the manifest no longer has it. After a restart, the pending purge finds it again.

**Test.** `TestStatusReportsACorruptSegmentUntilItIsRepaired`.

**Cost.** The node reads those segments again for at most 5% of the time.
