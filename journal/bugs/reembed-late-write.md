# reembed.py revived a row, or kept a higher version

**Found by** independent model-run tests.

**Symptom.** An insert of a killed run arrived after the next run and the switch, and revived a deleted row. Separately, a key whose tombstone at version 9 had expired only in the source was uploaded at version 1, and got version 9 in the target.

**Cause.** A run repaired only the late writes that had already committed. It also rewrote a skipped row without a version, which keeps the target's version even if that is higher.

**Fix.** The checkpoint holds the producer ID, which the next run closes before it writes. The Python client gained `producer_id` and `close_producer` for that, like the Go client.
After a write without a version, the job reads the version back. No write can lower it, so a higher one removes the row again and fails the job. A skipped delete is checked through a placeholder row, because only a live row shows its version.

**Cost.** One `get` without vectors for each page that has such writes, and one insert for a page with skipped deletes.

**Tests.** `test_write_of_a_killed_run_cannot_commit_after_the_next_run` and `test_higher_version_in_the_target_fails_the_run`.
