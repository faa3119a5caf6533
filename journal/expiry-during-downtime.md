# Expiry does not count the downtime of all flush nodes

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** A snapshot or drop outlives its retention by that downtime, and up to a minute more.

**Cause.** The expiry clock adds only the monotonic time of flush nodes, so that a wrong wall clock cannot delete a snapshot early. It is stored once a minute.

**Failed attempt.** The meta nodes ran the expiry while no flush node was usable. An independent test of backups (model-run) then lost every scheduled snapshot in one outage,
because the schedule can create none meanwhile. Nothing was erased sooner either, since only flush nodes delete objects. The change was undone.

**The downtime is no bug.** The manual has always promised that a retention counts only the time for which a flush node runs. The expected-failure test asserted the opposite.

**Still open.** The running time since the clock's last write is lost when all flush nodes restart, so the clock stands still if they all restart more often than once a minute.
A killed process leaves no record of that time. A shorter interval would only move the limit, and each write changes the catalog, which every node watches. Counting the whole interval at each start would expire snapshots early in a crash loop, which is a loss.

**Tests.** `TestRetentionDoesNotCountTheDowntimeOfAllFlushNodes`. `TestExpiryCountsTheRunningTimeBeforeEachRestartOfAllFlushNodes` is expected to fail.
