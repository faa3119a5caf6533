# What filtered searches still cost

## Problem

With [the planner](filter-planner.md), a filtered search in `marketplace` took 8.8 ms of CPU on the benchmark machine, against 1.8 for an unfiltered one. Three fifths of it tested candidates that the filter then rejected.
A range that depends on the vector took 50 to 170 ms over 10 million rows. The target is three times an unfiltered search.

Most figures below are from one query node with 8 million rows of 256 dimensions in 19,000 lists, on four cores of a shared Zen 5 VM. A temporary driver loaded the rows once, so that each build had only to restart.
The rows had the shoots of `marketplace` with 0.4 times their spread, which gave its 170 entries a list, and a quarter of its keywords. Each cell is 160 to 600 searches.
**The builds did not alternate, and each ran once**: the machine's load average reached 400 before the planned comparison, and a restart then took five minutes. Repeated cells differed by up to 25%.

## Changes

| Change | Gain by itself |
|---|---|
| A group with over two terms keeps a set of their codes. It had counted for every term, and a search far from its category tested all members of such groups | A 1% category from 9.4 to 7.5 ms, and its tests from 2.0 to 0.5 ms |
| The locator skips a chunk's header, and listing separates groups from rows without a branch | From 170 to 100 ns a match. A 0.3% keyword from 5.7 to 4.6 ms |
| The planner compares times. It had counted a listed match as half a test, where it costs two, and a conjunction as its rarest operand | Two keywords on 0.1% from 9.0 to 5.9 ms. The p99 of a 1% date from 22 to 8-10 ms, because fewer searches start again |
| A range has codes for 240 quantiles of its attribute, once a search's tests pass four times too rarely | A correlated 1% from 23 to 11 ms. At 10% and 50% it takes 15 and 10 ms, against 170 and 50 over 10 million rows of 128 dimensions without groups |
| A batch of candidates follows the rate of matches, and tests prefetch their partitions | A 2% keyword from 4.3 to 3.0 ms; not measured apart |
| Tests prefetch their routes, and the router sorts by radix | Within the noise. The two had been 0.4 ms of a 1% date and 0.75 ms of a 1% category |
| A term on 0.2% of the rows is cached even if listing it is cheap, and many terms scan a memtable instead of following their chains | On 1 million text embeddings, preparing a category filter from 0.55 to 0.19 ms |
| The codes of a list take one load less, and one code is compared eight bytes at a time | A 1% category from 6.4 to 5.6 times an unfiltered search |
| An unsettled list selects only the entries of moved rows, not all of its own | Not timed. A test refines 11,216 entries without it, and under 2,500 with it |
| Four searches list terms at once | The first 800 category searches from four callers took 8.1 s of CPU instead of 11.9, and reached their lasting cost after about 200 instead of over 600. One run each, on the overloaded machine; not run under `marketplace` |

## Rejected

| Idea | Result |
|---|---|
| Codes for every selective range | On a date that is independent of the vector, a 1% range still took 4.0 ms against 3.8, because nearly every large group has a match. Filling the codes took 900 ns a row, and raised the p99 to 122 ms. They are now used for such a range only if most rows are in no group; that case was not timed |
| No sample until the scan is 16 times the candidates that it needs | 7% at a selectivity of 1%, which is within the noise |
| A lower stopping threshold for filters | A 1% category has a recall of 0.997 here, and 0.959 at 70% of the time. On text embeddings it has only 0.94-0.96 as it is |
| Testing before refining | Not built. A test costs more than a refinement, and refinement excludes two thirds of the candidates |
| Cached bitmaps of keywords | Not built. The keywords of 0.3% to 3% are about 1,100, so 128 MB would hold a quarter of their searches (calculated) |

## Results

These are multiples of the query node's CPU time for an unfiltered search, before and after. That search took 1.4 ms before, and 1.4 to 3.7 ms on the overloaded machine afterwards.

| Filter | 50% | 10% | 1% | 0.3% | 0.1% | 0.01% |
|---|---|---|---|---|---|---|
| Category | 1.5; 1.7 | 2.0; 1.7 | **7.0; 4.4** | | | |
| Date | 1.2; 1.3 | 1.4; 1.7 | **3.3**; 2.8 | **4.7; 3.2** | | |
| Keyword | | 1.4; 1.5 | **3.2**; 2.6 | **4.2; 3.2** | | 0.9; 1.1 |
| Two keywords | | | **3.2; 3.3** | | **6.6; 3.6** | |
| Category and keyword | | | **3.4**; 2.5 | | **6.7; 4.4** | |
| A range that depends on the vector | After: **7.2** | After: **8.4** | **17.5; 6.8** | | **6.4; 4.6** | |

The mix of `marketplace` went from 2.8 to 2.3. The bold cells miss the target. What remains is mostly the lists that the stopping rule asks for: 150 without a filter, 440 at an independent 1%, and 6,000 to 9,500 far from the matches.
Ordering a list costs about 0.35 µs, and selecting and scanning its entries 1 µs, nearly all in cache misses.

On the benchmark machine, over 12 million rows, a filtered search now takes 3.4-4.1 ms while the categories are cached, and the machine then holds 3,000 searches/s. With one search listing terms, it took 6-10 ms for about 5 s after each discard of the cache.
An extension discards it three times: at the switch, when the moved rows are removed, and at the settling. A sweep discards it after each 30% of the lists.
**Carrying the codes through a rewrite of a list, as the marks of moved rows are carried, is the next thing to build.** [entry-codes](entry-codes.md) does that.

On 1 million text embeddings without shoots, a search with a category of 50%, 10% or 1% takes 2.0 ms, against 0.94 without. The filter's own steps are about 0.55 ms of the difference, and the rest is further lists.

## Counts, scans and deletes

These are the query node's milliseconds for about 1,000 matches by a contributor, a keyword and a date range, at 256 dimensions, before the changes above.

| Call | 1 million rows | 8 million rows |
|---|---|---|
| Count | 0.46; 0.47; 0.66 | 0.77; 0.63; 0.94 |
| Scan | 7.3; 8.3; 8.8 | 8.8; 8.6; 9.9 |

The term files of 10 million rows with about 11 keywords and four scalar attributes took 420 MB, which is 2.7 bytes a posting. A column of dates alone cannot reach 3: 100,000 values need 17 bits in the ordinals, and about as many in the postings.
Deletes, the upkeep and an uncached full pass were not measured again, and no search ran over 30 million rows. The earlier figures are in [term-index](term-index.md) and [filter-planner](filter-planner.md).
