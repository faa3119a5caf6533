# The whole load on separate machines, with one of them slow

## Method

6 log, 6 query and 3 gateway and flush machines of 8 vCPUs in three zones; SeaweedFS on further machines. Three generators of `veclog bench production` preload
6 million rows of 768 dimensions, then send 40,000 rows/s, 3,000 searches/s and 300 probes/s for 320 s. The first minute has new keys, and the rest overwrites them.
Each fault lasts 15 s, and the zone cut 7 s. A cell has the findable p99 and the longest write, search or probe, in ms. The p99 is an estimate:
the median of the per-second p99s, in the worst 5 s window from 5 s after the onset. Each build ran once.

**The columns are not a controlled comparison.** The generators of 0daf24f each had their own vector distribution, so its searches scanned 1.8 times fewer entries,
and it had no retraining. f7ebc4f ran on other machines than the first two. A run of 61a4efd was lost with its machines before its results were copied.

| Fault | 0daf24f | ad2dd8d | f7ebc4f |
|---|---|---|---|
| None, first 30 s | 44; 102 | 61; 248 | 69; 212 |
| Log machine 60 ms late | 40; 547 | 80; 252 | 75; 241 |
| Log machine at 200 Mbit/s | 42; 2,544, 769 rows refused | 60; 626 | 93; **1,584**, during a retraining |
| Log machine stopped for 100 ms of every 400 | 47; 216 | 103; 177 | 99; 274, during that retraining |
| Log disk at 40 MiB/s | 59; 491 | 47; 264 | 67; 332 |
| Query machine 60 ms late | 74; 326 | 2,355; 7,041, during a retraining | **140**; 456, during the retraining |
| Query machine stopped for 100 ms of every 400 | 130; 175 | 142; 268 | 116; 293 |
| Query machine at 200 Mbit/s | 105; 196 | 154; 252 | 106, and 139 at its return; **1,097** |
| Gateway machine 60 ms late | 309; 598 | 148; 273 | 61; 274 |
| Gateway machine stopped for 100 ms of every 400 | 155; 229 | 140; 288 | 81; 214 |
| Gateway machine at 200 Mbit/s | 164; 4,686, 1,652 rows refused | 57; 1,796 | 81; **1,766** |
| Zone cut | 105; 736 | 7,483; over 10,000, 148 searches failed | **211**; **2,830** |

f7ebc4f had no refused row, no failed call and no violation. Its recall was 0.948 on about 170 sampled neighbors, too few to tell it from 0.95.

## What the runs showed

- **Search capacity decides the query and zone faults.** At ad2dd8d, a query node with 2.8 million rows saturated at 2,600 searches/s, and needed 3,300 without its mirror.
  Its build of new lists kept two cores while 1,300 searches waited. Builds now pause for queued reads. In the zone cut of f7ebc4f the longest write took 664 ms, so the miss is still in the searches.
- **False decisions of the resignation rule** at ad2dd8d: a stalling node took its groups back after 5 s, and a healthy one resigned twice. Both rules changed
  ([control loops](log-control-loops.md)). In f7ebc4f, exactly the four impaired log nodes resigned, once each.
- **A thin gateway link** still has single calls over 1 s, 10 s after the onset. The flush node of that machine needs more than the link has. Not traced.
- The healthy p99 is higher than that of 0daf24f in both later runs. Data and machines differ, so a regression is neither shown nor excluded.
- `TestStability` does not assert the target for pauses. It pauses once, and its limits were raised to 10 s of lag and 32 s of recovery after failures.
  A review found that lag returns to 333-483 ms from 26 to 32 s after the pause, and that the test still fails on a port to 0daf24f.

## Real embeddings

`production --vectors` with 100,000 text embeddings, `--photo-shoots --new-keys --category-filters`, 3 million preloaded rows, and 60 s without a fault, at f7ebc4f:
40,000 rows/s, findable p99 500 ms and maximum 1,275 ms, recall 0.988 (0.977 over the whole collection), no violation. **Only 2,229 of 3,000 searches/s completed**, and 38,387 failed or were not sent.
The rate fell from 2,940 to 1,710 as shoots arrived. It was not profiled; the [recall suite](recall-suite.md) shows that fresh shoots cost up to three times as much as before.

## 360 million rows

Nine query machines, one replica, 64 dimensions in float16 with four attributes, at c53a267. That is before the [new stopping rules](index-stopping.md) and the paced builds, so **neither is measured at this size**.

