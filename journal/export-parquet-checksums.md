# Exported Parquet files had no checksums

**Found by** an independent test of the connectors (model-run).

**Symptom.** Ten of ten exports with one changed bit were imported without an error.

**Cause.** arrow-go cannot write page checksums.

**Fix.** `pageChecksumWriter` buffers each row group of the library's output, inserts the CRC-32 into each page header, and adjusts the footer's offsets. Import already verified such checksums.
A checksum of the whole file in the footer's metadata would be less code, but no other reader would check it.

**Limits.** Parquet's checksums cover neither page headers nor the footer. Arrow files and uncompressed JSON Lines have none.

**Tests.** `TestExportedParquetPagesHaveChecksums` and `test_pyarrow_verifies_the_checksums_of_an_export`.

**Cost.** Up to 6 bytes a page, and a buffer of one row group (30 MiB) for each open part. The time was not measured.
