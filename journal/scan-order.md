# The order of a scan

## Problem

A scan must return each key that lives throughout it once, across rewrites, compactions and failovers, in bounded memory and in linear
time. A shard holds 7.8 million rows at the target.

## Options

Only the last was built.

| Order | Fault |
|---|---|
| Log position | A rewrite moves a returned key ahead of the cursor, and nothing tells that it was returned |
| Position within a retained view | It pins memory and files, and ends with its node |
| Key, by selecting the smallest after the cursor | Every page reads the shard: 7,800 pages of 7.8 million rows |
| Key, with a sorted index | A second structure for every key, maintained by every insert |
| Key hash | None of these: the key index is a linear-probing table whose slots already ascend by hash |

The hash first had a random seed for each replica, and then the collection ID, which every writer knows. With it a writer can compute keys
that share one probe sequence, and make each insert of that shard linear. Mirrors must agree on the order, so the seed cannot be local.

| Option | Outcome |
|---|---|
| A secret seed for XXH64 | Rejected on analysis, not by a run: a difference in one 32-byte stripe can be canceled in the next, whatever the seed |
| Limit probe sequences, and move the rest to a second table | Every range of a scan would have to merge two tables |
| SipHash-2-4, keyed by a secret in the schema and the collection ID | Chosen |

For keys of 12, 36 and 512 bytes, SipHash takes 17, 24 and 210 ns, and XXH64 20, 20 and 49 ns (medians of three runs, load average 44 on 32 cores).

A collection that was created below feature version 3 keeps XXH64, because its cursors do not expire. A restore or undrop gives it a secret.
A caller who may also scan still learns the order of stored keys, and can find neighbors by inserting many keys and deleting the others. Any order
that follows the table has that property. The ID in the key keeps a scan of one collection from filling another's table in slot order.

## Filters

Hash order visits rows at random, at about 2 µs each, which wastes a selective filter. A page therefore first counts the candidates that the
attribute indexes leave. With m of them it evaluates all and keeps the lowest orders, which takes m * m / limit evaluations for the whole
scan. It does that up to m = 2 * sqrt(limit * rows), where the total is 4 evaluations a row, and otherwise follows the key index.
The count stops at that bound, but reads a bit for every row before it. A page of a filter whose matches are all at the end of a shard repeats that pass.

Pages follow the shards in order. A gateway reads a window of shards that grows fourfold while they complete, so 100 rows in 256 shards take five rounds.

## Measurements

Single runs on a shared machine with a load average of 20 to 45. `BenchmarkTakedown` has 1.2 million rows of 8 dimensions.

| Through the Go client | 1 shard | 256 shards |
|---|---|---|
| Count of 1 million matches | 47 to 62 ms | 43 to 126 ms |
| Scan of 100 matches | 26 to 33 ms | 5 to 8 ms |
| Scan of 1 million, in pages of 1,000, at first | 8.2 s | 4.7 s |
| The same, reading only the rows that a page takes, with prefetching | 6.5 s | 5.9 s |
| Delete of 1 million, at first | 11.2 s | 0.9 s |
| The same with that change, without verifying unread vectors, and deleting while scanning | 2.8 s | 0.7 s |

The scan's change is within the noise.

| 300,000 rows of 64 dimensions with 4 attributes | At first | After |
|---|---|---|
| HTTP, with Python's JSON parser | 2.0 s | 1.8 s |
| Python client | 5.8 s | 2.3 s |
| Python client, with vectors | 7.4 s | 3.6 s |
| `veclog scan` | 7.5 s | 4.8 s |

Python spent most of its time reading a protobuf Struct field by field, and now asks for the attributes as one JSON array. The command wrote
each table cell separately. A count, a selective scan and a one-row update took 2 to 13 ms through HTTP and Python alike, and about 50 ms more as a command.
