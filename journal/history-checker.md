# An online history checker

## Problem

Every benchmark must check its answers, at up to a million rows a second and for 30 minutes, on the machine that also
runs the servers. Recording the history for a later check would store 256 bytes of vector per row, 15 GB a minute.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Record everything, then run a linearizability checker | Not built. The search is exponential in concurrent writes of one key, and bounded reads are not linearizable anyway | Rejected |
| Allow one write per key at a time | Trivial ordering, but a Zipf-hot key would close the loop, and the races of interest would never happen | Rejected |
| Store the version in an attribute | Direct identification, but it changes the measured workload and does not prove that the vector belongs to the version | Rejected |
| Derive the vector from (seed, key, sequence), identify a hit by its distance, order writes by acknowledged position | 24 bytes per key and 64 per unsettled row | Chosen |

`BenchmarkWrite` (recording, generating a 64-dimensional vector and settling; 10% Zipf overwrites) took 596 ns per row
in one run on a shared, loaded machine: 0.6 core at a million rows a second.

## Decisions

- **Settling.** A version is folded into its key's fixed-size state once it is 1 s older than the oldest read in flight.
  The first sketch kept no position in that state and folded a version only if it preceded all others of its key. That
  scans the key's list on every settle, and the hottest key has an estimated 11,000 unsettled versions at a million rows
  a second. Keeping the position costs 8 bytes a key and makes settling constant-time.
- **Writes without a position.** An error reports acknowledged rows only through an opaque token, and an unknown write has
  no position at all. Each version therefore has a lower bound (the shard's highest acknowledged position when it was sent)
  and the last sequence sent when it was first known to be committed. Two versions are ordered only if one of these proves it.
  Decoding the token would give exact answers, but the checker would then trust the server's own claim of what it applied.
- **Exact top-k without a scan of vectors.** Regenerating 30 million vectors takes an estimated 10 s per check. The
  cluster of a version is one hash, and a vector is within 30 degrees of its centre, so the triangle inequality
  excludes whole clusters with no loss of exactness. The check then costs about one hash per key.
- **Aimed queries.** A random query over millions of rows almost never has a stale or missing row in its top 10. Queries
  are instead the vectors of replaced rows and of recent rows, where the faulty row would be the first hit.

## Evidence that it can fail

`simulation_test.go` runs the checker against a simulated store whose requests commit, time out and complete in random
order. A correct store gives no violation. Each of six defects is reported: early drop, late drop, stale version, lost
acknowledged row, inexact search and a replica 1.5 s behind.

## Limits

- Two versions of a key at nearly the same distance from a query are indistinguishable in that search. The final get
  compares vectors bit for bit.
- Monotonic reads are checked per key, not across the keys of a shard.
- A write with an unknown outcome stays in memory for the rest of the run.

## A starved checker does not recover

The first 30-minute `peak` run over 1 million keys shared its machine with tests at load 100. After nine minutes the
generator fell behind, and it stayed behind once the machine was idle again: it reached 31 GB, 27,889 requests failed or
were never sent, and we stopped it before the final check. The online checks had found no violation, and the servers' memory
and lag were flat. A quarter of the generator's time was in `listCandidatesLocked`. A slow read keeps every later version
unsettled, a Zipf-hot key then has a long version list, and walking it under the checker's lock makes the next read slower
still.

Two changes remove that feedback. Figures are ranges of three alternating runs.

| Change | Benchmark | Before | After |
|---|---|---|---|
| A key's acknowledged versions have a list of their own, in acknowledgement order. A read stops at the first one acknowledged before a required version was sent: the rest were forbidden anyway | `BenchmarkReadBesideSlowRead`, 100 s of retained history | 14-17 ms | 0.28-0.38 ms |
| 64 partitions by key, each with a mutex. Sequences and shard heads are atomic | `BenchmarkWrite`, 16 vCPUs | 354-420 ns a row | 196-212 ns |
| | The same, one vCPU | 315-457 ns | 389-554 ns |

The first version did not scale at all. This one stops at 5 million rows a second, probably on the shared shard heads
(not profiled), which is far above any cluster on the same machine. A key now takes 32 bytes and an unsettled row 72.
A count is bounded one partition at a time, which is sound because each key's permitted versions are independent.

Nearly every 100-row write touches the partition of the hottest keys. Once its holder was preempted, thousands of writes queued there and never caught up.
A write now queues its update for the next holder instead of waiting (`7417105`). The figures of that change are not recorded.
