# One entry for a group of near-duplicates

## Problem

In photo shoots, 86% of the rows are near-duplicates. A scan read an entry for each, although their codes could not rank them, so a search in a shoot also read all its vectors.
They distorted training, and they raised the calibrated effort of every search, because one missed list was a missed shoot.

The design also had to keep four things: a restart that reads only index files, the search for a row's own vector, readers without locks, and the memory of a row.

## Method

A program ran the real lists over spilled float16 rows, with 1,500 queries a cell, on four cores of a busy Zen 5 VM. Times are thread CPU time, summed over three mirror sets
with a plan. **The VM's speed varied by a third between runs, so trust the counts**, which are for one call. *Poor* is the share of queries with a recall below 0.5.

The main set has 3 million rows: the shoots of `bench production`, on 505,000 text embeddings. A *held-out* query is another text, and a *shoot* query is a further photo.

## Each change by itself

Every row has the new stopping rule, and its own calibration. Cells are for held-out; shoot queries, top 10. A node has 1 million rows.

| Lists | Entries | Bytes a row | Lists read | Entries read | Vectors read | µs | Held-out recall, poor |
|---|---|---|---|---|---|---|---|
| No groups, old training | 1,000,000 | 143 | 538; 260 | 67,300; 32,600 | 58; 142 | 2,563; 1,634 | 0.981, 1.1% |
| Groups, old training | 628,000 | 137 | 280; 119 | 19,500; 8,400 | 47; 139 | 1,177; 936 | 0.984, 0.1% |
| No groups, training without near-duplicates | 1,000,000 | 110 | 652; 332 | 122,800; 62,800 | 64; 160 | 4,083; 2,545 | 0.988, 0.3% |
| That training, and groups | 225,000 | 65 | 615; 266 | 29,300; 12,700 | 62; 159 | 1,679; 1,134 | 0.992, 0.1% |
| And a second entry for each group | 304,000 | 72 | 212; 97 | 13,000; 6,000 | 61; 159 | 950; 806 | 0.983, 0.1% |
| **And member codes** | 304,000 | 106 | 212; 97 | 13,000; 6,000 | 44; 55 | **875; 582** | 0.983, 0.1% |
| And second entries for all rows | 528,000 | 161 | 170; 81 | 17,300; 8,400 | 40; 51 | 770; 529 | 0.992, 0.1% |

The second row is a codebook of the previous release, which keeps serving. The new training **loses without groups**, because it makes fewer lists. It also chose another layout, with a
longer code and a shorter sketch: near-duplicates had made it choose one that refines seven times the rows.

## Against the previous engine

These ran alternately, three times, each with its calibration. The previous engine's recall is 0.987-0.996, and the new one's 0.983-0.995.

| µs | Previous | New | Ratio of the medians |
|---|---|---|---|
| Held-out, top 10 | 2,894; 2,643; 2,731 | 808; 799; 689 | 0.29 |
| Shoot, top 10 | 1,768; 1,576; 1,652 | 543; 527; 464 | 0.32 |
| Held-out, top 60 | 3,255; 2,931; 3,850 | 1,351; 1,271; 1,121 | 0.39 |
| Shoot, top 60 | 2,994; 2,696; 3,561 | 1,281; 1,202; 1,058 | 0.40 |
| Held-out and shoot, top 10, AVX2 only, one run | 2,991 and 1,828 | 948 and 635 | 0.32 and 0.35 |

The aim was 0.15-0.2. The rest is in the calibration's margin: with a threshold 0.7 lower, held-out queries took 495 µs at a recall of 0.970, and 0.3% were poor.

**In a cluster**, with 600,000 rows, half of the searches filtered, 2,000 rows/s and 400 searches/s, the query nodes took 1.15 and 1.04 cores instead of 362a797c's 1.27 and 1.49. For top 60 they took 1.37 and 1.35 instead of
1.91 and 2.01. That includes the term index and the other changes of the release. At that size the lists are only 30% of the profile, and applying and sealing 256 shards are most of the rest.

**Costs.** Adding a row takes 3.2 µs instead of 0.8, and its code 0.5 µs on average. Among 505,000 plain texts, 4% of the rows form groups. Adding then takes 1.7 µs instead of 0.7,
a search reads the same entries, and the recall falls by 0.003. A row outside any group takes 5 bytes more than before: 1 for its radius, and 4 in the locator that filters use.

## Forming groups

| Option | Result |
|---|---|
| Confirm a join with one exact distance | Rejected on paper: a load from index files would read most vectors |
| A fixed distance | Rejected on paper: it depends on the scale and the metric |
| **Estimate the distance from the two entries**, relative to their residuals | Needs no vector. A SWAR comparison of 64 signs selects the entries, two cache lines for each block |

| Limit on the squared separation, relative to the squared residual | Entries | Vectors read, held-out | Shoot recall |
|---|---|---|---|
| **0.45** | 305,000 | 42 | 0.995 |
| 0.6 | 294,000 | 47 | 0.992 |
| 0.8 | 285,000 | 53 | 0.989 |

The widest generated shoots failed that limit, because their noise lies in the tail, which a scan does not read. A looser limit for rows with nearly equal heads lowered a node's entries
from 280,000 to 197,000 there, and changed nothing on texts.

