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

Up to four batches are in flight at a kill. The retry table knows their outcome, but only for minutes, and no call returns it. The import compares their rows with the stored ones instead, for each batch and shard, which commit together.

| Stored as sent | Decision |
|---|---|
| All rows | They committed, and are skipped |
| None | They are written, with a notice. This is wrong if they committed and **every** one was deleted or updated since. The alternative, an error after almost every kill, would teach users to pass the flag always |
| Some | An error, until `--unacknowledged-rows` decides. Taking one equal row as proof would lose rows when a collection is reloaded with mostly unchanged data |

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

**Tests.** `TestRepeatedImportKeepsLaterDeletesAndUpdates` and the others in `bulk/checkpoint_test.go`. They replace the tests that required a deleted key to be written again.
