# A delete without a vector

## Problem

A tombstone had a vector of zeros, in segments and in growing chunks, so that a row's index was also that of its vector. 200,000 deletes at 4,096
dimensions (2 MB of requests) uploaded 3.3 GB. The write buffer holds records, where a delete is its key, so its size did not bound the seal's.

## Segments

These options were weighed, not built:

| Option | Drawback |
|---|---|
| A null in the fixed-size list | Arrow keeps the slot of a null |
| Compress the vector buffer | Query nodes map it. A reader would still expand the zeros |
| Tombstones after the inserts of a batch, or in a side column | A program that replays a file in order gets a wrong answer without an error |
| Version 1 until tombstones waste some share | The column's type would depend on the data, and fail a reader only after a bulk delete |
| **A variable-size list, empty for a tombstone** | 4 more bytes per row (1.2% at 64 dimensions), and a reader that requires the fixed-size type needs a cast |

The same deletes now upload 5.3 MB, and the query node's peak memory is 60 MiB. A buffer also sums the size that its rows will have in the segment.
That matters below feature version 2, and for short keys: a delete takes its key and 5 bytes in a record, but 20 in a segment.

## Query nodes

Scans need contiguous vectors, so in the replica a *row* is now a write that has a vector, and only the step between position and row knows of deletes.
A sealed batch keeps 4 bytes of heap per tombstone for it. A chunk stores a delete as its key and length among the other keys, and each slot gains a 4-byte position offset.
Dropping deletes from chunks would have been simpler, but then no seal with a delete could be re-encoded, and at 1% deletes that is every seal.

The first version read a slot to find the end of each open chunk. `BenchmarkListSourcesOf256Shards`, three alternating runs on a shared machine, rose from 35-44 to 54-62 us,
all cache misses. With a count of deletes per chunk, which makes the lookup arithmetic if there are none and confines the search otherwise, it is 39-45 us beside 35-42.

The first row after the checkpoint now depends on stored positions, which in a spill file can be damaged. A wrong one would have repeated intact rows, so a handoff verifies the two rows at the boundary.