| Figure | Result |
|---|---|
| Load | 7.5 minutes. One object store machine filled its disk, and the training flush node fell behind with its seals |
| First index | Within a minute of the start. One trained on 170 million rows served on eight of the nodes 1.5 minutes before the end; the ninth was not seen |
| Training on 85, 170 and 341 million rows | 56, 94 and 140 s |
| 1,000 searches/s and 40,000 rows/s, during a training | Findable p99 94 ms, search p99 57 ms |
| 3,000 searches/s offered | 1,910 complete |
| One search on one node | 186 lists, 105,000 entries, 213 rows rescored. 38% of the slowest node's CPU time is the prefetching of entries |
| Restart of all nodes as 5b498f7 | The index was ready within 60 s |

## Kills and pauses, at 3471ef5

The same layout and load for 330 s, one run. The healthy findable p99 was 43-69 ms. No answer was wrong, and no write failed. Each cell has the longest call in ms.

| Fault | Log machine | Query machine | Gateway and flush machine |
|---|---|---|---|
| 200 Mbit/s for 15 s | 504 | **6,431**, after its return | **1,117** |
| Paused for 8 s | 601 | 155 | 394 |
| Killed for 5 s | 247 | **13,173**; 605 searches failed | 244 |

A zone cut of 7 s gave **4,106** ms, in searches. A pause of all nodes for 3 s refused 45,126 rows, and latency was normal 9 s after it.
Both query misses are a saturated mirror: one completed 2,900-3,600 searches/s, and the other 1,750-2,340 while its host took up to 1.2 cores. Clients then retried without a limit, and one gateway refused up to 2,700 calls/s.

On real embeddings this build completed about 2,250 searches/s. A node probed 520-680 lists and scanned 37,000-66,000 entries for each, and recall was 0.99, so the cost is
the stopping rule's excess and the work for each list. Rescoring, the first guess, covered only 85 rows. Scans took 33% of the CPU time, list samples 15%, row encoding 13% and routing 9%.

## An experimental build

