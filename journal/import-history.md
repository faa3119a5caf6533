# A repeated import writes each row once, or stops

**Problem.** An independent model-run test showed fourteen ways in which the [row checkpoint](import-row-checkpoint.md) guessed wrongly and exited with 0. They had three causes.
It kept only the last row of each key. It was found by a collection ID and a path in a local directory, so that its absence looked like a first import. And an insert resent rows as a new write.

**Rule.** Exit status 0 means that each row was written or declined, now or in a provably equal earlier run. No row is written twice without a flag. Otherwise the command stops before writing.

## What the cluster knows

| Option | Assessment |
|---|---|
| A lineage ID in the schema, and records in etcd under that ID | Survives an undrop. But another cluster lacks the records, so after `restore --from` or a move every new input would need a flag. Not built |
| The IDs of the cache directories that have imported | Tiny, but a job that imports a new file from a new container would always be refused. Not built |
| The row hashes themselves | 16 bytes for each row would need a new kind of object, with its own copying and erasure. Not built |
| A Bloom filter of inputs | Never forgets, but cannot tell a current checkpoint from an outdated one, and refuses more new inputs as it fills. Not built |
| **A setting that maps fingerprints of paths and contents to the last run** | Chosen |

A setting already follows a collection through snapshots, undrops, backups, recoveries and the catalog copies of log nodes, with the right age: a snapshot from before an import lacks it.
Only the mirror needed its own copy. The run's ID names the checkpoint file, which replaces the hard links and the merging by modification time. Files can be passed in any combination, and an outdated cache directory is detected.

The price is a bound. Every node holds the catalog, so a history has 256 KiB, and then [shortens](bugs/import-refused-usual-inputs.md) and finally loses its earliest runs. A repeat of such an input is recognized only with its cache directory.

## What a repeat does

The checkpoint has every row, and a row is known or new. The [format page](../docs/formats/import-checkpoint.md#a-repeat) lists the five cases in which skipping the known rows may differ from one uninterrupted import. Each stops the command.

- A successor is never trusted, although an undrop and a switch lose nothing. A snapshot can hold half a run, and telling the cases apart needs a position that survives a change of the shard count.
- `--skip-rows` alone could not decide those cases: a directory gains files at any index, and `0` writes everything. `--ambiguous-rows` decides only the affected keys, and its decision is recorded.
- A copy of a file under another name is refused, not skipped. Monday's and Wednesday's files can be equal while Tuesday's differs.
- The proof from two counts stays, because a repeat after a kill must need no flag.

**Wrong guesses.**

- A plain set of rows fails for an input with the values A, B, A: after an interruption the second A looks written. Rows without versions are matched one by one, in order.
- The first version dropped the unacknowledged rows of a key that `--ambiguous-rows write` rewrote, so the next import asked again. With `skip`, it could write such a row over a later one. The model found both, at seeds 288 and 1,158.
- Empty part files of unrelated jobs are equal, so a file without rows has no content fingerprint.
- The aim was less code. The merging and the resending of abandoned writes are gone, but the history and the explicit refusals are larger: the files for checkpoints and repeats grew from 527 to about 1,100 lines.

**Model.** `TestRepeatedImportsWriteEachRowOnceOrStop` makes eight imports for each seed, with added, removed, changed and reordered files, invalid lines, refused shards, lost requests and responses, versions,
conditions, deletes, expired tombstones, successors and lost caches. CI runs 150 seeds. One run of 5,000 passed: 26,954 imports succeeded, 5,246 failed at a fault or an invalid line, and 7,800 stopped for a flag.

## Cost

Two `veclog dev` clusters, one of each release, took turns on 4 shared cores, on a machine with a load average of 60 to 240. Rows have 64 dimensions. Times are the minimum, median and maximum in seconds:

| Input | Runs | First import, 7578b9bf | First import, now | Repeat, 7578b9bf | Repeat, now |
|---|---|---|---|---|---|
| 100 rows | 100 | 0.058, 0.098, 0.185 | 0.061, 0.109, 0.243 | 0.048, 0.086, 0.148 | 0.056, 0.086, 0.142 |
| 10,000 rows | 50 | 0.135, 0.235, 0.329 | 0.141, 0.256, 0.383 | 0.125, 0.228, 0.345 | 0.115, 0.236, 0.330 |
| 2,000 files of 20 rows | 30 | 0.56, 1.05, 2.55 | 0.61, 1.14, 2.18 | 0.51, 0.87, 2.36 | 0.48, 1.01, 2.39 |
| 600,000 rows in 8 Parquet files | 10 | 4.67, 5.96, 8.66 | 4.82, 5.77, 6.58 | 3.40, 4.03, 4.90 | 3.84, 4.59, 5.60 |

The fixed cost is one catalog change, of about 5 ms. The history is read while the import stores its record; before that, the median for 100 rows was 17% above the old one.
After this measurement, a repeat gained one count, and stopped reading its last file again when it has nothing to write.
A repeat holds 49 bytes for each recorded row instead of 32 (calculated). The first version counted the rows of every small file and resolved every path from the root, and took 37% longer for 2,000 small files.

## Still not provable

- A rollback of all volumes to the middle of a run, or a loss of acknowledged writes, [keeps the run in the history](bugs/import-rollback-during-run.md). A repeat notices that by the shards' heads, but not once other writes have passed the lost positions.
- A failover within 5 s of a run's start can lack the run. Only the local history then stops a repeat.
- An unacknowledged row with a version is resent by the age of its run. That is wrong if the retention was lowered and raised again in between.
