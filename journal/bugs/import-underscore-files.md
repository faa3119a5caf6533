# Import omitted data files whose names start with an underscore

**Found by** an independent test of imports (model-run), also on d25c06e.

**Symptom.** A directory had one JSON file for each photo, named after it. Cameras name some photos `_DSC0002`, and import reported success with one row of three. The pattern `_*.json` matched no file.

**Cause.** Import skipped every such name, as Spark and PyArrow do, before it inspected or counted the files.

**Fix.** Such a file with the extension of the data is refused, unless it has no row or no vector column. A pattern element that starts with `_` selects it. Skipped `_` directories appear in the notice of skipped files.
Importing the file would be wrong for `_old.parquet`, which its owner has hidden in the documented way, and whose rows would replace newer ones.

The first fix took every non-empty Parquet or compressed file for data, and failed for any dangling `_` link. A comparison with d25c06e (model-run) showed that it refused `_schema.parquet`, `_stats.parquet`, `_manifest.json.gz`,
`_schema.json` and `_latest.log`. Import now reads such a file, and refuses it only if it has a row or is unreadable.

The next comparison showed that it still refused `_schema.json.gz`, whose name it matched with the compression's extension, and that it took a dangling `_DSC0002.jsonl` for an empty file. Such a link is now refused, unless it has a metadata name.
JSON that is truncated before its first vector stays skipped, with a notice: it has no row, and nothing distinguishes it from other text.

**Tests.** `TestDataFileWithAnUnderscoreIsNotSkippedSilently`, `TestDanglingLinkWithAnUnderscoreIsRefusedUnlessItNamesMetadata` and `TestHiddenFileWithoutARowIsSkipped`.

**Cost.** An import of a directory with such a hidden file now needs a pattern.
