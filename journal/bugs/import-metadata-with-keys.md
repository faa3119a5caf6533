# A manifest with a `key` member stopped an import

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** A directory with `[{"key": "part-0.jsonl", "size": 30}]` in `manifest.json` was refused.

**Cause.** The [fix for skipped data files](import-data-skipped-as-metadata.md) took a key for evidence of a row.

**Fix.** A file with a metadata name is data only if it also has a vector, or is no manifest and has nothing but a key in a row.

**Test.** `TestMetadataWithKeysIsSkipped`.

**Cost.** A data file with such a name and without any vector cannot be told from a manifest, and is skipped with a notice.
