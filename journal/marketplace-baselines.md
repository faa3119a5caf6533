# The marketplace workload, and the baselines of 362a797c

`production` passed on a release that a buyer's traffic saturates, because it has no keywords, result pages or text queries. A redesign of search needs a workload that has them, and the old release's figures on it.
[marketplace-time](marketplace-time.md) analyzes the main result.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| Do the photos of a shoot share their keywords? | No. Keywords, contributor and date are independent of the vector, which is the harder case for an index of lists. The category and one rank depend on it | A real catalog probably shares them. It was not modeled |
| How is a result with too few hits checked? | It is kept without its vector, under its rarest term, and one pass after the load checks all such results | The existing check passes over all keys for each result, which would take over 10 s at 10 million rows (estimated). Pairs of keywords often give such results |
| Which searches give the recall? | One response per interval | One request per interval, as before, would leave 5-12% of the samples under saturation |
| Where is a real topic withheld? | In the generator, by k-means, so that it works for any file | A second file from `tools/embeddings` |
| Is the idle CPU time subtracted from a call's cost? | No. The measurement waits until the nodes are idle, and reports their use | Subtracting it was tried. The sample still held the work that follows a preload, and deletes came out at 0 ms |

The model derives a row with its attributes in 19 µs on a busy machine, with a flat profile. The whole generator takes 3.3-3.6 cores in `marketplace`, including the Go client.

## Method

The generator is that of 6e4e59de, and the server is 362a797c. Unless stated, each table ran on its own fresh 32-vCPU AMD EPYC (Zen 3, without AVX-512) VM with 128 GiB, three times in a row.
A cell lists every run in order. No newer server was run, so these are not comparisons: for a ratio, run both servers alternately on one machine. No run found a wrong answer.

```sh
make build
.cache/embeddings-env/bin/python tools/embeddings/build_embeddings.py text --rows 120000
.cache/embeddings-env/bin/python tools/embeddings/build_embeddings.py clip
tools/baselines/run "$OLD_BINARY" output marketplace
tools/baselines/run "$OLD_BINARY" output search-cpu search-cpu-real
EXTRA_FLAGS='--filter-deletes 3' tools/baselines/run "$OLD_BINARY" output filter-costs-1m filter-costs-10m
EXTRA_FLAGS='--meta-nodes 1' tools/baselines/run "$OLD_BINARY" output clip keywords
```

## `marketplace`, on synthetic vectors

A run takes 6 minutes, of which the preload of 10 million rows is 3. It needs 34-39 GB of disk, and 6.6-8.8 GB of anonymous memory on each query node.

| Figure | Runs |
|---|---|
| Searches/s, of 3,000 | 127; 351; 204 |
| Findable p99, ms | Over 10,000; 3,404; 5,796 |
| Recall of the completed searches | 0.989; 0.988; 0.988 |
| Cores of query nodes | 19.32; 18.89; 19.62 |
| Cores of the gateway | 2.32; 2.40; 2.20 |
| Cores of log nodes | 1.55; 1.78; 1.64 |
| Cores of flush nodes | 1.51; 1.24; 1.28 |

| Kind | Sent | Completed | Their p50, ms | Recall |
|---|---|---|---|---|
| Unfiltered | 90,500 | 7,641; 20,210; 12,464 | 373; 126; 164 | 0.988; 0.989; 0.988 |
| Category | 29,600 | 448; 500; 591 | 430; 346; 342 | 0.984; 0.997; 0.983 |
| Date | 29,700 | 475; 516; 583 | 365; 192; 252 | 0.994; 0.962; 0.988 |
| One keyword | 15,200 | 178; 177; 213 | 1,031; 692; 688 | 0.994; 0.989; 0.993 |
| Two keywords | 14,900 | 97; 90; 107 | 3,027; 1,221; 2,185 | 0.996; 0.995; 0.995 |
| 60 hits | 18,200 | 891; 2,147; 1,387 | 518; 180; 260 | 0.992; 0.987; 0.988 |
| New topic | 32,100 | 1,485; 3,850; 2,455 | 370; 115; 132 | 0.988; 0.985; 0.991 |

A filtered kind has only 15-67 recall samples a run. On real embeddings, `marketplace` ran once and only at a small size, on a busy machine: with 400,000 rows, 2,000 rows/s and 60 searches/s,
nothing failed, and the recall was 0.989, and 0.986 in the withheld topic.

## The query nodes' CPU, at 8,000 rows/s and 600 searches/s

There are 3 million float32 rows, and 100 probes a second. The real rows derive from 120,000 text embeddings, not from the default 505,000, to shorten the build.
Nothing was refused or failed. This VM's host was busy at times, which raises the CPU time.

| Rows | Hits | Query cores | Cores taken by the host | Recall | Findable p99, ms |
|---|---|---|---|---|---|
| Synthetic shoots | 10 | **4.16; 4.59; 4.15** | 2.6; 4.4; 0 | 0.991; 0.990; 0.990 | 57; 72; 21 |
| Synthetic shoots | 60 | **5.26; 6.03; 5.33** | 0.7; 2.2; 0 | 0.992; 0.989; 0.988 | 31; 39; 29 |
| Real, without shoots | 10 | **4.46; 3.64; 4.15** | 7.4; 0; 1.7 | 0.987; 0.985; 0.989 | 82; 18; 30 |
| Real, without shoots | 60 | **6.19; 5.45; 6.57** | 1.5; 0; 10.7 | 0.990; 0.988; 0.988 | 108; 42; 142 |

