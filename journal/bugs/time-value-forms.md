# Equal times of day and durations were stored as different values

**Found by** an independent test of imports and clients (model-run). An equality filter missed such rows.

| Symptom | Cause | Fix | Test, which failed before |
|---|---|---|---|
| 10:00 from Polars was imported as `10:00:00.000000000`, against the six digits of the reference and the Python client | The library prints the digits of the column's unit | Six digits, or nine for a fraction of a microsecond | `TestTimeOfDayHasTheSameTextInEveryUnit` |
| A Go `time.Duration` of 1,118 ms did not equal 1.118 | `Seconds` rounds the fraction, and then the sum | One rounding of the exact quotient | `TestDurationIsTheDoubleNearestToItsSeconds` |

**Limit.** Import divides doubles, as NumPy does, so nanoseconds beyond 2^53 (104 days) can still differ in the last bit.

**Cost.** Stored rows keep their former values until they are written again.
