# How a read uses the term index

## Problem

With signatures, a search for a rare keyword took 7-9 s of CPU over 10 million rows, and a count 6-8 s ([marketplace-baselines](marketplace-baselines.md)).
The [term index](term-index.md) knows the matches, but a search must still combine them with the vector lists. The target was three times the CPU of an unfiltered search, at any selectivity.

All times are the query node's CPU time from `veclog bench marketplace --filter-costs`, on four or eight cores of a heavily loaded Zen 5 VM. The same binary varied by up to 1.5 times between runs,
and most cells ran once, so only differences above that are evidence. No run had more than 5 million rows.

[filter-costs](filter-costs.md) has the later changes to these thresholds and codes, and the current results.

## The roofline

A scattered load costs 25-45 ns here even when 128 are independent, and about 250 ns when it is dependent. Every method is a number of such loads:

| Step | Measured |
|---|---|
| Score a match directly | 0.6 µs at 128 dimensions, and 1.1 µs at 768 |
| List a match and locate its entry | About 70 ns, of which the locator takes 45 |
| Test a row in the term files | About 25 ns, or 75 with its share of refining its entry |

Listing costs `m` for `m` matches, and testing `200 N / m` for `N` rows. They cross at `m = sqrt(200 N)`, which is 0.7% of 4 million rows. That is the worst case of an uncorrelated filter, and it grows with `sqrt(N)`.

## The methods

| Matches | Method |
|---|---|
| Up to 128 + 2 `top_k`, plus 1,024 if the vectors are in memory | Score them. At 400 matches the lists took 1.3-3.1 ms against 0.6-1.1, and at 4,000 they took 1.6-3.4 against 2.9-6.4 |
| Up to `sqrt(200 N)`, and at least 16,384 | List them, and scan only their entries. At 1% of 4 million rows that took 2.8-4.4 ms, against 2.3-3.9 for tests |
| One of a few values of an attribute | Scan the cached entries of those terms |
| More | Test the rows that the search meets |

An estimate assumes that the operands are independent of each other and of the query. A search that has tested or scanned as much as listing would have cost therefore starts again with the listed matches.
The first version counted only tests. A query of a topic without an extension then took 245-290 ms with a 1% filter, against 142 unfiltered. Counting scanned entries too gave about 66 ms, against 250 unfiltered, for another and more remote topic.

An exact search scores up to 1 in 32 rows directly, and otherwise masks its scan. The mask reads positions from mapped files, so each panel of 32 positions got a checksum.

## Postings by position or by list

A category depends on the vector. A query far from it meets many other rows first, and it has too many matches to list. These are milliseconds over 4 million rows of 128 dimensions.
The first three rows used the previous stopping rule, under which an unfiltered search took 1.3-1.7 ms. Under the present one it takes 0.8-1.3.

| Design | 1% | 10% | 50% |
|---|---|---|---|
| By position: list the matches, or test rows above 1% | 8.3 | 5.3 | 2.3 |
| By position: test rows first, and list them later | 18.8 | 5.3 | 2.3 |
| By list: a cached bitmap of the lists of each term (c04cbb6e, removed in 4174e58c) | 11.3 | 4.1-5.0 | 2.0-2.3 |
| By position, with the present rule | 5.2 | 3.0 | 1.4 |
| By list: also one code byte for each entry | 6.3-7.2 | 2.0-2.1 | 1.2 |
| **By list: two code bytes** | 4.2-5.1 | 1.8-2.2 | 1.5 |

The bitmap alone was the wrong guess: a list mixes many categories, and a union of ten is in nearly all lists. With one byte, the groups that straddle two categories counted for every term, and a 1% search scanned 112,000 entries instead of 62,000.
Two bytes scan 83,000. Their gain at 1% is small at this size, but listing grows with the collection and the codes do not.

[entry-codes](entry-codes.md) has replaced what follows. The codes are a cache that searches fill from the term index, so the write path does not know them. A rewritten list is scanned whole until the cache is rebuilt.
They serve only attributes with one value: a row's 40 keywords would overflow them, as they did the signatures.

**Keeping them current failed at first.** Each term had its own watermark, and each search listed the rows beyond the oldest one. Without writes that was free. Under ingest and saturation the updates fell behind, which made every search slower,
until the catch-up took 26% of the searches' CPU. Now one search at a time reads the newest rows once for all terms. That takes 3% at 12,000 rows/s, without saturation.

## Smaller changes

