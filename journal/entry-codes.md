# The codes of filters belong to the lists

## Problem

A search by category scans only the entries that have the code of its terms. Those codes were [a cache that searches filled](filter-planner.md#postings-by-position-or-by-list), and that
named an entry by its index in a list. Every rewrite of a list made them stale, so each extension discarded them three times, and so did each sweep and each load of a shard.
In [`marketplace`](marketplace-time.md) a category then cost 11 ms instead of 3 for about 5 s, and the machine fell behind. The searches also paid for the upkeep, by reading the newest rows.

## Design

| Decision | Alternative | Why |
|---|---|---|
| The writer of an entry also writes its codes, under the list's mutex. They are part of the list's state | Carry the cache through rewrites | A moved row has its attributes at hand, and a rewrite copies the codes with the entry. No watermark, generation or relisting remains, and the locator takes no part |
| A code is one of 224 buckets of the attribute's sorted values | A dictionary of terms, and separate quantiles for ranges; or a hash | The code of a row needs no shared state. A frequent term has a bucket to itself, so one column serves terms and ranges. With a hash, a third of 100 categories would share a code (calculated) |
| Older rows get their codes in one pass over the lists, from the ordinals of the term files | Listing each term and locating its rows | A pass by list cannot race with a rewrite or a move. It reads only those rows that no file has |
| One byte for an entry. The further codes of groups are stored by code, 32 groups to a word | Two bytes, and a set of 32 bytes for a group | A search for a few codes reads a few words of a list's groups instead of all their sets |

The alternatives were not built, except for the previous ones. A column is replaced every 30 minutes, and when the rows have doubled, while its predecessor serves.
Until then its memory can hold the bucket bounds of deleted rows.

## Method

One query node on eight cores of a shared Zen 5 VM served 8 million `marketplace` rows of 768 `int8` components, in 9,184 lists. A temporary build recorded each search's thread CPU time, because the machine's load average was 30 to 110.
"Before" is 2f0f532e. The later builds also have other changes to the kernels, which show in the unfiltered searches.

## Results

These runs restore the same data, and send 16,000 rows/s and 600 searches/s of `marketplace` for 24 s, through its extensions. The builds alternated, and each cell has the three runs.
The later build includes the [search of a new topic's other blocks](index-drifted-search.md#keeping-the-hits-of-the-marked-blocks).

| | Before | After |
|---|---|---|
| Failed searches, of 14,400 | 2,428; 752; 761 | 0; 0; 0 |
| Cores of the query node | 2.89; 3.03; 2.95 | 2.55; 2.42; 2.39 |
| ms for an answered search in the first 6 s | 3.69; 3.34; 3.61 | 2.40; 2.09; 2.03 |
| ms afterwards | 2.23; 2.26; 2.12 | 1.55; 1.51; 1.35 |
| Of those: unfiltered | 0.96; 0.95; 0.87 | 0.89; 0.85; 0.77 |
| One category | 8.65; 7.24; 7.29 | 4.73; 4.62; 4.02 |
| 10 categories | 6.86; 5.27; 5.44 | 1.71; 1.77; 1.58 |
| 50 categories | 7.29; 6.24; 5.64 | 1.51; 1.50; 1.32 |
| Dates of 1% | 3.89; 3.89; 3.54 | 2.43; 2.38; 2.15 |
| Recall | 0.992; 0.993; 0.990 | 0.991; 0.990; 0.987 |

Without writes the cache had been warm, so a category gains nothing. These are multiples of an unfiltered search of 0.66-0.80 ms, with the kinds interleaved, in three alternating pairs of runs (two for the last row).

| Filter | 50% | 10% | 1% | 0.3% |
|---|---|---|---|---|
| Category, before; after | 1.7-1.8; 1.6-1.7 | 1.9; 1.8-1.9 | **4.9-5.5; 5.2-5.4** | |
| Date | 1.3-1.4; 1.4 | 1.7-1.8; 1.8 | **3.9-4.1**; 2.6-2.7 | **4.9-5.3; 4.1-4.3** |
| Keyword | | | **3.9-4.1; 3.9-4.0** | **4.2-4.6; 4.6-4.8** |
| A range that depends on the vector | | **21-22; 17** | **17-18; 14** | |

**The bold cells miss the target of three times.** No function takes over a sixth of their time. A far query scans thousands of lists, and rescores 450 to 2,100 vectors, because its matches are all about equally far.

| Change | Gain by itself, in single runs |
|---|---|
| Codes for a selective range that is independent of the vectors. [They had gained nothing](filter-costs.md#rejected) while searches filled them | A 1% date from 2.8 to 1.8 ms |
| The pass reads each term file in order into a byte for each row, and overlaps the misses of a list's groups | Two columns from 4.4 to 2.4 core-s |
| The attributes of the latest filters get codes before a search asks. A count also causes that, since the term index does not know the kind of a read | The pass had run in the first 5 s of the load, when a category took up to 14 ms and cores were short. The same holds after a restart or a failover. It costs a user who only counts about 6 bytes a row and attribute |
| A search of all lists asked for 128 matches even without a filter, and a far one rescored beyond the [retained blocks](search-memory.md). Both scanned twice. A search with codes also restarted with listed matches | A 10% range that depends on the vector from 499,000 to 380,000 entries, in the same time. A 1% date in a new topic from 64 to 34 ms. Not measured apart, nor was the doubling of the buffers |
| A list's bits are tested when it is probed, instead of uniting all bitmaps | The union took 0.5 ms for a 50% range over 268,000 lists. Not measured again |

## Wrong guesses

| Attempt | Result |
|---|---|
| Codes for every filter of up to 75% | An independent 50% range took 1.0-1.25 ms instead of 0.8-0.9. Above 7%, codes are now used only for a minute after a search was far from its matches |
| Allocating the next memtable outside the column's mutex | Some keyword searches take 20-50 ms without scanning, but an allocation takes 3 ms, and they remained. Not kept. The cause was [the first use of its pages](#slow-searches-for-a-rare-keyword) |
| A faster merge of term files | Not built. The upkeep of 15 µs a row is 4 for the memtable, 3 for the flush, 3 for merges and 3 for extracting and deferring, so no one step promised a tenth of it |

## Slow searches for a rare keyword

The guess had been a backlog of deferred rows. A temporary test applied 40,000 rows/s with 40 keywords to one column of 256 shards, and looked up a rare keyword every 3 ms, on six cores of a shared VM with a load average of about 100.
The slow lookups mostly added less than 100 KB of deferred rows, but took 2,000-6,000 page faults, and most of their time was the kernel's. They were the first to use a new memtable, whose hash table a few rows touch all over.

The flush now allocates the next memtable and writes to its hash table, without the mutex. That costs a column under writes one more memtable, which is counted, and is omitted once a quarter of the term memory is in use.
The builds alternated. Each run had about 3,600 lookups in the 15 s after its first two.

| | Before | After |
|---|---|---|
| Highest CPU time of a lookup, ms | 16; 17; 40 | 1.5; 3.3; 5.9 |
| Lookups above 3 ms of CPU time | 6; 6; 12 | 0; 1; 1 |
| Longest lookup, with its waits, ms | 33; 32; 51 | 16; 7; 9 |
| p99, with the waits, ms | 1.7; 2.9; 3.6 | 1.5; 1.5; 1.4 |
| Highest CPU time in the first 2 s, ms | 29; 26; 28 | 12; 18; 14 |
| CPU time of the process, s | 11.2; 12.1; 13.2 | 12.3; 12.3; 12.1 |

The first two memtables after an idle period still have no spare. The change was not measured in `marketplace` itself.
A backlog did arise in one run of the earlier build, with 80,000 rows/s beside 12 spinning goroutines: lookups added 3-4 MB, and took up to 220 ms of CPU time. That remains possible on a node without idle cores.

## The 10 GB of one query node

An overload of 1,500 searches/s in a new topic took the node from 1.7 to 3.6 GB of anonymous memory, and to 3.7 GB with the codes. About half of the live heap was the estimates and refined rows of far searches, and the collector's headroom more than doubles that.
That is the likely cause of the [10.2 GB](marketplace-time.md) on 32 cores, which run more such searches at once. It was not reproduced at that size. Such searches are now rarer.

Idle searchers had no limit in bytes. Each choice of extensions has its own pool, and a cheap search that reuses a large searcher keeps it from expiring.
Those above 6 MiB now share a sixteenth of the node's memory limit, and at most 1 GiB; a further one is left to the collector. Only a unit test checks that. Its effect on a node's memory and CPU time was not measured.

**The buffers of running searches had no common limit** (superseded by [read-memory-budget](read-memory-budget.md)). The scheduler bounds only their number, to about the cores plus 64 for each collection and kind of read.
They count towards the collector's limit, but no budget reserves them (`TestRunningSearchesStayWithinTheMemoryLimit`). A bound needs a search to wait or be refused while it grows, which was not built.