Shoots on real embeddings, which an earlier run found far costlier, are not among these.

## The costs of filters

These are the query nodes' CPU milliseconds for one search, by the share of the rows that pass. The rarest keyword passes 0.002%.
An unfiltered search takes **1.94; 1.77; 1.98** over 1 million rows, and **7.40; 7.72; 5.61** over 10 million. The lowest recall of a cell was 0.966, from at most 64 samples.

| 1 million rows | 50% | 10% | 1% | 0.1% | 0.01% | 0.001% | 0.0001% |
|---|---|---|---|---|---|---|---|
| Category | 2.4; 2.5; 2.3 | 1.6; 1.6; 1.9 | 3.6; 3.7; 3.4 |  |  |  |  |
| Category and keyword |  |  | 9.3; 7.8; 8.3 | 34; 165; 43 | 219; 212; 173 | 156; 141; 151 | 151; 136; 148 |
| Contributor |  | 1.4; 1.5; 1.2 | 1.2; 1.0; 1.1 | 1.9; 1.5; 1.4 | 3.5; 4.3; 3.6 | 2.8; 3.2; 2.9 | 3.2; 3.2; 2.9 |
| Correlated rank | 8.9; 7.6; 6.6 | 6.8; 6.0; 5.9 | 5.2; 4.5; 4.1 | 3.9; 3.4; 3.5 |  |  |  |
| Date | 2.0; 1.8; 2.0 | 1.6; 1.6; 1.6 | 1.4; 1.3; 1.2 | 2.0; 2.3; 1.9 | 6.8; 7.3; 6.1 | 5.5; 5.7; 5.6 |  |
| Keyword | 2.5; 2.6; 2.6 | 4.6; 5.1; 4.9 | 31; 30; 28 | 123; 120; 125 | 155; 123; 138 | 140; 132; 146 |  |
| Rank | 2.1; 2.4; 2.2 | 1.6; 1.3; 1.5 | 1.2; 1.1; 1.4 | 1.9; 2.0; 1.8 | 5.8; 4.9; 5.1 | 4.5; 4.0; 5.2 |  |
| Two keywords |  | 4.4; 4.4; 4.5 | 24; 21; 20 | 133; 132; 128 | 156; 139; 157 | 162; 137; 143 | 148; 150; 144 |

| 10 million rows | 50% | 10% | 1% | 0.1% | 0.01% | 0.001% | 0.0001% |
|---|---|---|---|---|---|---|---|
| Category | 15; 14; 20 | 4.8; 4.3; 4.9 | 26; 19; 39 |  |  |  |  |
| Category and keyword |  |  | 152; 158; 80 | 73; 50; 176 | 433; 2,000; 2,258 | 4,760; 4,944; 5,619 | 4,761; 4,150; 4,729 |
| Contributor |  | 7.8; 6.2; 10 | 2.2; 2.0; 2.0 | 2.5; 2.2; 2.9 | 5.0; 4.4; 7.5 | 23; 20; 45 | 21; 18; 41 |
| Correlated rank | 95; 79; 79 | 92; 84; 86 | 34; 29; 37 | 18; 16; 27 |  |  |  |
| Date | 11; 18; 11 | 8.4; 4.0; 8.0 | 2.8; 2.5; 2.6 | 3.9; 3.4; 4.3 | 8.2; 7.2; 12 | 41; 36; 81 |  |
| Keyword | 6.8; 9.5; 5.7 | 12; 17; 9.8 | 57; 59; 44 | 611; 407; 498 | 9,076; 8,340; 9,240 | 8,501; 7,215; 8,694 |  |
| Rank | 13; 12; 13 | 3.9; 3.9; 3.1 | 2.5; 2.3; 2.2 | 3.1; 2.8; 3.4 | 6.3; 5.6; 9.2 | 29; 26; 56 |  |
| Two keywords |  | 11; 11; 8.8 | 41; 37; 32 | 344; 337; 337 | 10,545; 8,097; 9,846 | 9,512; 9,008; 9,745 | 10,532; 9,205; 9,181 |

A kind's first cell can include the background build of its attribute's signatures, since the warm-up does not wait for it. That probably explains why, over 10 million rows, several such cells cost more than the next.
In the third run of that size, the other nodes used 3.4 cores when the measurement began, instead of 0.3.

These are the CPU milliseconds of all nodes for one call with about 1,000 matches. A scan is one that returns all of them, without vectors.

