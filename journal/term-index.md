# The term index: storage

## Problem

With 40 keywords a row, a search for a keyword on 20 of 800,000 rows took over 300 ms, linear in the collection. The [attribute indexes](attribute-index.md) had one
column for each stripe of rows, so a lookup visited every stripe. They lived in a cache that stopped building at its limit, and a restart lost them.

The targets were a lookup in tens of microseconds for 256 shards, 3 bytes a posting, 10 bytes of anonymous memory a row, and 15 µs a row of upkeep, at up to 167 million rows a node.

All times below are from a shared 32-vCPU EPYC machine with a load average of 40 to 70. Repeated runs differed by up to a factor of two, so sizes and ratios are more reliable than times.

## Design

Each **column** (the values, the times or the elements of one attribute) is its own small log-structured merge tree across the node's shards. [The format](../docs/formats/term-file.md) has the bytes.

| Decision | Alternative | Why |
|---|---|---|
| Files span shards, and have dense row numbers with a table of runs | A file for each segment; or keys of `shard << k \| position` | A lookup reads 9 to 18 dictionaries of a column, not thousands. Keys with positions cannot be bitmaps or array indexes once overwrites have thinned a shard's old positions |
| Columns are independent | One file for all attributes | A first filter, an eviction and a corrupt file each concern one column. A conjunction across columns pays a conversion of row numbers |
| A scalar column stores each row's term ordinal | Unions of postings, or range-encoded bitmaps | A range is two dictionary searches, its count a subtraction, and a test one load. Facets can count the ordinals of their matches, and an ordered scan can merge the dictionaries |
| Times have a column by instant, apart from the one by text | Two terms a row | Every row has one term, so ordinals work, and both limits of a range merge into one lookup |
| Every read verifies its bytes | Verification at open, and a scrub | A count trusts the index, and an evicted page can be read back changed |
| The state file names only sealed positions | Log terms or row checksums in each run | Sealed rows never change under one collection ID, and `recover` and restores create a new ID. A restart reads the last 10 to 40 s of rows again |
| A build starts at the first filter, and the index's metadata tells the other nodes | Indexing all or all declared attributes | A caption that nobody filters on would cost more than the keywords |

None of the alternatives was built. Tiers have a fan-in of 8 from 16,384 rows, and a file has at most 16 million.

## Against vellum and roaring

The comparison stored the same postings in one file of each kind: a vellum 1.2.1 dictionary whose values are offsets of serialized roaring 2.30.0 bitmaps, each with a CRC-32C, and with single rows inline.
The keywords follow a Zipf distribution over 200,000, about 40 a row. Each cell is `termfile` / libraries, in CPU time, the best of three.

| File | Bytes a posting | Write, ns a row | Read all, as a merge does, ns a row | Dictionary search, ns |
|---|---|---|---|---|
| Keywords, 16,384 rows | 2.73 / 4.50 | 367 / 1,533 | 302 / 929 | 994 / **282** |
| Keywords, 1 million rows | 1.78 / 2.26 | 226 / 545 | 120 / 326 | 2,283 / **856** |
| Keywords, 8.4 million rows | 1.74 / 2.18 | 171 / 635 | 92 / 220 | 2,437 / **890** |
| Unique 16-digit values, 1 million rows | 20.2 / **19.1** | 247 / 2,976 | 44 / 471 | 1,911 / **1,564** |

| With 8.4 million rows | `termfile` | Libraries |
|---|---|---|
| Find and open a keyword on 1% / 30% of the rows | 1.6 / 0.6 µs | 5.2 / 5.2 µs, and 14 / 54 µs with its checksum |
| Test a random row, 1% / 30% | 89 / 14 ns | 89 / 55 ns, unverified |
| List the rows, 1% / 30% | 1.3 / 1.6 ns a row | **0.7 / 0.3 ns**, unverified |
| Intersect 0.01% and 30% | 10 µs | 77 µs |
| Intersect 1% and 2% | 709 µs | 1,043 µs |
| Intersect 5% and 10% | 1,261 µs | **1,011 µs** |

