# DuckDB's default Parquet files were refused as corrupt

**Found by** an independent test of the connectors (model-run).

**Symptom.** 25,000 rows of 768 dimensions failed with "compressed page size 76845922 exceeds configured limit", and so did the output of the suggested conversion.

**Cause.** arrow-go limits a page to 64 MiB by default. DuckDB writes pages of up to about 107 MB.

**Fix.** The limit is 512 MiB, compressed or not. A larger page gets its own message, with a PyArrow command, before any row is written.

**Test.** `TestParquetPageAboveTheLibraryLimitIsRead`.

**Cost.** Each column of each of the eight open files holds one page, compressed and decompressed. Not measured; by those sizes, eight such DuckDB files need about 1.7 GB.
