# Slow recoveries of the log

**Found by** our own runs of `TestStability` over 20 seeds ([pause-recovery.md](pause-recovery.md#result)) and of [thin query links](queue-delay-limit.md#thin-query-links).
None loses a write or gives a wrong answer. All figures are simulated at a quarter of the production load.

## Open

Each is a subtest of `TestKnownInstabilities`, which is expected to fail. It tries 20 seeds until one misses a target, because every change of the log shifts them.

| Subtest | Symptom | Cause |
|---|---|---|
| `zone cut` | Six of 60 seeds still lag by over 150 ms 50 s after the cut; at first by at most 171 | [The returning followers still catch up](successor-precedence.md), over links that are nearly full |
| `slow link with lost packets` | After [a fix of the election](log-resigned-leader-appends.md), one of 200 seeds misses the target, with 1.05 s | In that seed the node's latency stays 1 to 6 ms below the slowness threshold for 0.5 s, so it resigns 1 s after the onset |
| `late node on full links` | Lags of up to 1.7 s | [Its peers have no capacity for its groups](log-control-loops.md#open-problems) |
| `overload on slow query links` | Goodput of 83 to 89% in four seeds, against 90%, and lags of up to 4.6 s | [A shard that lags by 1 s leaves the proposal window](query-link-overload.md) |

The `zone cut` and the `late node` lack link capacity, and the remaining slow link needs another threshold. No further tuning was tried, because [earlier variants](successor-precedence.md) only moved the misses to other seeds.

## Seen on clusters, and not reproduced

These stay open without a test. None was run again on a cluster.

| Case | Why no deterministic test shows it |
|---|---|
| [Refusals after a zone cut with 3 s seals](log-control-loops.md#open-problems) | Ten simulated runs, at a quarter or a tenth of the load, refused nothing and lagged by at most 0.94 s |
| [A zone's return beside a slow machine](recovery-order.md) | With a node 60 ms late, two of ten runs exceeded 1 s, both first in the failover, and none 1.25 s. Links that cannot carry the load were not simulated |
| [The replay after a storage stall](storage-stall.md) | After a stall of 60 s, at 80% of the links or up to 97% of the cores, no lag exceeded 60 ms in 14 runs. The simulated roles share no disk or core |
| [Three pauses on nine machines](separate-machine-faults.md) | The simulated pauses recover within their limits. At 80% of the capacity, the backlog of a 3 s pause takes at least 12 s, and [its refusals are intended](queue-delay-limit.md#refusals-after-a-pause-of-all-nodes) |
| [Snapshots of large retry tables](retry-table-limits.md#memory-and-snapshots) | The suspected cause is the time to encode and write 50 MB, which is not simulated |
| Single events of the runs on separate machines | Their triggers are unknown |
