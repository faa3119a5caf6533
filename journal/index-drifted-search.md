# Searching a new topic before its extension

## Problem

Until the [first extension](index-extensions.md) serves, a query of a new topic scans a quarter to a half of all entries, because the order of the lists says little about its neighbors. That cost grows with the collection.
In `marketplace`, 750 such queries a second saturated the machine for the first 2-3 s. But once a few hundred rows of the topic have arrived, all neighbors are among those:
on the generator, the tenth is at a distance of 0.15-0.22, and the nearest older row at 0.30.

## Design

An entry has the norm of its tail. In units of the codebook's usual limit, that of 20,000 older rows was at most 1.18, and that of 99.9% of the topic's rows above 1.2. A list marks each block with an entry above 1.2 in one word.
A remote query above 1.2 scans as usual, until its next step would exceed the marked blocks. If it has a hit that is 22% nearer than its own centroid, it then rescores the best 32 rows of the unmarked blocks in its first 24 lists. It scans the marked blocks of all lists, and returns their hits if those are far nearer. Otherwise it [continues in the other blocks](#keeping-the-hits-of-the-marked-blocks).

Such a search has no extent, so other mirror sets decide by themselves. The attempt is omitted with `max_distance`, and without a projection.

## Results

These are held-out queries for a top 10 in process, among 500,000 generated rows in shoots, with 135,000 entries. A quarter of the later rows are of the topic. Cells have single runs before, with 300 to 1,500 queries, and after, with 1,200. The machine's load varied too much for times.

| Rows of the topic | Entries | Refined rows | Recall |
|---|---|---|---|
| 250 | 100,500; 33,700 | 15,300; 4,200 | 0.999; 0.999 |
| 1,000 | 59,800; 8,400 | 1,600; 1,000 | 0.995; 0.998 |
| 4,000 | 51,700; 11,400 | 2,900; 2,700 | 0.989; 0.998 |
| 16,000 | 51,200; 27,000 | 8,700; 8,800 | 0.981; 0.992 |

With the first version, which tried at once, the last three rows took 263, 589 and 1,171 µs instead of 588, 1,144 and 1,903, and a topic of 50 rows gained nothing.
The entries before grow with the collection, and those after only with the topic and the size of a list. **The gain at 10 million rows was not measured.** A query that precedes the rows of its topic costs as much as before.
A topic whose tails overlap with those of the older rows gains nothing.

## Wrong guesses

| Attempt | Result |
|---|---|
| Mark a tail of twice the usual limit | Under 1% of the topic was marked |
| Leave the second entries of groups unmarked, since the scan needs only the first | They then counted as older rows near the query, and most attempts were rejected. Two changes of the evidence, from the scan's estimates to refined ones and then to exact distances, were made before this was found, and the earlier forms were not tried again |
| A margin of one lead instead of two | It also answers most queries at 250 rows, with 5,800 entries. The wider margin was kept, for data with heavier tails than the generator's |
| Find only ten matches | 1.1% of the searches were below 0.5, against 0.3% before and 0.4% with 64. It now finds 128. A lower limit for the marks did not help |
| Try at once, if at most a fifth of the entries are marked | Real embeddings have 4-12% of their blocks marked. CLIP text queries all tried in vain, and scanned 59,200 entries instead of 45,100. They now scan 45,100 again |
| Mark all entries after a list's first drifted one | Rejected on paper: one stray row would mark the rest of its list |

## Keeping the hits of the marked blocks

With a filter, few rows of the topic match, and the tenth is rarely far nearer than the older rows. The attempt then failed, or was never made. The usual search that followed had the topic's rows in its sample,
whose ranks say nothing, so it scanned nearly all lists for hits that the marked blocks held.

The search now keeps the hits of the marked blocks, and applies the stopping rule to the other blocks alone. It can miss no marked row, so all allowed misses go to the other hits: the threshold falls by that of a
target with 10 / (other hits + 0.5) times the misses, for a top 10, and the scan continues if it finds more of them. While at most a 32nd of the entries are marked, an attempt needs no near row first.

These are milliseconds of CPU for 100 queries of a topic with 3,000 rows, among [8 million](entry-codes.md#method). Each is a single run. The recall of every cell stayed between 0.986 and 0.999.

| Filter | Before | Keeping the hits | And without a near row first |
|---|---|---|---|
| None | 1.9 | 1.7 | 1.1 |
| 10 categories | 11.4 | 10.3 | 3.1 |
| One category | 7.4 | 7.2 | 6.3 |
| Dates of 10% | 5.9 | 2.7 | 1.6 |
| Dates of 1% | 29.2 | 14.8 | 3.5 |
| A keyword of 1% | 47.1 | 25.7 | 8.7 |
| A keyword of 0.1% | 7.9 | 8.7 | 8.4 |

The risk was a topic of which only some rows are marked. In process, topics of 30 to 1,500 rows blended 25% to 100% of the new topic with an old one. No recall fell by more than 0.003, and the scans grew by at most a tenth.
The `fresh` cells of `bench recall`, and its `text` cells on real embeddings, had at least 0.958.
