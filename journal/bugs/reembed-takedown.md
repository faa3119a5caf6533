# reembed.py brought taken-down photos back

**Found by** an independent test of the clients (model-run), on d25c06e.

**Symptom.** Beside a writer of updates, a quarter of the photos that were deleted while their page was embedded stayed in the new collection.

**Cause.** The script deleted its outdated copy only if that still had the copied revision. An update that the source skipped raised the copy's revision, and the skipped delete was ignored.

**Fix.** After a skip it reads the copy's revision, checks the source again, and repeats the delete. An unconditional delete would remove a new upload. Each skip costs two reads.

**Test.** `test_backfill_removes_a_taken_down_row_whose_copy_was_updated`.
