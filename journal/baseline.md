# Baseline

Commit `e424568b47af1dc30db6fff372be08c5a952aaa8` is the first with the whole write path. It has one
Raft group per shard, a buffered WAL, a scalar float32 scan, no compaction, and no tuning.

## Figures

One run of each workload with default flags, on an otherwise idle 32-vCPU AMD EPYC VM with one disk.
The load generator shares the machine. Every run had 0 violations. Times are in milliseconds.

| Workload | Rows/s | Searches/s | Ack p99 | Findable p99 | Findable max | Search p99 | Handoffs | Server cores |
|---|---|---|---|---|---|---|---|---|
| `peak` | 39,988 | 50 | 28.8 | 65.6 | 97.6 | 37.4 | 3,072 | 20.3 |
| `peak --duration 120s` | 39,979 | 50 | 168 | 301 | 522 | 195 | 6,148 | 20.8 |
| `peak-768` | 30,405 | 8.7 | 12,321 | 10,076 | 10,158 | 10,134 | 3,992 | 21.1 |
| `ceiling` | 428,011 | 49 | 371 | 686 | 766 | 361 | 648 | 23.3 |
| `search` | 39,867 | 37 | 1,266 | 10,330 | 10,674 | 59,310 | 3,879 | 30.5 |
| `search-only --duration 30s` | | 366 | | | | 652 | | 15.6 |

Handoffs are counted per query replica, so the 120 s run had 3,074 seals. All 4,800,000 of its rows were
acknowledged. `peak-768` did not keep up: 12,683 rows were refused and 208 of 1,200 probes were missed.
`search` collapsed: 177,360 of 180,000 searches timed out.

## What they show

- The scan is the first limit. At 768 dimensions it saturates the machine and starves the write path.
- Without the query nodes, `peak` takes 13.6 cores: log 8.3, gateway 4.0, flush 1.1, meta 0.3. `ceiling`
  moves 10.7 times the rows with 11.0 cores for the same roles. The cost at peak is therefore per
  wake-up and per message, not per row.
- The same 120 s run on a machine that was compiling and testing at load 70 fell behind (findable
  maximum 8.8 s, still 0 violations). Figures from a shared machine are not comparable.