| Call | Filter | 1 million rows | 10 million rows |
|---|---|---|---|
| Count | Contributor | 18; 14; 17 | 2,747; 2,302; 2,388 |
| Count | Keyword | 20; 19; 17 | 8,391; 6,499; 7,500 |
| Count | Date | 27; 22; 24 | 5,385; 4,150; 4,951 |
| Scan | Contributor | 29; 32; 29 | 9,055; 6,672; 8,434 |
| Scan | Keyword | 29; 26; 29 | 10,891; 9,510; 10,439 |
| Scan | Date | 40; 34; 32 | 11,567; 10,263; 11,565 |
| Delete | Contributor | 113; 103; 93 | 15,683; 13,593; 12,563 |
| Delete | Keyword | 120; 80; 107 | 18,127; 15,853; 15,173 |
| Delete | Date | 137; 100; 113 | 19,273; 17,460; 16,570 |

Ten times the rows cost over 130 times the CPU, and a search for a rare keyword about 60 times. That is far worse than linear. The memory limit of the attribute indexes is the likely cause, but it was not confirmed.

Three earlier runs over 10 million rows, with ten deletes a cell, reached a time limit of 7 minutes before their reports. The delete cells that they logged last took 13.7-16.3 s.

## Text queries and keyword cells

These ran on a **heavily loaded** Zen 5 machine, so trust the counts and the ratios, not the times. The counts differ by at most 11% between runs, and the first run's are shown.
`clip` has 110,000 images of 512 dimensions, and 2,000 queries a cell. `keywords` has 200,000 synthetic rows in shoots, and 500 queries a cell. All cells ask for 10 hits.

| Cell | Recall | Queries below 0.5 | Entries scanned | Vectors read | Query CPU, ms |
|---|---|---|---|---|---|
| CLIP, image query | 0.996 | 0 | 3,110 | 45 | 0.81; 0.81; 0.75 |
| The same, 10% of the categories | 0.996 | 0 | 5,309 | 44 | 1.4; 1.2; 1.2 |
| CLIP, **text query** | 0.969 | 0.5% | 36,054 | **3,186** | **8.2; 7.6; 7.9** |
| The same, 10% of the categories | 0.989 | 0 | 38,563 | 1,312 | 5.7; 5.1; 5.3 |
| A keyword of 10% of the rows | 0.989 | 0 | 9,940 | 53 | 6.0; 4.9; 5.0 |
| 1% | 0.999 | 0 | 36,393 | 36 | 48; 39; 40 |
| 0.1% | 1 | 0 | 3,220 | 202 | 186; 159; 170 |
| 0.01% | 1 | 0 | 322 | 20 | 172; 167; 159 |
| Two keywords, 1% | 0.999 | 0 | 37,588 | 36 | 36; 36; 37 |

"Vectors read" counts the rescored rows, and not the rows that a filter read and rejected.

## The new engine at 3 million rows

`EXTRA_FLAGS='--duration 20s' tools/baselines/run BINARY out search-cpu` on one fresh 32-vCPU AMD EPYC VM, in three alternating runs with 362a797c first. No search failed, and no answer was wrong.
10b760be has the term index, the groups and the new stopping rule.

| | 362a797c | 10b760be | Ratio of the means | Target |
|---|---|---|---|---|
| Query cores, top 10 | 4.16; 4.53; 4.14 | 2.65; 2.55; 2.22 | **0.58** | 0.3 |
| Query cores, top 60 | 5.11; 5.50; 5.44 | 3.75; 3.55; 3.31 | **0.66** | 0.3 |
| Search p99, top 10, ms | 23.5; 20.2; 19.0 | 14.8; 14.8; 12.4 | 0.67 | |
| Slowest search, top 10, ms | 44; 46; 39 | **87; 98; 51** | 1.8 | |
| Findable p99, top 10, ms | 23.0; 22.1; 19.8 | 14.2; 13.0; 11.8 | 0.60 | |
| Recall, top 10 | 0.984; 0.989; 0.990 | 0.985; 0.988; 0.987 | | 0.95 |

The cores include the application of 8,000 rows/s on two replicas. Recall is still far above its target, because the calibration keeps the share of poor queries under 1%. Real embeddings were not run on this machine.

## The workload's defaults

| Part | Default |
|---|---|
| Vectors | float16, in shoots of 1 to 2,048 near-duplicates. Half of the queries are further photos of a shoot |
| Attributes | Those of `production`, one of 100 categories that depend on the vector, 40 keywords, a contributor and a date. The last three are independent of the vector. Keywords and contributors each follow a Zipf distribution with exponent 1 over 200,000 values |
| Filters | Half of the searches have one. A third of those are a list of categories and a third a range of dates, which pass 50%, 10% or 1% of the rows. The others are one or two keywords from the rows' distribution |
| Hits | 10, and 60 for a tenth of the searches |
| New topic | A quarter of the new rows and of the held-out queries. With `--vectors`, it is the most remote of eight k-means clusters, which the preload lacks |

With `--filter-costs`, a phase sends no load and instead measures the CPU time of one kind of call at a time, from eight callers. Its cells are a search by each kind of filter at selectivities from 50% to 0.0001%,
and then a count, a scan and a delete by a contributor, a keyword or a date range with about 1,000 matches. Every answer is checked. The times include the nodes' idle use, which the report states.
The first cell of an attribute can include the build of its terms. `--profile-dir` profiles each cell.
