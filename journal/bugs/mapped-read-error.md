# A read error in a mapped file ended a query node

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** A get of a row whose cache file was truncated ended the node with SIGBUS.

**Cause.** Only the scrub and the first step of a load turned faults into errors.

**Fix.** Every reader of a mapping runs inside `pagefault.Catch`, and `parallel.Workers` passes a worker's fault to its caller. `replica.GuardReads` finds the view that maps the
address, and reports it like a checksum mismatch: another replica answers, and only that shard reloads. A fault at any other address is a bug, and still ends the process.

We had rejected this design on paper, because unwinding could leave shared state incomplete. Listing the readers showed few such places:

| Reader | After a fault |
|---|---|
| Exact search, count, scan, `explain`, export and its marshalling | The call or batch fails. Deferred calls already released cores, views and locks, and an attribute index is published only when complete |
| Get | The response omits the shard |
| Indexed search, calibration | The same as an exact search, and the search's buffers are not reused |
| Key lookup, new layout, rebuild, handoff | Only the step that reads is guarded, so the change continues or is undone as after a mismatch |
| Build of the lists, relocation | An entry's signatures are now computed before its list changes. The shard's entries are discarded with its replica |
| Sweep | The list keeps all entries but those of retired slots. Keeping those too would give a reused slot stale entries |
| Signature table, drift check, training of an extension | The shard's rows are skipped. The trainer gets a copy of each vector |
| Load, re-encoding of a seal from a spill file, scrub | An error |

cel-go recovers from any panic, which would have turned a fault into a row that does not match. It reads only copies of the attributes.

The other design, mapping zeros over the page and resuming, needs a signal handler in assembly for each platform.

**Tests.** `TestQueryNodeSurvivesAReadErrorInAMappedFile`, `TestIndexedSearchSurvivesAReadErrorInAMappedFile`, `TestEveryReadOfAnUnreadableFileFailsAndReloadsItsShard`,
`TestChangeOfAReplicaReportsAReadError`, `TestEveryTaskOfTheIndexReportsAReadError` and `TestReadErrorOfAWorkerIsReportedOnlyForItsView`. They truncate files; no failing device has run.
One run of 100 s truncated 334 files of two nodes beside overwrites, spills, compactions, sweeps and an extension. It had 307 reloads, no exit, and 80,142 correct searches and 22 failed ones.

**Cost.** A deferred call for each read, and for each key that a write replaces. Not measured. A new reader of views must use a guard, which nothing enforces.