vellum finds a term faster, and roaring lists rows faster. The own format was kept for three reasons:

- Neither library can verify only what it reads. A roaring bitmap needs a checksum of all its bytes, so a rare keyword with a frequent one costs the frequent one. A vellum search follows unchecked offsets across its whole file.
- Each row is written four or five times, and writing and reading are 2.4 to 12 times as fast.
- vellum maps a term to one integer. A range needs the ordinal and the cumulative count at each limit.

The price is about 1,300 lines in `termfile`.

## Results

`go test ./internal/querynode/termindex -run - -bench Photos -term-rows N -term-columns FILTER` applies one row a record to 256 shards. It has no replicas, so its merges drop no rows and skip that test.

| Rows | Columns | Upkeep, µs a row | Files | Bytes a posting | Heap, bytes a row | Lookup of one term or range |
|---|---|---|---|---|---|---|
| 3 million | Keywords, contributor, category, date | 11.4 and 15.1 | 60 | 2.25 | 7.6 | 15-40 µs |
| 5 million | The same | 11.9 | 44 | 2.19 | 4.6 | |
| 10 million | The same | 17.3, before the first change below | 35 | 2.06 | 1.1 | 10-50 µs |
| 30 million | Keywords | 9.5 | 18 | 1.72 | 0.6 | 16-23 µs |
| 167 million | Dates, 500,000 distinct | 1.7 | 28 | 7.8 | 0.02 | 150 µs |

The heap is that of the memtables. A merge also holds 16 bytes for each of its rows while it runs. A scalar column alone misses the 3 bytes, because it has ordinals beside its postings.

| At 30 million rows | List all matches | Test 16,384 random rows |
|---|---|---|
| A keyword on 0.002% | 29 µs | 77 µs |
| On 0.1% | 79 µs | 218 µs |
| On 1% | 806 µs | 1,289 µs |
| On 30% | 17 ms | 282 µs |
| 0.01% and 30% | 76 µs | 97 µs |
| 1% and 2% | 3.0 ms | 2.8 ms |

A first build takes 5.1 µs a row for keywords, 1.0 for dates and 0.3 for a category (`-bench Build`, 1 million rows). So 10 million rows take about 65 CPU-seconds on each node, during which selective filters wait or are refused.

**The mask misses its goal of 1-2 ns a test.** A bitmap in memory reaches 3 to 5 ns, but filling it costs the matches. A test in the files takes 17 to 28 ns, and 50 to 70 ns in the ordinals of 167 million rows, because it finds
the row's run and then misses the cache. A keyword on 0.3% to 3% of many rows is the worst case: it has no bitmap on disk, and is costly to list. Caching the bitmaps of recent terms is the next thing to try.

## Changes and wrong guesses

| Change | Gain |
|---|---|
| A memtable slot holds the term and its latest rows, and a row's slots are loaded together. A merge maps its rows in a separate loop | Upkeep from 17 to 12 µs a row, at 10 and 5 million rows. They were not measured apart |
| A test loads the words of 64 rows before it uses any | A test of a 50% range from 114 to 47 ns, at 10 and 5 million rows. The first figure includes first-touch page faults |
| A table instead of a binary search finds a position's run | The same test from 45 to 28 ns, and no gain for a 30% keyword |
| Two deltas are decoded with each load, and the views' limits are applied for each run | Listing a 1% keyword of 3 million rows from 194 to 118 µs |
| Bitmaps are intersected by words | 5% and 10% from 4.2 to 1.3 ms. The comparison with roaring showed it |

- **Erasure at a fixed rate was too costly and too late.** Rewriting each file with dead rows after 200 µs for each of its rows took 8% of a query node's CPU time in `bench marketplace`, and ignored a short `--purge-delay` without a vector index.
  Flush nodes now register that delay. A file is rewritten after half of it, or once 32 sampled rows are mostly dead.
- **One merge task for each column** would let a hundred flushed files accumulate during a merge of 8 million rows. Small and large files have separate tasks.
- A build that reserved the previous table's size and counted that reserve as content looped forever under a low memory limit. The model test found it.
