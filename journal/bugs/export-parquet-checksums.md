# Exported Parquet files had no checksums

**Found by** an independent test of the connectors (model-run).

**Symptom.** Ten of ten exports with one changed bit were imported without an error.

**Cause.** arrow-go cannot write page checksums.

**Fix.** `pageChecksumWriter` buffers each row group of the library's output, inserts the CRC-32 into each page header, and adjusts the footer's offsets. Import already verified such checksums.
A checksum of the whole file in the footer's metadata would be less code, but no other reader would check it.

**Limits.** Parquet's checksums cover neither page headers nor the footer. [Arrow files have their own](export-arrow-checksums.md), and uncompressed JSON Lines has none.

**Tests.** `TestExportedParquetPagesHaveChecksums` and `test_pyarrow_verifies_the_checksums_of_an_export`.

**Cost.** Up to 6 bytes a page, and a buffer of one row group (30 MiB) for each open part. On a shared machine, three alternating exports of 100,000 rows of 768 dimensions took 1.81, 1.84 and 1.63 s with d25c06e, and 2.13, 1.95 and 1.80 s with all export fixes.
