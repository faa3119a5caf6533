# Expiry does not count the downtime of all flush nodes

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** A snapshot or drop outlives its retention by that downtime, and up to a minute more.

**Cause.** The expiry clock adds only the monotonic time of flush nodes, so that a wrong wall clock cannot delete a snapshot early. It is stored once a minute.

**Failed attempt.** The meta nodes ran the expiry while no flush node was usable. An independent test of backups (model-run) then lost every scheduled snapshot in one outage,
because the schedule can create none meanwhile. Nothing was erased sooner either, since only flush nodes delete objects. The change was undone.

**Not a bug.** The manual has always promised that a retention counts only the time for which a flush node runs. The expected-failure test asserted the opposite.

**Test.** `TestRetentionDoesNotCountTheDowntimeOfAllFlushNodes`.