Two wrong guesses lost recall. Equal codes were given a radius of 0, but rows far smaller than the training rows all have equal codes, so a radius is now at least the resolution of a code.
And the test of whether a query lies inside a group used the radius after its scaling by the member count, which closed pairs inside dense clusters.

## The slack of a group

A member is assumed to lie at most four deviations of an isotropic offset towards the query. Shoots whose noise has the covariance of the embeddings chose that: 3, 4 and 6 deviations gave a
recall of 0.968, 0.974 and 0.978, for 39, 45 and 67 vectors. An entry's slack is smaller than that against an exact distance, because its estimate has an error margin already.

## Member codes

A code has one bit for each dimension, relative to the mean of up to 32 members. They are written in the background, because only that needs vectors, and a member without one is rescored.
At a margin of 2.2, 1.8 and 1.5 standard errors, a shoot query read 62, 51 and 45 vectors, with a recall of 0.995, 0.994 and 0.991. They share the margin of the entries.

Codes for all groups of 20 would take 130 bytes a row, so they get only the memory that the groups have saved, or half as much again as the lists while the node has plenty. The first version encoded the newest groups first. The largest ones then had
no codes, and a shoot query still read 139 vectors.

## Second entries

A group's second entry is derived from the code of its first, so it needs no vector either. At about 6,500 scanned entries, 1.7% of the held-out queries were poor without any, 0.4% with
entries for groups of four, and 0.3% with entries for pairs. Pairs get one, because many nodes divide a shoot into pairs.

Second entries for all rows, with twice the lists, used to be chosen from 8 million rows of a node on. With 5 million generated rows in shoots they gained nothing, in one run each,
so that threshold now counts a group as one row.

| Codebook | Lists | Bytes a row | Held-out µs, at a recall of 0.97-0.98 | At 0.987-0.989 |
|---|---|---|---|---|
| One entry | 8,142 | 141 | 342 | 489 |
| Two entries | 15,047 | 181 | 454 | 578 |

## Low dimensions

At 64 dimensions an entry has 37 bytes and a member 16, so groups save no memory for codes. With 2 million rows in shoots, training without near-duplicates raised the vectors of a held-out search from 136 to 366.
Below 256 dimensions, training therefore keeps near-duplicates, and an insert compares only the newest 128 entries. That search then reads 148 vectors, in 325 µs instead of the previous engine's 462.
Adding a plain row there takes 1.4 µs instead of 0.8. It took 2.0 before the comparison of the signs had an AVX2 kernel.

## A new topic

These are held-out queries of a generated topic of 300,000 rows in shoots, beside 1.5 million other rows on one node. Each is a single run.

| Extension's sample | Lists | Entries read | µs | Recall |
|---|---|---|---|---|
| No extension | | 216,700 | 17,900 | 0.91 |
| 4,096 rows of 2 shoots | 160 | 144,100 | 10,700 | 0.86 |
| 4,096 rows of 65 shoots | 115 | 212,600 | 5,600 | 0.88 |
| 4,096 rows of 3,107 shoots | 140 | 14,800 | 227 | 0.99 |
| 49,444 rows of as many shoots | 1,997 | 4,800 | 282 | 0.97 |

The first extension is thus the whole gain, if its sample has a few hundred distinct rows. Three rules changed, and none was measured at 10 million rows:

- An extension is trained again on twice the rows if most rows that arrive during its training are its outliers too. Their median relative residual was over 100 for 8 to 104 shoots, and under 1.1 for 132 to 1,347.
  Those of 132 and 233 shoots pass, although they cost 2 ms, and are replaced once their lists are oversized.
- The first extension lost its high priority once 50,000 rows had arrived since the topic began, which takes 1.25 s at 40,000 rows/s. That limit now grows with the cores, and with a backlog of reads.
- A replacement waits until the lists have twice the base's size.

## Removing rows

A sweep that removes a representative reads one member's vector, and replaces both entries, so no code of a deleted row outlives it. A group with one member left becomes an ordinary row.
Without that, writing every row again with the same vector would turn the whole collection into groups.

Groups depend on the order of arrival, so mirrors can omit different neighbors. The simulation used to compare each result with that of lists without a history. It now checks directly that
the lists have every live row. The limit on identical vectors, the tie-break by shard and the repeated search after a replaced extension became unnecessary.

## The scan

One core loads random pieces of 3.5 KB at 13 GB/s, and of 1.5 KB at 11. A held-out call reads 0.74 MB of entries and 0.07 MB of vectors, which is 63 µs of its 260. Loads are 28% of the profile.
No other function exceeds 5%, and the router takes 10%.

| Change | Result |
|---|---|
| Load the next run inside the kernel, one or three runs ahead | 12% slower than loading 64 runs first |
| Load only the ends and the middle of each run, or nothing | 20% slower |
| Load 8 or 32 runs in turn, instead of 4 | 5% and 27% less bandwidth |
| An AVX2 kernel for the sketches | 17 ns instead of 20, which is 0.5% of a search. Not kept |
| Half as many lists | 9-48% slower at equal recall, in single runs |
| **In a deep search, refine a quarter more rows than needed in each pass** | Text queries over CLIP images take 16% less |
| **Refine again after a second scan**, instead of keeping a map of the refined rows | The map was a fifth of the profile of a saturated node whose filters rejected a new topic |
| **The pages of a short list inside its state; an open-addressing set of resolved rows; SIMD tails in the selection** | Each removed 2-4% of a profile, which is below the noise of a timing |
