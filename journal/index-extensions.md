# Absorbing new topics

## Problem

With a quarter of the rows and searches in an unseen topic, `veclog bench production --preload-rows 2500000 --key-count 10000000 --drift-fraction 0.25` had a findable p99 of 5.6 s.
The only cure was a new codebook, which costs as much as the whole collection. Its trigger, a rise of the lists' imbalance by 30%, also fires late: by calculation, the first 20,000 rows of a topic move it by 2%.

## Options

In process: 600,000 trained rows, then 300,000 more of the old topics and 100,000 of the new one. 500 held-out queries of the new topic, probe factor 5.6, one run each on a loaded machine.

| Dimension | Codebook | Recall | Lists | Scanned | Refined | Rescored | Training, core-s | Rows to encode |
|---|---|---|---|---|---|---|---|---|
| 768 | Unchanged | 0.982 | 553 | 199,235 | 71,961 | 2,196 | | |
| 768 | Retrained | 0.981 | 80 | 14,487 | 191 | 41 | 12.4 | All |
| 768 | **Extension from the first 16,000 rows** | 0.987 | 97 | 14,703 | 154 | 49 | 1.3 | The topic's, and those that the gate admits |
| 64 | Unchanged | 0.994 | 1,147 | 299,198 | 1,675 | 969 | | |
| 64 | Retrained | 0.990 | 80 | 14,550 | 161 | 81 | 6.3 | All |
| 64 | **Extension** | 0.989 | 96 | 14,594 | 171 | 84 | 0.4 | As above |

Queries of the old topics scanned 20,800-20,900 entries with the extension, and 19,300-19,400 after the retraining.

| Option | Assessment |
|---|---|
| A cheaper, paced retraining | It reaches the same cost per search, but its time grows with the collection. Paced on the benchmark's machine, the build alone took 33 s at 3.2 million rows, and searches of the unabsorbed topic saturate that machine at once. It remains for growth |
| Split the crowded lists and keep the projection, as SPFresh does | Not built. At 768 dimensions the topic varies mostly outside the projection: for 99% of its rows the centroid explained less than a sixtieth of the squared norm, and 72,000 sketches were read. No split of the heads can separate them. An extension without a projection is a split, and takes crowded lists too |
| An extension for the rows after a log position | Not built. It needs no gate, but the position of every shard when the drift began, and a row's list would no longer follow from its vector |
| **An extension with a gate on the earlier entry** | Chosen. A row's list remains a function of its vector, so mirrors agree, its own vector finds it, and the base's index files stay valid |

## The gate

A row that should move but is not admitted is lost to most queries of its topic, because its old list ranks behind all new ones. A row that is admitted costs an encoding.

| Gate | Old rows admitted, 768-d / 64-d | New rows missed |
|---|---|---|
| For each group, 0.9 times the lowest residual of a moved row (600,000 rows) | 34% / 41% | 0% / 0.05% |
| All of a list from which 8 rows moved; otherwise by the residual relative to the centroid's norm, for a miss share of 2% (2.5 million rows) | 1.8% / 3.1% | 2.0% / 1.6% |
| The same for 0.5% | 1.8% / 5.2% | 0.5% / 0.2% |
| **The same for 0.2%** | 1.8% / 8.7% | 0.2% / 0.05% |