| Change | Gain by itself |
|---|---|
| The locator overlaps the loads of 128 rows across shards | 7.8-8.8 ms became 5.9-7.0 at 1% |
| The locator lies in huge pages | Not measurable beside the noise |
| If the index decides the filter, the expression is evaluated only on the hits | 0-25% |
| One listing builds both the selection and the mask | The second took 26% of a conjunction at 0.1% |
| Rows can be located while the lists are unsettled | Before, a 1% category search tested 100,000-400,000 of 900,000 rows after each extension. The category's p99 in a small `marketplace` fell from 315 and 431 ms to 123 |
| A larger cache of compiled filters | Not built. Compiling two keywords or a date range takes 12 µs |
| Testing single rows before their refinement | Not built. All refinement is 9% of the searches' CPU at 4.8 million rows |

## Results

These are multiples of an unfiltered search, which took about 1.1 ms in both. The first collection has 4 million rows of 128 dimensions, and every cell of it had a recall of at least 0.977 over 64 queries. The second has 4.5 million of 768.

| Filter | 50% | 10% | 1% | 0.1% | 0.01% |
|---|---|---|---|---|---|
| Keyword | 1.0 | 1.3; 1.4 | 2.6; **3.7** | 1.3; 2.3 | 0.5; 0.9 |
| Two keywords | | 1.1 | 2.6; **3.3** | **4.4; 3.7** | 1.5; 1.5 |
| Date | 0.9; 1.4 | 1.3; 1.5 | 2.8; **4.5** | 1.4 | 0.5 |
| Contributor | | 0.9 | 1.2 | 1.7 | 0.6 |
| Category | 1.9; 1.6 | 1.9; 1.7 | **4.7; 5.0** | | |
| Category and keyword | | | **3.1** | **4.4** | 0.9 |
| A range that depends on the vector | **13** | **45** | **12** | **4.4** | |

The bold cells miss the target. A filter that excludes the query's surroundings leaves matches that are all about equally far, so the search scans a third of the lists however cheaply it selects.
A range has no cached codes either. Codes for quantiles of an attribute would remove its tests and its listing, which are about 40% of its time, but not that scan.

Over 1 million rows of 768 dimensions, an unfiltered search took 0.66 ms, and the lowest recall was 0.98. Filters of 10% and 50% took 1.2-1.8 times that, those of 1% 2.5-3.5 times, and those of 0.1% 2.1-3.8 times.
The range that depends on the vector took 4.5 times at 1%, and 23 times at 10%.

These are all nodes' milliseconds for about 1,000 matches by a contributor, a keyword and a date range, at 32 dimensions. Other nodes were still using a core at the larger size.

| Call | 400,000 rows | 4 million rows |
|---|---|---|
| Count | 0.38; 0.45; 0.53 | 0.73; 0.84; 1.12 |
| Scan | 11.5; 11.9; 12.4 | 17.0; 19.7; 19.8 |
| Delete | 47; 53; 70 | 60; 72; 90 |

Another run over 4 million rows gave 0.45-0.60 for a count, and 10.6-11.8 for a scan. A count trusts an exact selector and reads no attributes.

## Full passes

A search evaluates an unserved filter on the rows that it meets, which is cheap for a broad one. After rejecting 2% of the rows, or 4,096 while the terms are being built, it waits for its collection's turn or for the build, whichever comes first.
The pass asks the kernel which pages of keys and attributes are missing, requests those, and evicts them again. These figures are for 400,000 rows with 40 keywords:

| | CPU for a row | Time for a row | Left in the page cache |
|---|---|---|---|
| Cached | 0.12 µs | 0.12 µs | |
| Uncached, by page faults | 4.6-6.7 µs | 20-37 µs | 185 MiB or more |
| Uncached, with prefetching | 1.0-1.2 µs | 2.2-3.8 µs | 7-8 MiB |

The target of 0.3 µs uncached is missed: about half of the CPU time is the kernel's reading and eviction. Eight callers that repeated cached passes on four cores did not raise the p99 of selective searches (0.37-0.74 ms alone, 0.33-0.65 beside them).

## Two omissions that a stricter test found

The concurrency test of the lists asked for at most 100 of its 111 matches. Once it asked for all, it failed rarely. The search for the cause found two races, and each now has a deterministic test:

- The settling could rewrite a replaced list before its last reader had freed it, and so point the locator at that list.
- A search marked the ID of a stale second entry as resolved. If a row then formed a group with that free ID, the search skipped it. This needed no filter.
