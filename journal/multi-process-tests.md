# Multi-process tests of the promises

The tests of the five promises and of the HTTP interface were written against the public API, separately from
the server. They use public calls, signals, metrics and fault rules, and read sealed files with a plain Arrow reader.

## Tests that could pass for the wrong reason

| Naive test | Why it proves little | What the test does instead |
|---|---|---|
| Kill all nodes and read back | SIGKILL leaves the page cache, so it passes with no fsync | Also hangs fsync on two log nodes and requires that nothing is acknowledged |
| Insert, then search with the position | On loopback the row usually arrives first anyway | Delays everything that query nodes receive by 50 ms, and reads through another gateway |
| Time how soon a row is visible | Fails on a loaded machine | Partitions query nodes from the log, waits 1 s, and accepts the new version or an error, never the old one |
| Overwrite a few keys during a crash | A later write hides a lost one | Uses 20,000 keys |
| Crash a flush node and flush again | The successor's seal has the same name, so it passes without adoption | Writes more rows first, then checks the upload counter and that the files hold each position once |
| Retry with the same ID by hand | Does not test the client | A proxy loses the reply, and holds the client until another write and a failover are done |

## Results

The first run found no fault in the server. One test failed, and the test was wrong: it waited for writes while every
query node was dead, but the load's writers read some of their rows back and so blocked. Direct inserts in the same test
had succeeded. It keeps that load and all its checks, and adds a write-only load for the wait.

A separate review of that change found the wait right, but the test weaker than its promise:

| Gap | Change |
|---|---|
| The added load shared its keys with the first and ran on after the restart, so it could overwrite a lost row | It has its own keys, deletes too, and stops before the restart |
| Nothing required a seal before the kill, or an unflushed overwrite of a sealed row | It waits for 16 seals, and a third collection has such overwrites and deletes |
| Query nodes replay the log themselves, which hides rows that a restarted flush node loses | It flushes, kills and empties the nodes again, and verifies every key from object storage |

Since tests that pass at once may be unable to fail, three faults were put into one build of the server: no staleness
limit, tokens ignored, and superseded rows left visible. All four tests aimed at them failed.

The test of slow query nodes failed once, under the race detector on a loaded machine: 200,000 rows went in without a
refusal. The writer had managed 4 MB/s, and the delayed links allowed about 7 MB/s, so by that arithmetic the query nodes
were not the slower side. The test keeps its link delay, limits and checks, and now also delays each consumed record.

## Oversubscribed test runs

After one failure in CI, we ran three copies of the suite at once on 32 vCPUs for 12 minutes, two under the race detector.
Seven tests failed, six of them in `internal/lognode`.

| Cause | Change |
|---|---|
| A peer that had not yet answered a probe counted as having a full disk, so a stalled shard refused a write | Its space is unlimited until known |
| A new leader could return its group to the node that had just given it away, on a stale probe (found by reading) | It waits 1 s first, and a stopping node ignores a transfer |
| 32 log clusters ran in one process, each node with a 128 MiB heap ballast. All paused together for up to 4 s | At most four run at once, and only `veclog node` allocates the ballast |

Confined to three cores under the race detector, a run of the log tests had about 550 suspected peers, and two of six runs failed. With four
clusters at a time, each of six runs had two or three probe timeouts, and all passed. No test's limits, timing or checks changed.

Two later runs of the suite under the race detector shared the machine, and each had one failure.

| Test | Cause | Change |
|---|---|---|
| `TestRequestsAtAndAboveLimits`, beside four `chaos` clusters at a load average of 90 | A 64 MiB insert timed out after two minutes, while the log nodes paused for up to 4 s at a time | None then; [a cause](broken-links.md#a-large-message-restarted-forever) was fixed later |
| `TestMetaNodeWithADamagedDiskRejoinsUnderANewMemberID` | The test found nothing to corrupt. After 100 entries etcd compacts index 1, so a new member starts from a snapshot, and its log held the expected name only by chance | Both damages to the log now hit an original member, whose log is complete. The seven damages and all checks are the same |

A separate reading found that test as strict as before, and a bug that its old order could hide: a meta node with a truncated log asked once for a quorum, and
used that log if the election after its own failure was still running. It now asks for 5 s. No run had shown this. `TestSuspectDataIsNotUsedDuringAnElection` forces that timing.

On a busy machine, the query node tests also failed their check that a stopped node holds no chunks. A scan released its views in a goroutine that the
shutdown did not wait for. It now waits (0fb66b1); the check is unchanged.
