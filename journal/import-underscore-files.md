# Import omitted data files whose names start with an underscore

**Found by** an independent test of imports (model-run), also on d25c06e.

**Symptom.** A directory had one JSON file for each photo, named after it. Cameras name some photos `_DSC0002`, and import reported success with one row of three. The pattern `_*.json` matched no file.

**Cause.** Import skipped every such name, as Spark and PyArrow do, before it inspected or counted the files.

**Fix.** Such a file with the extension of the data is refused, unless it is empty or JSON without a row. A pattern element that starts with `_` selects it. Skipped `_` directories appear in the notice of skipped files.
Importing the file would be wrong for `_old.parquet`, which its owner has hidden in the documented way, and whose rows would replace newer ones.

**Test.** `TestDataFileWithAnUnderscoreIsNotSkippedSilently`.

**Cost.** An import of a directory with such a hidden file now needs a pattern.
