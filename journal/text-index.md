# The text index and BM25

## Problem

A marketplace could not rank "red bicycle" without a second engine. Keyword search had to find a row at the position where its vector is findable, work on a busy collection,
rank rightly when a few rows are spread over many nodes, and reach half of tantivy's searches/s with 95% of its hits.

All times are from a shared 32-vCPU EPYC machine with a load average of 25 to 60. Passes of one build differed by up to a factor of two, so ratios of alternating passes are more reliable than times.

## Design

The words of a text index are one more column of the [term index](term-index.md). They thus share its memtables, merges, builds, restarts and erasure, and a count or a facet treats a text as one more selector.
Only the alternatives with figures were built.

| Decision | Alternative | Why |
|---|---|---|
| Row lists keep their encoding. Frequencies and one word for each block of 32 to 64 postings follow them | Blocks that interleave rows and frequencies | Selections, masks and facets read words without new code, and a frequent word stays a bitmap, which a probe reads in a few nanoseconds |
| The same | Each higher frequency as a term of its own | It needs no change of the format, but has no bounds for blocks. One frequent keyword, the commonest query, would read all its postings |
| A block stores its lowest cost under the file's mean length, and a query scales that bound to its own mean | The highest frequency and the shortest row | Those two usually belong to different rows, so their bound is loose |
| The rarest word first, in all files, and each row is scored under its first word | Block-max WAND or MaxScore in row order | The minimum score is near its final value before a frequent word is touched. The price is that a query with many rare words probes a list once for each earlier word |
| Exact row lengths | Lucene's and tantivy's byte | Scores are those of the formula. The overlap with tantivy on long rows is 97% instead of 100% |
| Every score adds its terms in one order, in float32 | Any order | A row has the same bits in a memtable, a file and an analysis of its attributes, so mirrors agree and ties are real |
| Up to 8,192 rows that the index lacks are analyzed by the search. With more, the node is unavailable | Always wait for the build | Memory pressure can leave small gaps all the time, and a search must not starve behind them |
| The catalog records that an index has become ready | Each gateway asks the nodes | A restarted gateway would refuse searches while one node rebuilds, although that should cost only time |
| A move and `/readyz` wait for the text index | Only the shard's load waits, for up to a minute | That was the first version. With a slower build, a drain finished, and every keyword search failed until the build ended. A longer wait in the load would delay vector searches too |
| `uax29`, `x/text` and `snowballstem` | Bleve's analyzers | The three do the whole job, and add no other module. `uax29` has a fast path for ASCII |

Only the combining marks of Latin, Greek, Cyrillic, Hebrew and Arabic are removed. Removing all nonspacing marks would merge different words of Japanese, Thai and Hindi.

## Statistics

With its own statistics, a node of a small collection finds a common word rare. The options were:

| Option | Round trips | Drawback |
|---|---|---|
| Read the sums before every search | 2 | The cost of every search doubles on many nodes |
| Nodes use their own weights, and the gateway rescores and checks a bound | Usually 1 | Hits need their frequencies, and fusion and `rank_by` would each need the same proof |
| **The gateway caches each word's sums** | 1, or 2 for a word that is not cached | Scores lag |

A cached word is used while the writes since are at most 1/32 of the rows, and for 0.1 ms a row, up to a minute. Positions count the writes, so the test needs no call. A gateway learns of the writes through
other gateways only from the search's own response, so it tests again afterwards, and repeats the search if needed. Below 32 rows, every search thus has exact statistics.

A node counts only live rows of the read shards for a word with up to 4,096 postings, and scales larger counts. Counting superseded rows, as Lucene does, would skew a small collection after a few overwrites.

Two wrong guesses came to light in an independent test. Scaling assumed that superseded rows resemble live ones: after an update had removed a word from all but 5 of 40,000 rows, it still counted
as the word of 20,000, and those 5 rows ranked below a word of 4,000. A sample of 1,024 postings now bounds the scaled count. The mean length is still scaled, because it changes a ranking far less.
Both estimates were later replaced: see [rare words](bugs/superseded-rows-skew-rare-words.md) and [the mean length](bugs/mean-length-of-superseded-rows.md).
The sums also omitted the rows that a node's index lacked during a rebuild, and a gateway kept such sums until the next write. The node now analyzes those rows, as a search does.

## Against tantivy

[`tools/text_peer`](../tools/text_peer/README.md) with tantivy 0.27, on sentences from Debian's dictionaries and manuals. Each cell has the overlap, and searches per CPU second as veclog / tantivy, the median of three alternating passes.

