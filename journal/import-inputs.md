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
