# Slow recoveries of the log

**Found by** our own runs of `TestStability` over 20 seeds ([pause-recovery.md](pause-recovery.md#result)) and of [thin query links](queue-delay-limit.md#thin-query-links).
None loses a write or gives a wrong answer. All figures are simulated at a quarter of the production load.

## Open

Each is a subtest of `TestKnownInstabilities`, which is expected to fail. It tries seeds 1 to 20 until one misses a target, because every change of the log shifts them.

| Subtest | Symptom | Cause |
|---|---|---|
| `zone cut` | Seeds 9, 10 and 17 lag by 156 to 212 ms 51 s after the cut, against a limit of 150 | The returning followers still catch up, over links that are nearly full |
| `twofold overload` | Seed 3 lags by 1.8 s after the overload, and by 264 ms in the sixth second | A healthy node resigns in the last second of the overload, and its successors have no capacity for its groups |
| `late node on full links` | Lags of 1.2 to 1.7 s in four of four seeds | [Its peers have no capacity for its groups](log-control-loops.md#open-problems) |
| `overload on slow query links` | Goodput of 83 to 89% in four seeds, against 90%, and lags of up to 4.6 s | Not traced again. A shard that lags by 1 s leaves the proposal window |
