# What the fixes of losses and wrong answers cost

The servers of 362a797c and a6655df8 ran alternately, three times each, on one otherwise idle 32-vCPU AMD EPYC (Zen 3) VM, under the load generator of a6655df8.
The later build always ran second. No run had a failure, a refusal or a violation.

```sh
veclog bench peak-768 --duration 30s --server-binary SERVER
veclog bench production --category-filters --filtered-search-fraction 0.5 --new-keys --photo-shoots --preload-rows 1500000 \
  --rows-per-s 8000 --searches-per-s 600 --duration 30s --phase=--top-k=10 --node-flag flush=--gc-grace-period=10s --server-binary SERVER
```

| | `peak-768`, 362a797c | `peak-768`, a6655df8 | `production`, 362a797c | `production`, a6655df8 |
|---|---|---|---|---|
| Findable p99, ms | 111, 40, 55 | 259, 61, 83 | 20, 30, 15 | 18, 25, 20 |
| Acknowledgement p99, ms | 73, 17, 36 | 228, 42, 50 | 17, 27, 10 | 12, 16, 12 |
| Search p99, ms | 41, 36, 31 | 36, 29, 29 | 13.1, 13.3, 13.3 | 15.3, 15.3, 14.8 |
| Servers' CPU time, s | 308, 283, 268 | 264, 265, 268 | 220, 208, 215 | 248, 256, 254 |
| Query nodes' cores | 4.88, 4.32, 4.07 | 4.11, 4.16, 4.20 | 3.32, 3.03, 3.08 | **4.25, 4.64, 4.54** |
| Recall | Exact | Exact | 0.993, 0.984, 0.979 | 0.988, 0.992, 0.992 |

**Beside indexed searches, the query nodes use 47% more CPU at the median.** These runs were not profiled. The [correction of recall](recall-feedback.md) adds calibrations for smaller sets of shards,
a measurement of the codebook's fit, repeated samples and stricter rescoring. The first of these can fall into a run of 30 s that follows its preload, so the lasting cost may be lower.

In `peak-768`, each run of the later build had a higher findable and acknowledgement p99 than the run before it, although the ranges overlap and the CPU time did not rise.
Its runs also waited longer for the disk. [Runs in the reverse order](fresh-machine-tail.md) showed that the disk's state was the cause.
