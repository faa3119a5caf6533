# The duration of the test suite

## Problem

On 32 cores, `make test` took 8 minutes, 275 s of them in `./test`, and `.ci/run` took 34 from a cold cache. Every step ran in series.

## Measurement

One run of `./test` had six clusters at once on ten shared cores, beside two mutation searches at a low priority. It passed, without the browser tests.
Its 228 reservations lasted 2,349 s in all, and the sampled processes used 2,094 core-seconds: 0.9 cores for each cluster, and 2.3 for the busiest that could be attributed.
The harness reserved four. The longest reservation took 79 s.

| Option | Assessment |
|---|---|
| **Two cores for each cluster** | 2,349 s over 16 clusters is 147 s, plus the serial tests and the last long one. That is less dense than the measured run. Two cores still run one cluster |
| One core for each cluster | Not tried: it leaves no slack for the failure detectors |
| **The audit beside `./test`**, from 16 cores | It adds one cluster |
| **The simulations beside everything, under `nice`** | Their clocks are virtual |
| The unit tests beside the clusters | Not tried: compiling and linking them fills every core |
| **The multi-process race pass and the mutations in `make test-long`** | CI keeps the in-process race pass, and the check that each mutation matches the source |

The durations on 32 cores are computed, not measured.

## Seeds

Replacing the fixed seeds by random ones could miss a rare branch and fail by chance, so each simulation runs both.
Each of the 55 mutations has a pinned seed. The eight rare ones needed 223 to 184,524 schedules, so a limit of 200,000 barely sufficed.
A change to the simulated code can change what a seed does. The mutation test then fails, and `make update-seeds` searches again; the first search took 7 minutes on ten shared cores.
The seeds that revealed the log's real bugs were not recorded, and the handoff simulation's seed 339 was not checked against its old bug again.

## Checks that could barely fail

- A call that must fail also times out on a stalled machine. Seven such checks now repeat it, with the same timeout, until every running node has answered ten probes during one attempt.
- The check of etcd's growth ran only if its test happened to last two minutes. `make test-long` now runs it for four. Its first run failed, on a shared machine:
  the second period's peak was 35.7 MB, or 1.43 times the first's, against a limit of 1.3.
  A second run failed too, at 1.42, and showed why: the periods had 54,780 and 73,407 handoffs, at 430 and 456 bytes each. The check assumed a constant rate.
  It now compares bytes per retained handoff, with the same limit, which is the same check at a constant rate.

## The rolling upgrade

`TestRollingUpgrade` first failed because the recorder sent `must_exist` and `exact` as `false` over HTTP, which a00c133 rejects. Without those it passed in 84 s:
30,185 calls, no violation, and no failure among the 10,482 of the Go client, whose reads get 10 s instead of 1.

## Two cores, and the critical path on 32

`make test` at 79e2913 passed on two cores in 56 minutes, with the browser tests and without an S3 server: 9 for the unit tests and simulations, 45 for `./test` and 2 for the audit. Builds and other clusters shared
the cores at times. Beside a second cluster, `TestMeasuredRecallDescribesTheSearchesOfAllGateways` took 159 s instead of 8, presumably because its comparisons run at a low priority.

On a loaded machine of 32 cores, `./test` started only after 82 s of unit tests. Five of its cluster tests also lacked `t.Parallel`, and so ran alone before all others, for up to 44 s on two cores.

| Option | Assessment |
|---|---|
| **Those five in parallel** | No check changes |
| **From 16 cores, the unit tests beside the clusters**, with one package for four cores | The clusters use about half of the cores |
| The longest tests first | With the durations on two cores, 16 clusters need 136 s instead of a median of 172 s in a random order. It needs a table of durations, and was not built |
| Three clusters for four cores | 144 s by the same calculation. Not tried |

With the builds, that computes to about 200 to 220 s, which is not a measurement.

The three calls of `require.Never` now count polls, which cannot elapse during a stall. `TestMirrorsEvictInTurn` passes with batches of 200 rows as it does with its 500.
The rolling upgrade had ignored the `exact` field of every answer, because a00c133 has none. It now sends and checks the field from feature version 2 on, and passed with 28,747 calls.

The in-process clusters of `lognode`, `querynode` and `gateway` still use real failure detectors. They need sockets, and most an embedded etcd, which `synctest` cannot run.

