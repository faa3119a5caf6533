# Python stored some times wrongly

**Found by** an independent test of the clients (model-run), on d25c06e.

**Symptom.** A time in a structured NumPy scalar became an integer, and a float32 there was widened. A `pandas.Timestamp` of the year 12000 was stored as text that sorts before 2026.

**Cause and fix.** `item()` converted the fields before the client's own rules saw them; each field is now converted alone. A `Timestamp` is a `datetime` with a wider range, so its year is now checked.

**Tests.** `test_fields_of_a_structured_scalar_convert_like_scalars` and `test_timestamp_after_the_year_9999_is_invalid`.
