# Times of arrow-rs and bool8 columns were imported as numbers

**Found by** an independent model-run test.

**Symptom.** A timestamp in seconds, a date64 and a time32 in seconds from DataFusion were stored as integers, and so was a bool8 from PyArrow. An interval of -1 hour became 4,291,367 s.

**Cause.** Parquet has no annotation for those types, so only the stored Arrow schema names them. Import restored only UUIDs and durations from it, and read an interval's milliseconds as unsigned.

**Fix.** A plain integer column takes these types from the stored schema too, also below a dictionary, and a day-time interval is signed.

**Tests.** `TestTypesThatOnlyTheStoredArrowSchemaNames`.

**Cost.** None for other files.
