# An export with a corrupt footer imported wrong rows

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** 24 of 2,252 changed bits of an exported Parquet file gave index keys, or lost the attributes.

**Cause.** [Page checksums](export-parquet-checksums.md) do not cover the schema in the footer.

**Fix.** If the footer's Arrow schema is that of an export, the Parquet schema must have the same columns. Comparing only names missed a column that had become optional.
A checksum in the metadata was not used, because tools that rewrite a file copy its metadata. The rest of the footer, Arrow files and uncompressed JSON Lines have no checksum.

**Test.** `TestCorruptSchemaOfAnExportIsRefused`.

**Cost.** None known.