At first, the other entries were copied into a second set of lists. The lists are now [extended in place](#extending-in-place), and a list from which 8 rows moved admits only residuals near theirs.

## Detection

A cumulative sum over 256 sampled rows four times a second, so the write path has no counter. Of held-out rows of the old topics, 0.2% had a relative residual above 1.28 (768-d) and 1.64 (64-d).
Of the new topic, 99% had one above 33 and 1.48. At 32 dimensions and 30,000 rows only half of the topic are outliers, and training on those alone scans about 10% more at equal recall than a retraining.

## Mistakes

- **Lists of 8 sample rows.** A small topic then had a recall of 0.925 beside 0.965 for the others. In process, 8, 16 and 32 rows a list gave 0.889, 0.924 and 0.947 at one probe factor. With the stopping rule of [index-stopping.md](index-stopping.md), 16 rows give 0.975-0.981, and that is the value.
- **A quarter of the cores for an extension**, on both mirrors, with every arriving row encoded for both generations. The second extension, of 235,000 rows, then caused 18 s of overload.
- **Catching up in passes**, as a new base does. It encodes every arriving row a second time, so a copy took 17 s on a saturated node, and searches queued for 26 s. A copy now takes arriving rows at once, and reuses their entries.
- **A twelfth of the cores for a growing topic**, triggered at twice the base's list size. That was still twice the machine's headroom. It now starts at the base's size, on idle cores.
- **No fallback for small collections.** 3,000 outliers among 8,000 rows triggered nothing, which a test found. Unabsorbed outliers now count towards a retraining.

## The whole system

The command above on a fresh 32-vCPU VM, of which the load takes 20 to 22 and can use about 25. One run each, all of them listed. No answer was wrong, and only 0daf24f refused rows (130,222).

| Build | Findable p50 / p99 | Failed searches | Recall; worst 10 s | Slow periods |
|---|---|---|---|---|
| 0daf24f | 2,861 / over 10,000 ms | 110,766 | 0.959; 0.940 | |
| "liveindex: train each list of an extension on 24 rows" | 18 / 1,642 ms | 0 | 0.969; 0.960 | The first 7 s, and 18 s around the second extension and a retraining |
| "index: keep builds and trainings out of the way of live work", with the new stopping rule; the host took 2 cores | 456 / over 10,000 ms | 868 | 0.973; 0.964 | The whole run |
| a4b5b68 | 21 / 1,761 ms | 0 | 0.968; 0.962 | The first 7 s, and 20 s during the second extension |
| The same for 8 s | 146 / 2,851 ms | 0 | 0.972 | The first 6 s |
| **1588790** | 10 / 1,407 ms | 0 | 0.973; 0.967 | The first 5 s. Afterwards the slowest probe of a second took at most 60 ms in 52 of 55 seconds, and 335 ms at worst, through a second extension and a training |

Without drift, 1588790 had a findable p99 of 20 ms. The first two builds with extensions had 196 ms (with a retraining) and 216 ms (without one; the host took 1 core).

## What remained after that

- **The first seconds miss the target.** A query of the topic costs 5 to 10 ms from the start, and 750 a second need more cores than are idle. The first extension serves after 3 to 4 s, and the backlog is gone after 5 to 7 s.
- A topic with fewer than 4,096 rows on the leader, or under 3% of the arriving rows, gets no extension. A topic that arrives while another extension is being built waits for that.
- An extension needs memory for a second set of lists.

A later run, with a training that takes 0.50 instead of 0.68 s for 4,096 rows in process, had a findable p99 of **2,873 ms**, no failed search, 6,929 refused rows and a recall of 0.972 (0.960 in the worst 10 s).
The first extension was published at 1.7 s, of which it took 1.24, and served at 3.3 and 3.8 s. Meanwhile query nodes took 18 cores or more instead of 8.5, with 200,000 to 300,000 page faults a second, and the backlog lasted until second 7.
So the copy of the lists now takes longer than the training. A p99 within twice the normal allows 0.6 s in all, which needs lists that are shared with the extension, and a cheaper search of an unknown topic.
The run also had [slow periods of its disk](background-load.md).

## Where the first seconds go

One query node on 6 shared vCPUs with the rest of the cluster, 1.5 million rows of 768 dimensions, and 8,000 rows/s and about 250 searches/s of the topic. That is a harsher overload than the target's. Single runs.
A search of the unknown topic probed 1,400-2,000 lists and scanned 250,000-440,000 entries, against 80 and 12,000 afterwards. Nothing else is significant, so the time until the extension serves decides the latency.

| Build, each including the previous | Training, s | From publication to serving, s | Findable p99, s |
|---|---|---|---|
| Before, at 400 searches/s | 2.6 | 5.4 | 7.7 |
| Turns from the read scheduler on all cores; the copy clones whole pages; a tighter gate for open lists | 1.1 | 0.7 | 1.5 |
| Half of the scheduler's cores are held throughout, since each short turn had waited for a search's time slice | 0.55-0.93 | 0.75-1.1 | 1.1-2.7 |
| The admitted rows are divided among the workers again: they were in few lists, so one worker encoded nearly all | 0.61 | 0.47 | 1.3 |
| **In place** | 0.54 | 0.28 | 1.1 |

AVX-512 for the projection, the rotation and dot products takes a row's encoding from 6.2-7.0 to 5.4-5.6 µs, with the same bits. With a center from fewer rows, a training on 4,096 rows went from 0.28-0.31 to 0.22-0.23 core-s. Three alternating runs each.
The toolchain has no VNNI instruction, and a record of one shard has too few rows to share the loads of the matrices.

## Extending in place

At 360 million rows of 64 dimensions, the copy of 80 million entries took 103 s on a saturated node, which completed a seventh of its searches meanwhile. The gate had also admitted 3 million of its 40 million rows.

| Option | Assessment |
|---|---|
| Clone pages (e524812) | About 0.1 µs an entry, but still proportional to the collection, in time and memory |
| Share unchanged pages | Not built. Encoding the admitted rows alone takes a core-minute at that size |
| Apply an extension only after a log position | Not built. The leader knows the positions of its own shards only |
| **Serve with unsettled lists** | Chosen |

A node adds the extension's lists to the same storage, encodes its newest rows until the topic's share of them drops, and serves. Until a pass on idle cores has moved the older rows and removed the earlier entries,
searches drop repeated rows, and also match the query's own entry under the earlier layers. Invariants 11 and 12 thus hold throughout, and 13 once the lists are settled.
If the newest rows hold under a fifth of the topic, that pass comes first. The rows of a replaced extension are all encoded before the switch, as before.

With 12 million rows of 64 dimensions and second entries, the change took 0.5 s, and recall was 0.974, and 0.967 in the worst 10 s. It began 4 s late, probably behind the first build of a signature column, which shares its goroutine.
The detection took 3 s at 1,500 rows/s of the topic, so a codebook without a projection now takes 1,024 outliers while reads queue. With 3 million rows, such an extension took 0.18 s to train and 0.09 s to apply,
and recall was 0.985. That run was on a loaded machine, with a findable p99 of 1.7 s and refused searches, and has no counterpart with the higher threshold.

A test also found that the collector of codebooks could delete an extension between its upload and its publication. It now deletes only what it has listed before its grace period.

## Runs of near-duplicates are no topic

On real embeddings with photo shoots, every overload of a 15-machine run coincided with one of four extensions in 70 s. A shoot makes one list crowded, but the next shoot lands elsewhere, so the extensions cured nothing.
One node with 1 million rows, 10,000 rows/s and 250 searches/s for 40 s, one run each, all extending in place:

| Rule | Extensions | Entries scanned in seconds 9-24 | Query node's cores then | Findable p99, ms | Recall |
|---|---|---|---|---|---|
| A row's list is crowded | 3, and a fourth in training | 49,000-58,000 | 1.5-2.7 | 261 | 0.977 |
| Its 8 nearest lists are, on average | 1, for the 5% of rows with a large residual | 32,000-39,000 | 1.0-1.4 | 66 | 0.973 |
| **That, and half of the outliers that arrive during the training must move; a long window gets only idle cores** | 0, and 1 discarded | 33,000-41,000 | 0.9-1.7 | 28 | 0.972 |

## An extension waits for no search

At 360 million rows, a node that was in a sweep began an extension [9.5 s late](fifth-scale-runs.md). One goroutine swept, built signature columns and changed extensions, and each of those waited for the running searches,
which in a new topic last until their timeout. `TestExtensionsAndSignaturesWaitForNoSearchOrSweep` holds one search open through a sweep, two extensions and a new column.

| Wait for the running searches | Now |
|---|---|
| Before a sweep or a relocation removes entries | An extension cancels it, and the step changes nothing |
| Before the replaced pages are freed | The last of those searches frees them |
| Before the rows of a replaced extension return to earlier lists | A search that began on settled lists repeats itself if that has happened |
| Before arriving rows skip the previous layers, which delayed the next extension | Only searches that are still loading their views count |
| Before a column marks dead rows | A search with older views ignores that column. Columns also have their own goroutine |

An extension still waits for the computation of one step of a sweep or relocation. The effect at 360 million rows was not measured with this change alone.

## The first extension is outgrown

The first 6,000 rows of a topic can be a few shoots, whose lists and projection describe the later rows badly. Such an extension was replaced only once its lists had twice the size of the base's.
These are held-out searches in process, among 200,000 rows of a topic in shoots, for three different beginnings of that topic. Each is a single run.

| Trained on | Entries | Refined rows | µs |
|---|---|---|---|
| The first 6,000 rows | 27,100; 63,500; 38,600 | 1,096; 5,469; 987 | 476; 2,801; 690 |
| 8,000 of the first 24,000 | 11,200; 18,700; 15,500 | 376; 1,240; 797 | 252; 632; 332 |

A third training, at 96,000 rows, gained at most another 8% on a fourth beginning. An extension for fewer than 20,000 rows is therefore replaced once, when it has three times its rows, on two of the searches' cores.
On idle cores, that replacement took 25 s to train and 11 s to apply on four saturated cores. A replacement also no longer searches up to 524,000 rows for outliers, which it discarded, and a node with eight cores always spares it one.
That search had taken half of the cores, and made a saturated machine refuse searches for 1.5 s. The last two changes were not measured by themselves.

## What remains

- **The first seconds still miss the target.** Detection, training and the switch take about 0.5, 0.5 and 0.3 s on these cores. Twice the normal p99 needs a search of an unknown topic that is not 15 times as costly.
- A replacement of over 50,000 rows took 12 s to train and 10 s to apply on half a core, and a further extension waits for it.
- A finished topic is discarded if unrelated outliers keep arriving during its training. It then waits for the next base.