| Queries | 540,528 rows of one sentence | 54,053 rows of ten |
|---|---|---|
| 1 to 3 keywords | 100%; 9,432 / 12,906 = **0.73** | 97.8%; 15,406 / 20,744 = **0.74** |
| The same, with `and` | 100%; 13,446 / 53,612 = **0.25** | 98.0%; 14,831 / 56,869 = **0.26** |
| One of the 200 most frequent words | 100%; 5,562 / 8,684 = **0.64** | 97.0%; 7,247 / 13,592 = **0.53** |
| The first 4 words of a sentence | 100%; 3,208 / 483 = **6.6** | 97.1%; 5,324 / 1,748 = **3.0** |
| A whole sentence | 100%; 1,181 / 269 = **4.4** | 97.4%; 2,383 / 1,070 = **2.2** |

**`and` misses the target.** Of its 50 µs, the dictionaries take 10, the memtable's chains 5, the postings 18, and the liveness and verified keys of the hits 10. No single part is large enough to close the gap.
tantivy has one dictionary, and reads no keys. Other runs of `and` gave 0.21 to 0.33.

| Change | Gain, in the ratio to tantivy for 1 to 3 keywords |
|---|---|
| The first version, with the collector of vector searches | 0.44 and 0.50 in two runs |
| A heap of scores gives the bound, and only the remaining hits have their keys read and verified. A probe searches its partition without branches | 0.69 to 0.75. In the profile, collecting hits fell from 34% of a search to about 10%; the probe's share did not change |
| `and` intersects before it reads lengths, and skips a file that lacks a word | With `and`, from 0.29 to 0.25-0.33: nothing measurable |
| Removing the hits after the last of the best before each sort of ties | Nothing measurable, so it was not kept |

A later profile of `and` gave the dictionaries of the files 18%, the row lengths 13%, the probes 13%, the keys of the hits 9% and the memtable's chains 6%, mostly as cache misses.
Deferring ties left the ratio at 0.26. Fewer and larger files are the next thing to try.

## Ties

The lowest keys win a tie. If every row has the same length and no repeated word, as in `bench marketplace`, a search for one word therefore read the key of every match.

1. Candidates at the minimum score are kept without reading their rows, because a better row often excludes them.
2. Beyond about the square root of `top_k` times the rows, the ranking skips ties. Its ordinary bounds cannot, because they have a margin for rounding.
   The strict bound repeats the arithmetic of a score to find the longest row that could score higher, and converts that length to a block's stored cost.
3. The search then scores growing ranges of the term index's column of keys, until enough rows have tied. That reads about `top_k` over the share of the ties.

The first such search starts to index the keys. Until that ends, or if the ranges exceed eight rows for each posting, the search repeats and reads every tie.
**The cost thus stays linear if the tied rows all have high keys, and with `group_by`.**

These are CPU milliseconds of one query node in a test process, with 500,000 sealed rows of 40 keywords. Each is the range of four alternating passes.
The second column includes the [checksum for each key](cache-scrub.md#a-checksum-for-each-row).

| Search | Before | After |
|---|---|---|
| The most frequent word, 10 hits | 123-205 | 0.18-0.22 |
| The two most frequent words | 129-165 | 0.17-0.21 |
| The 30th word | 58-92 | 0.19-0.21 |
| The 700th word | 7.2-11.6 | 0.48-0.77 |
| The 3,000th word, whose ties are too few to skip | 1.8-2.7 | 0.38-0.65 |
| The most frequent word, 1,000 candidates | 208-300 | 3.2-4.5 |

The first limit on ties assumed that a row of a range costs as much as a tie, which left the 700th word at 2.7 to 3.4 ms. A tie is a scattered row, and costs several times more.

## Cost of a load

`veclog bench marketplace --text-index` indexes the 40 keywords of each row, and its probes search for a new row's three rarest. The runs had 300,000 preloaded rows of 64 dimensions, and the cluster and
the generator shared four cores. Each figure is the range of three runs, alternating with runs without the index. These keywords end in digits, so they skip the stemmer.

| Measurement | Without | With a text index |
|---|---|---|
| Upkeep of the term index, µs a row and replica, from profiles at 4,000 rows/s | 17-18 | 37-40 |
| Term files, bytes a row | 103 | 203; the words take 2.5 bytes a posting |
| Findable p99 with 16 shards and 3,000 rows/s | 28-31 ms, by vector | 42-51 ms, by keyword |
| The same with 256 shards and 4,000 rows/s, which saturated the cores | 97-130 ms | 184-329 ms |

A probe rarely has cached words, so it pays the second round trip. The full rate of 40,000 rows/s was not run.

On sentences of about ten words, applying a row took 3.2 µs, of which the analysis was 2.2, and flushes and merges 1.1 more. The first version analyzed under the column's mutex, which all shards share.
At that cost a row with 50 words would have held it for more than half of the time at 40,000 rows/s, so the shards now extract their terms first.
