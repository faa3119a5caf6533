# Expiry does not count the downtime of all flush nodes

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** A snapshot or drop outlives its retention by that downtime, and up to a minute more.

**Cause.** The expiry clock adds only the monotonic time of flush nodes, so that a wrong wall clock cannot delete a snapshot early. It is stored once a minute.

**Failed attempt.** The meta nodes ran the expiry while no flush node was usable. An independent test of backups (model-run) then lost every scheduled snapshot in one outage,
because the schedule can create none meanwhile. Nothing was erased sooner either, since only flush nodes delete objects. The change was undone.

**The downtime is no bug.** The manual has always promised that a retention counts only the time for which a flush node runs. The expected-failure test asserted the opposite.

**Frequent restarts stopped the clock.** The running time since its last write is lost when all flush nodes restart, so nothing expired if they all restarted more often than once a minute.
The interval between writes is now half the writer's uptime, between 5 s and a minute. That costs about four more writes of the catalog after a start.

**A restart of the first flush node** alone lost up to that interval too, because only that node wrote the clock, and the others adopt its value. In an independent test (model-run) with a restart of some node every 20 s,
a drop of 400 s expired after 560 s. If the others kept their later readings, they would count time from before a timer that the first has started, and expire it early. A write at each change of the first node would miss a restart within the lease, and was not built.
The writer is now the usable node with the oldest registration. Every start registers anew, also within the lease, so a node that kept running continues the clock.

**Limits.** A restart of all flush nodes always loses the time since the last write. A killed process leaves no record of that time, and counting the whole interval at each start would expire snapshots early in a crash loop.

**Tests.** `TestRetentionDoesNotCountTheDowntimeOfAllFlushNodes`. `TestFrequentRestartsOfAllFlushNodesDoNotStopExpiry` failed before the change.
`TestRestartOfTheFirstFlushNodeDelaysNoExpiryWhileAnotherRuns` and `TestOnlyTheEarliestRegisteredNodeRunsExpiry` cover the choice of the writer.
