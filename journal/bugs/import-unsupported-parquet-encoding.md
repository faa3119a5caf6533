# An unsupported Parquet encoding was reported as corruption

**Found by** an independent test of the connectors (model-run).

**Symptom.** A decimal column with `DELTA_BYTE_ARRAY` gave "the file is corrupt: unimplemented encoding type".

**Cause.** The library panics for that encoding of fixed-length values, and every panic is reported as corruption.

**Fix.** The check of codecs also checks this encoding, and names the column and a conversion command.

**Test.** `test_unsupported_encoding_error_has_a_conversion_command`. **Cost.** None.