## Scripted simulations

Four tests of `lognode` depended on which node leads, and so on the failure detector. They are now scripts in `test/simulation/logcluster`: the isolated leader, the head that covers followers, idle groups and the small disk.
Each runs 100 seeds, in about 4 s together. Six faults, put into the product one at a time, each failed the first seed.

- Idle groups must have a leader 1 s after a crash. The old test allowed 60 s.
- The test of the small disk no longer excuses a false suspicion. The simulated disk does not fill, so only `TestStallOnSharedDiskEndsInRefusals` still checks the space that remains.

The other in-process tests keep their sockets and their failure timeout of 2 s ([the list](log-tests-under-cpu-starvation.md#tests-that-still-meet-a-real-failure-detector)).

## A crash of the race detector

One race pass of `internal/gateway` ended in a failed check of ThreadSanitizer itself, without naming a test. In the runtime's source, all timers of a `synctest` bubble share one race context, which a goroutine
takes when it finds its timer expired. The four simulations of search load expire the most timers at once, so the race pass runs them on one processor. That cause is inferred: the crash was not reproduced.

At 96e40c6, `make test` passed on two cores in 38 minutes, and `.ci/run` took 13 minutes on 18 cores of a busy machine.

## Recall tests under the race detector

With the index's recall tests, `.ci/run` rose from 19 to 36 minutes on 32 cores. Under the race detector `postings` took 128 CPU-minutes, and the Python tests ran for 4 minutes before all others.
The race detector slows vector arithmetic tenfold or more, and finds nothing in a test that searches from one goroutine.

| Option | Assessment |
|---|---|
| **Skip the large corpora of `postings` under the race detector**, in the helper that trains them | The package takes 196 s on three cores that it shared with two others. Its model tests and concurrent tests still run |
| **Skip four other sequential tests** (`racetest.SkipSequentialTest`) | The misfit cases of `liveindex` were 141 s of its 239 s. The others took 51 s in `checker`, 44 s in `vector`, and up to 100 s in `ivf` |
| Smaller corpora under the race detector | Each recall limit would need a second value |
| **Three phases of concurrent stages** | Installations, linters and cross builds; `make test` beside the Python tests and the installation check; the race pass beside the tests without SIMD. Below 16 cores the stages run in series |
| The race pass beside `./test`, under `nice` | Not tried. The nodes' own background threads have a low priority too, and would starve |

With these, `.ci/run` took 16 minutes beside other load, with its linters' and cross builds' results cached.

Without SIMD the recall tests take about seven times as long, 82 s for the slowest of the 46 that were timed. They stay, because other processors use those kernels.

## Three tests that depended on the machine

- `etcdserver`'s tests closed an ephemeral port and bound it again later, and another process took it. They now use the allocator of local clusters. No other test binds a released ephemeral port again.
- `requireBlockedCall` needs ten rounds of probes of all nodes during the call. An overloaded machine never finished them in 1.5 s, however often it repeated the call. The timeout now doubles with each attempt.
  The call must fail for at least as long as before, and the number of rounds is the same.
- `TestStability` ran 17 scenarios in parallel, each with one seed for every core. A run has up to 600 MB of live heap, and five times that before a collection. At most 12 now run at once, under a memory limit of 12 GiB.

## A fixture that found a bug

The fixture of feature version 5 combines its stored features in one collection, and its first keyword search failed: the gateway packed the absent query vector, which for `int8` is four bytes of scale.
No test had combined the two features. `TestEachKindOfReadHasTheSameResultForEveryVectorType` now does.

## A fresh clone on two cores

At 2f0f532e, with only Go, make and the shell's utilities on two cores of a busy machine, the unit tests and simulations passed in 15 minutes. `./test` then reached its timeout of 90 minutes,
with 502 tests passed, 12 skipped and 16 unfinished. One failed because the package script needs perl, and is now skipped without it. The timeout is now four hours.
The whole run was not repeated. At 399ee85d, those 17 tests passed on two cores in 8 minutes, and `./test/audit`, which the first run had failed to build after its build cache was deleted, in 5.

Twenty seeds of `TestStability` passed in 20 minutes on three shared cores, with a peak of 9.4 GB.
