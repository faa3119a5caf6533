# An export to Parquet failed for attributes of 2 to 4 KiB

**Found by** the round-trip property test, in one run of the suite. No release has it.

**Symptom.** "add the checksum of the Parquet page: the page is incomplete", without any fault.

**Cause.** The writer of page checksums expects only pages before the footer. The library also encodes each column chunk's metadata after its pages, into a buffer of 4 KiB that it never flushes.
That metadata includes the minimum and maximum values, so with long ones the first 4 KiB reached the output.

**Fix.** Statistics above 512 bytes are omitted.

**Cost.** Other readers cannot skip row groups by such long values.

**Test.** `TestParquetHoldsLongKeysAndAttributes`.
