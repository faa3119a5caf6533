# Facets and ordered scans

## Problem

A search page could not count licences for its sidebar, or list a contributor's newest photos, without downloading every match.
The targets were three facets of 100,000 matches in 10 ms of CPU time, and a page of a filter with 1,000 matches that costs at most twice as much when the collection grows tenfold.

All times are from `go test ./test -run - -bench SearchPage`: 1 million rows with 40 keywords, on four query nodes of which a call reads two. They are the CPU time of all query nodes
for one call, including about 1 ms of fixed and idle cost. The cluster had 3 vCPUs of a shared EPYC machine with a load average of 25 to 85. Each figure is from one run, and unchanged code varied by up to a factor of two.

## Facets

| Query node CPU, ms | First version | Liveness by position, own hash table | Thresholds | Higher thresholds, gapless batches |
|---|---|---|---|---|
| A count of 100,000 matches | 9.9 | 3.0 | 5.5 | 4.3 |
| Three facets of 4 to 200 values among them | 14.7 | 9.0 | 9.7 | **7.7** |
| One of the three is a contributor, of 200,000 | 46 | 34 | 13.4 | 13.3 |
| Their keywords | 1,270 | 493 | 132 | 72 |
| The keywords of all rows | | | 72 | 54 |
| The keywords of 1,000 matches | 14.7 | 10.4 | 11.2 | 10.4 |
| A facet with a unique value on each of 100,000 matches | 228 | 165 | 210 | 138 |

The gateway adds about 2 ms, and 40 ms for the unique values. **The target is met for attributes with few values, missed by half with a contributor, and missed sevenfold for keywords.**
With 3 million rows, three facets took 12.4 ms before the last change.

- **A scalar costs one ordinal.** The first version located the stored row of each match to test that it is live, which was most of the cost of a count. The test now needs only the position.
- **Finding the term of each ordinal** then dominated for contributors. Each file now reports only the values above its share of a threshold, and those are counted exactly in all files.
  The threshold falls until the last needed value exceeds it by ten standard deviations of a node's count, or threefold. A flat distribution has no such threshold, and is read whole.
- **A list is counted from postings** if at least one row in 64 matches. The same threshold skips every element with fewer postings. Fewer matches are read from their rows.
  The index has the names of an object like the elements of a list, so an object now has a term of its own, and a file with that term is not used.
- **The gateway proves the result** from each node's bound on its omitted values. If it cannot, all nodes count again and return up to 16 MiB of values. Beyond that the count is invalid.

| Alternative, not built | Why not |
|---|---|
| A fixed number of values from each node | The counts would be approximate |
| A second round that asks only for the undecided values | Its views could differ from those of the first round, so the counts might describe no state of a shard |
| A forward index of each row's elements | It would about double the size of a keyword column, and still read 4 million ordinals for 100,000 matches |

### A second pass

These are CPU milliseconds of one query node in a test process, for 100,000 matches of 500,000 sealed rows. Each is the range of four alternating passes.

| Count | Before | After |
|---|---|---|
| Without facets | 2.5-3.2 | 1.6-2.9 |
| Three facets | 5.3-6.3 | 4.0-6.1 |
| One of them is a contributor | 7.5-10.6 | 6.1-8.8 |
| Keywords | 13.7-17.7 | 10.4-13.8 |
| Keywords, in one of the node's two shards | 15.1-20.7 | 9.0-11.3 |

- **A node's files also hold the shards that a read omits.** A file of 188,000 rows with 3,000 matches got a threshold below that of its cached frequent terms, so each count read its dictionary.
  That was 42% of a keyword facet in the cluster. Half of a source's threshold now follows its cost. A count also skips the partitions without matches, and stops once it cannot reach the threshold.
- Caching the leaf of the superseded positions, and decoding bitmaps eight rows at a time, changed nothing measurable at first. The largest cost was a copy of the liveness tester for each row,
  which Go makes of a variable that a `for` statement declares. The gains of these three were not separated.

In the cluster, at load averages of 100 to 350, single runs that did not alternate gave 17 and 14 ms for three facets before and after, 23 and 23 with a contributor, and 105 and 81 for keywords.
**Those still miss the target.** A keyword facet no longer reads a dictionary, but intersects the postings of every element that has more of them than the threshold.

## Ordered scans

A query node estimates from the dictionaries which range of values holds a page, and reads the matches of that range. A range that was too short is followed by one four times as long.
More than 2,048 rows with one value are divided in the same way by ranges of their keys. The estimates affect only the cost, because each range is an ordinary lookup.

| Query node CPU for 20 rows, ms | 300,000 rows | 3 million rows |
|---|---|---|
| The newest of 1,000 matches | 2.4 | 3.0 |
| The newest of 100,000 matches | 2.6 | 3.3 |
| The newest of all rows | 2.1 | 2.0 |
| By an attribute with four values | 3.2 | 2.8 |

These runs had 3 keywords a row (`-page-rows`, `-page-keywords`). The target is met with a factor of 1.3.

Filters compare a time with other text as text, and two times as instants. That is not transitive, so no order can agree with both. Times therefore follow all other text.
A cursor holds a value and a key instead of a snapshot, so it never expires, but a row whose value changes can cross it.

## Wrong guess

Reading a stored row was assumed to cost 0.3 µs, so up to 2,048 matches were read without the index. It costs 2 to 4 µs, because a checksum covers eight rows.
At a limit of 128, three facets of 1,000 matches fell from 4.2 to 2.2 ms, and their newest 20 from 5.5 to 3.4 ms. Each row has since got [its own checksums](cache-scrub.md#a-checksum-for-each-row), and the limit was not measured again.
