# Training and index files on flush nodes

## Problem

A query node that restarts must rebuild its inverted lists. Encoding a row of 768 dimensions costs 14.7 µs with 19,000 lists,
so 10 million rows cost 150 core-seconds on every start, and 2 billion more than 8 core-hours. Someone must also train codebooks, at any
size of collection and beside full ingest. None of this may delay a seal, and all of it must survive a kill at any point.

All timings are from a 32-core machine that other jobs kept at a load average of 30 to 70. CPU times are the more reliable.

## Where the files are recorded

| Option | Assessment |
|---|---|
| In the manifest, as first designed | A seal's commit would wait for its file, or need a second commit. A retraining would rewrite every manifest, and restore, recovery and the simulation would all have to know about them. Not built |
| In the shard's prefix, in no manifest | Each listing of adoption and garbage collection doubles or triples. Removing a codebook takes a listing per shard. Not built |
| **Under `index/CODEBOOK/SHARD/`, in no manifest** | The name follows from the segment and the codebook, and the header binds the segment's checksum. A codebook goes with one `DeleteAll`. Code that reads segments never sees them |

The content of a file follows from its name, so writers need no fence, and a wrong deletion costs only time. That is why the indexer is outside the
shard's state machine: it observes committed manifests, and compares them with a listing.

The price is that a reader cannot know whether a file exists without asking, and that progress must be measured by listing. The trainer lists only the
shards that are not yet covered, at a tenth of the backfill's age.

## The stages are the only state

A request, a published next codebook and a promoted one are fields of one etcd key. Each change names the stage that it was decided in (index ID, both codebook
IDs, whether there is a request), so a deposed trainer changes nothing. A new owner of shard 0 repeats the training, or continues the wait.

Garbage collection cannot tell an abandoned codebook from one that is about to be published. It lists first, reads the index linearizably, and spares
codebook objects while a build is in progress. It does not spare files, because they exist only for published codebooks and hold rows that may have to be erased.

A fixed deadline for the backfill would be wrong by orders of magnitude for either 100,000 or 2 billion rows. It ends at 98% or when it stalls.

## Requests to the store

A seal's file is encoded from the write buffer, which is kept after the upload within a budget. A compaction output takes its positions from the
compaction's key cache and its entries from the inputs' files. So the steady state reads no segment, which a test enforces, but it adds one PUT for each segment
and one GET for each compaction input. Keeping recent files in memory would save those GETs for about 2 MB a shard; that was not built.

## Measurements

Request to promotion on a local cluster with 256 shards, two flush nodes and 768 dimensions, three runs each:

| Rows | Change | Sample and training | CPU | Backfill | CPU |
|---|---|---|---|---|---|
| 100,000 | One lock acquisition per sample row | 3.1 to 4.0 s | 9.3 to 11.3 s | 0.26 to 0.42 s | 2.3 to 2.4 s |
| 300,000 | The same | 2.9 to 4.5 s | 10.4 to 15.1 s | 0.41 to 0.53 s | 6.2 to 6.5 s |
| 100,000 | **One per 128 rows** | 1.3 to 1.8 s | 6.2 to 9.0 s | 0.24 to 0.37 s | 2.7 s |

Adding a row to the sample takes 3.8 µs, but 16 readers that were bound to their threads spent about 25 µs a row handing the mutex over.

The sizes for 10 million rows (18,973 lists, 607,136 sample rows, 1.0 GiB) were run without a cluster: 2.3 s to add the rows, and 7.4 s (72 CPU-seconds) to
train on 16 workers. With the backfill's 21 µs a row, the whole build is about 290 CPU-seconds. It was not run end to end.

## Priority

`SCHED_IDLE` or niceness 19 would protect other processes best. But a Go garbage collection waits for every running goroutine, so a starved worker would stall
sealing and the node's lease. And a large collection without its index saturates the machine with exact searches, just when the index is needed. Neither was tried.
Workers take half of the cores at niceness +5.

Acknowledgement p99 of one writer, in alternating windows with 250,000 rows. A build window is three builds in a row:

| Low priority for | Load average | Without a build | With builds |
|---|---|---|---|
| Sample and files | 29 to 52 | 7.7, 10.5, 10.8 ms | 16, 20, 28 ms |
| **Also k-means** | 49 to 65 | 10.9, 8.7, 10.7 ms | 19, 20, 27 ms |

So a build does not leave the tail alone on a machine that is already saturated, and the gain from the second row is not established. The later windows, which
had more and smaller segments, were slower in both runs. That suggests the syncs of thousands of small files on the disk that the logs share; it was not isolated.

## Mistakes

- A job first took its worker permit before it created the object. With one shard's uploads hanging, two such jobs held both permits, and
  a test that takes 1 s took 36 s. The permit now covers only the rows.
- `io.ReadFull` reports a truncated file and a broken connection alike, which would have made a reader delete intact files. The reader has its own loop.

## Write buffers that overflowed

In a bulk load on separate machines, flush nodes downloaded every row again for its index file, and each sealed 42,000 rows/s instead of 60,000. The code shows two causes; their shares of that run were not measured.

- A retained write buffer waited for an upload permit, a worker and idle cores, behind the jobs that download segments, and was kept until its file was uploaded. So one overflow of the budget caused the next.
  Seals now have their own permits and one guaranteed core. Their files are encoded in memory, and the buffer is released before the upload.
- Each retraining reads all rows, and a collection is retrained whenever it has doubled. A load from empty therefore still downloads each row once or twice (calculated). This is unchanged.

One flush node with `--memory-limit 512MiB` was offered 9,000 rows/s of 768 dimensions for 19 s, with 48 shards, 3 s seals, 300 ms added to each PUT and 100 ms to each GET. The runs alternated on four cores of an overloaded machine, which also limited the sealed rows.

| | Before | After |
|---|---|---|
| Sealed rows | 34,000; 98,000; 162,000 | 127,000; 162,000; 163,000 |
| Of those, encoded from their write buffer | 91%; 53%; 48% | 98%; 97%; 97% |