This is d4dc51b with a first scheduler level of 32 ms instead of 4. That change was [rejected](search-preemption.md#preemption-on-virtual-machines), so **the committed build is not measured here**. Each row is one run beside 40,000 rows/s.

| Case | Searches/s offered, completed | Findable p99 | Failed searches |
|---|---|---|---|
| Real embeddings, 15 machines, 60 s; recall 0.99 | 3,000; 2,997 | **1.5-1.6 s** | 0 |
| 360 million rows, about 2 minutes after the load, 30 s | 3,000; 2,764 | **Over 10 s** | 606 |
| The same, next | 5,000; 3,032 | **Over 10 s** | 49,777 |
| The same, 24 minutes later, 25 s | 3,000; 2,938 | **8.3 s or more** | 475 |

The real embeddings' p99 comes from one overload between seconds 25 and 35, which was not traced; the other 5 s windows had 53-257 ms.
At 360 million rows the capacity is about 3,000 searches/s, so that load leaves no reserve. Recall was not measured there. The load took 9.3 minutes, and its final flush call timed out.

## Seventeen faults, at 2ea6cab

The same layout and load for 600 s, one run. Each fault lasted 15 s, a kill or pause 8 s. No answer was wrong, and no write failed. A cell has the findable p99, estimated as above, and the longest call, in ms.
Without a fault they were 86 and 211, and the p99 of the first 20 s was 65. `veclog bench floor` had a p99 of 34-40 ms in those seconds.

| Fault | Log machine | Query machine | Gateway and flush machine |
|---|---|---|---|
| 60 ms late | 114; 293 | **715; 1,223, and 3,353 searches refused** | 142; 280 |
| 200 Mbit/s | 110; 545 | **872; 1,381, and 5,218 searches refused** | 134; 636 |
| Stopped for 100 ms of every 400 | 82; 173 | 73; 133 | 86; 171 |
| Killed | 73; 198 | 83; 161 | 146; 536 |
| Disk at 40 MiB/s | 86; 426 | 92; 166 | |
| Paused | | 114; 269 | |

A zone cut of 7 s gave 117 and 709, and **11 rows were refused** by the gateway in that zone after its return. A storage stall of 60 s gave 55 and 179, and its replay 120 and 268.

Both misses are a mirror that completed 2,500-3,400 of 3,300 searches/s by itself, with 6.3-7.4 busy cores. The other pair's mirror had enough. The late node also fell behind the log, so it could take few searches.
In a profile of such a mirror, searches took 67% of the CPU time, of which loading entries was 26 points, and applying writes 10%. The machine's own network software took another 1.4 cores.
A search scanned 210 lists and 38,000 entries on each node, for a recall of 0.986. [Every cheaper stopping rule](index-stopping.md) missed a recall limit on other data.

| Further run, one each | Build | Result |
|---|---|---|
| All nodes paused for 3 s, three times; the load was not calibrated to 80% | cdd0502 | No write failed, and latency was normal within 3-4 s, with one later call of 1.1 s. 176,000 rows were refused and retried, and 28,800 searches failed |
| 12,000 searches/s for 30 s | cdd0502 | 6,700 completed in each 5 s. No row was refused; the acknowledgement p99 rose from about 45 to 74 ms, and the findable p99 to 1.1 s |
| A quarter in a new topic, from 2.5 million rows, 70 s | 02141da | Nothing refused or failed. Findable p99 130-149 ms, longest search 1,211 ms, recall 0.99 |
| Real embeddings with shoots and category filters, 90 s | 9165fa9 | **2,217 searches/s**, findable p99 1.4 s. Each collapse coincided with an [extension that shoots had triggered](index-extensions.md) |
| The same for 60 s, without those extensions | 02141da | 2,998 searches/s, findable p99 170-184 ms, recall 0.979 |
| The same on other machines | cc95bde | 2,999 searches/s, findable p99 79-83 ms and maximum 162 ms, search p99 56 ms, recall 0.978 |

## Seven faults, at cc95bde

One run of 240 s on other machines, with nothing refused or failed. Without a fault, the findable p99 was 80 ms in the worst 5 s and 66 ms over 30 s; the floor's was 33-46 ms.
Its machines differ, so the run does not show that the two earlier misses are fixed.

| Fault | Findable p99; longest call, ms |
|---|---|
| Query machine 60 ms late | **169**; 282 |
| Query machine at 200 Mbit/s | 90; 224 |
| Query machine killed | 90; 165 |
| Log machine paused | 85; 637 |
| Gateway machine paused | **172**; 454 |
| Gateway machine's disk at 40 MiB/s | 101; 319 |
| Zone cut | 121; 779 |

## Twenty faults, at f62b4ff and 9fdb233

Two runs of 330 and 250 s on one cluster, **whose hosts took up to 4 of 8 cores from several machines at a time**. The first run has the first three rows and the zone cut. No row was refused, no write failed, and no answer was wrong.
Without a fault, the worst 5 s had a findable p99 of 111 and 81 ms, and calm ones about 50. The floor was not measured. Cells are as above.

| Fault | Log machine | Query machine | Gateway and flush machine |
|---|---|---|---|
| 60 ms late | 102; 250 | 90; 260 | 95; 244 |
| 200 Mbit/s | 138; 795 | 70; 177, and **163**; 498 in the second run | 80; 408 |
| Stopped for 100 ms of every 400 | 94; 322 | 82; 222 | 113; 235 |
| Killed | 115; 276 | **210**; 643 | 77; 155 |
| Paused | 87; 612 | **1,713; 2,175, and 687 searches refused** | 75; 418 |
| Disk at 40 MiB/s | 71; 271 | 78; 147 | 68; 146 |

The zone cut gave 174 and 785. During the query machine's pause, its mirror's host took 3.1-4.0 cores, and the mirror completed 2,500-3,400 searches/s on the rest. The mirror of the second thin link lost 3.5.

The calibration gave a difficulty of -0.8, and a search scanned 23,000-33,000 entries on each node instead of 38,000. The first run's three generators reported recalls of 0.979, **0.904** and 0.960 on small samples of their own rows.
The second therefore compared 900 searches with exact ones: 0.973, and 0.977 on 885 own rows.

### Real embeddings with the calibration

`--photo-shoots --category-filters --new-keys` over 3 million rows from 120,000 text embeddings, for 60 s. **All three runs missed 3,000 searches/s**, which cc95bde had completed with a findable p99 of 83 ms.

| Difficulty | Searches/s | Findable p99, ms | Recall | Cores that hosts took from the 48 of the query machines |
|---|---|---|---|---|
| 1.8 | 2,745 | 1,020-1,159 | 0.988 | 3-10 |
| 1.4 | 2,865 | 797-838 | 0.983 | 10-13 |
| 1.4, other machines | 2,451 | 849-2,542 | 0.982 | 9-11 |

There are two causes, which these runs do not separate: the hosts, and the [calibration](index-calibration.md), under which a search probes about 750 lists instead of 330.
In the first run, searches took 76% of the query nodes' CPU time: 28 points for loading entries and signatures, 11 for the scan, 8 for masks and runs, and 5 for ordering the lists.
The next steps are a run on calm machines, and a cheaper search of shoots, whose near-duplicates are all scanned although one of each would rank them.
