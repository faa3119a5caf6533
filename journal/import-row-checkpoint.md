# A repeated import skips rows by checksum

**Problem.** An import stopped at an invalid row. A takedown then deleted one of its keys, and an update changed another. The repeated import succeeded and undid both.
An independent test (model-run) found it. The checkpoint held a row count and file fingerprints, and four earlier fixes had each added a reason to write rows again: a changed file, a deleted key, a refilled collection and a second interruption.
They all assumed that a second write of a row is harmless. It is not, once other writers exist.

## Options

| Option | Assessment |
|---|---|
| Trust the row count, and remove the lookup of keys | Fixes the reported case only. Correcting the invalid line changes the file's fingerprint, so the usual repair would still write that whole file again |
| One digest of the written prefix, and an error if the input differs | Small and safe. But a job that writes new rows to the same path every night would be refused, and its only remedy would be to write every row again. Not built |
| A row checkpoint for each collection | Also recognizes a renamed file. But every import would load the rows of all earlier ones, and importing an export after an accidental delete would write nothing. Not built |
| **A row checkpoint for each collection and input** | Needs no rule about files: a row is written if it differs from the last one sent for its key |

A single pass over the input does not suffice. If it has the rows `a=1` and `a=2`, and both were written, `a=1` differs from the last row sent, and only the later row shows that it needs no write.
A repeat therefore compares the whole input first. If that pass meets an unreadable row, the import also holds back changed rows, because the unread part may replace them.

## Batches without an acknowledgement

Up to four batches are in flight at a kill. The retry table knows their outcome, but only for minutes, and no call returns it.

The first design compared their rows with the stored ones, for each batch and shard, and wrote them if none was stored as sent. It assumed that a takedown rarely covers all of those rows.
That was wrong. With 256 shards, a row is alone in its shard in 0.5% of the cases at 768 dimensions, 7% at 1,536 and 26% at 3,072 (calculated), and a contributor's photos are adjacent in a file.

| Option | Assessment |
|---|---|
| Stop whenever such a row is not stored as sent | Safe, but an error after almost every kill would teach users to pass the flag always |
| Write the rows if their shard's head is unchanged | Safe, but the other batches in flight move every head |
| Count a batch whose rows are all stored as committed, and subtract its positions | Unsafe: in a reload of mostly unchanged data, equal rows prove nothing |
| Look up each batch's keys before sending it | Would settle that, but costs a read for each write. Not built |
| **Compare two counts, one before the import and one at the repeat** | Chosen |

Each written row takes one position, so the sum of the heads minus the row count grows only when a row is replaced or deleted. If it is unchanged, no takedown has happened,
whichever batches have committed and whatever new keys other clients have added. Where it has grown, a shard's head still decides if only acknowledged batches have moved it. Every other row stops the repeat until `--unacknowledged-rows` decides.
An import also records the refused and durable rows of a failed batch, and waits for its calls after SIGINT, SIGTERM or another batch's failure.

A model-run script interrupted imports into 256 shards, at 768 and 3,072 dimensions. It then deleted 1, 100 or two batches' worth of the last stored keys, and repeated the import:

| Signal | Takedown | Runs | Before: undid it | Before: stopped | After: undid it | After: stopped |
|---|---|---|---|---|---|---|
| SIGKILL | No | 6 | | 0 | | 0 |
| SIGKILL | Yes | 18 | 1 | 5 | 0 | 16 |
| SIGTERM | No | 6 | | 0 | | 0 |
| SIGTERM | Yes | 18 | 3 | 2 | 0 | 0 |

The four failures brought back 1, 1, 614 and 1,131 rows. The files were small, so 14 of the 24 imports that got SIGTERM now completed while they waited.
The price is that a kill usually needs the flag if the import replaces rows, or if other clients delete or update any meanwhile.

## Three more ways to lose the checkpoint

The same test found that each of these wrote rows again, and exited with 0.

| Case | Now |
|---|---|
| Files that had been imported one by one were passed together, and only the first one's checkpoint was read | The checkpoints are merged |
| Two imports of one path overlapped, and the second did not see what the first wrote after its start | The second is refused |
| The cache directory was not writable, which was only a notice | An error, unless `--skip-rows` says what to write |

A pipe, another path to the same file and a lost cache directory still have no checkpoint.

## The second fence

Local lock files told an import at once that its predecessor was dead. The [record in the cluster](bugs/import-late-batch-new-cache.md) finds the same imports, and every serving cluster now keeps records, so the files are deleted.
The three tests that release a late batch pass without them. An import after a kill now always waits 10 s.

## Cost

400,000 rows of 128 dimensions from a `.npy` file with a keys file, on a shared machine, alternating:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| First import with the command of 362a797c, rows/s | 564,000 | 593,000 | 468,000 |
| First import with this checkpoint, rows/s | 603,000 | 562,000 | 472,000 |
| A repeat that skips every row | 1.1 s | 1.1 s | 1.2 s |

The checkpoint took 21.3 bytes for each row, and is never removed. A repeat holds 32 bytes of memory for each recorded row (calculated), so one input of a billion rows needs 32 GB; import such a dataset in parts.

**Tests.** `TestRepeatedImportKeepsLaterDeletesAndUpdates` and the others in `bulk/checkpoint_test.go` and `bulk/unacknowledged_rows_test.go`. They replace the tests that required a deleted key to be written again.
