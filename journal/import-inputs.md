# Ordinary import files

Files from pandas, PyArrow, DuckDB and Spark were refused, and a few were imported wrongly with exit status 0.

## Files without keys

Only key `0` was compared, and only without a prefix, although `part1` + `0` and `part` + `10` are the same key.

| Option | Assessment |
|---|---|
| Look up each batch before sending it | A conflict in the last batch leaves a partial import |
| Compare the whole file first | Decodes every file twice |
| Count the rows, look up the keys alone, and compare rows only if one exists | Chosen. An empty collection costs one count |

The check is not atomic with the writes, so two simultaneous imports can still collide.

Taking row indexes whenever `key` is missing would turn a forgotten `--key-column id` into a successful import under useless keys.
Always requiring a flag would treat a table differently from `.npy`. So import refuses only if no key flag is given and a column is
named like an identifier or is a pandas index. Using that index by default was rejected: `pandas.concat` repeats its labels.

## Parquet

arrow-go neither checks nor exposes page checksums, so a first pass reads the page headers with the Thrift library.

It also panics on an unknown logical type, refuses durations, ends INT96 at the year 2262 and reads JSON as binary. All four are
schema problems: the footer is edited so that the library reads the storage type, and an extension type carries the conversion to any
depth. No page decoder was written. That leaves Hadoop's LZ4 and DuckDB's overflowing 32-bit deltas, which get a command that converts
them. parquet-go reads the former, but a second Parquet library for a deprecated codec was not worth it. The first message advised
PyArrow for both; PyArrow refuses DuckDB's file too.

A partition's type is not stored. Inferring it from one file's path would make `zip=12345` a number and `zip=01234` text, so all
directories of the level decide.

## Found by trying other writers

- PyArrow writes an INT96 time before 1970 with a negative time of day, which arrow-go's `ToTime` takes as unsigned. The first
  version stored a wrong time; the test that compares import with the Python client caught it.
- A pandas period arrived as its ordinal, 648 for January 2024, and fastparquet writes a duration as a time of day, which would wrap at 24
  hours. Periods and such times are refused.
- A part of a DataFrame keeps the index range of the whole, so numbering its rows from the range's start would give wrong keys.
- The HTTP API's JSON writes the double 1e17 as an integer, which import reads as an exact one, so export keeps its own formatting.
- Of 50 variants of a JSON Lines file and 12 of a keys file, none was misread, and 13 were rejected with the cause.

## Cost

Median seconds of three alternating runs of each binary against one cluster: 30,000 rows of 768 dimensions, into a collection that was not empty.
The machine was shared (load average up to 120 on 32 cores), so wall time is noisy.

| Input | CPU, a00c133 | CPU, now | Wall, a00c133 | Wall, now |
|---|---|---|---|---|
| `.npy` with a prefix, which now looks up every key | 0.52 | 0.56 | 0.66 | 0.52 |
| Parquet | 1.11 | 0.94 | 1.22 | 0.99 |
| Parquet with page checksums | 1.00 | 0.98 | 1.21 | 1.13 |
| Arrow | 0.60 | 0.60 | 0.98 | 1.05 |
| JSON Lines | 2.42 | 2.19 | 1.86 | 1.67 |

A file of 10 rows takes 0.06 s of CPU with both, in 15 runs. Its wall time rose by 2 to 4 ms, and by 9 ms for `.npy` with the lookups.

## Documents, metadata files and vectors as bytes

| Input | Decision | Rejected |
|---|---|---|
| A JSON list, or a document that wraps one | The rows are the outermost list of objects with the vector column, found in the first 4 MiB and then streamed. A second such list is an error | Known wrapper names such as `rows` and `points`: each tool has its own |
| Metadata beside the data | A file is skipped, with a notice, if it has a metadata name and also holds no row | Skipping every minority extension would drop `b.csv`; the name alone would drop a `metadata.json` of rows |
| Vectors as bytes | `--vector-bytes` names their type, and the error without it says so | Guessing from the length: float16 and bfloat16 have the same one, and so has a `uint8` vector of twice the dimension |

A `day=1_$folder$` marker also counted as a partition value, which would have made the column text.

## Rules for unusual inputs

| Type | Attribute |
|---|---|
| Null, NaN (also in JSON), NumPy's NaT | Absent, or null in a list |
| Integer, decimal | A number. Integers are exact up to 64 bits |
| float32, float16 | The shortest decimal that identifies the value, so 0.7 stays 0.7 |
| Timestamp | `2024-03-01T10:00:00.000000000Z`, always in UTC. One without a zone is taken as UTC |
| Date, time of day, UUID | Its usual text |
| Duration, interval without months | A number of seconds |
| List, struct, map, JSON | A list or nested object |
| Any other, such as binary or a pandas period | Refused. Skip the column with `--ignore-columns` |

A named pandas or Dask index is a column. An unnamed one is ignored, unless `--key-column __index_level_0__` (for Dask, `__null_dask_index__`) selects it.

Import takes any number of files, directories and globs (`*`, `[0-9]`, `[!a]`, and `**` for any depth), and treats them as one file in
that order. It decodes eight files at a time, and fails if a file changes while it runs.

An `s3://` URL takes the credentials and parameters of an [object store](../docs/operating.md#object-stores). `$TMPDIR` needs room for
eight objects, and for standard input in any format but JSON Lines.

### Directories and partitions

A directory is read recursively, in natural order (`part-9` before `part-10`), and its files must have one extension.
Import skips names that start with `.` or `_`, and metadata such as `README.md`. It refuses input that may hold rows that you do not expect:

- any part of a table with deleted rows, such as Iceberg or Delta Lake;
- the output of an unfinished job, which holds `_temporary`;
- a file of a Spark stream that `_spark_metadata` does not list, unless you pass that file by name.

A directory named `NAME=VALUE` adds that column to the rows below it, also when one file is imported alone. A column in the file takes precedence.
The column gets its declared type, or else the type that a stored row has. A new column holds numbers or booleans if all directories of its level do, and otherwise text, so `zip=01234` keeps its zero.
A value of another type is refused, and so is a time without a zone, unless pandas wrote it.

If a plain directory is between `NAME=VALUE` and the input, as in `date=2026-01-01/backup/photos.parquet`, import names the added column, and `--ignore-columns` skips it. An export gains no such column.
