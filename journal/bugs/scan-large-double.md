# A Python scan returned a large double as an integer

**Found by** an independent test of the clients (model-run), on d25c06e.

**Symptom.** The double 1e20 came back from `scan` as an `int`, which `insert` refused.

**Cause.** JSON output used an exponent only where the plain digits would be another number. Readers take plain digits beyond 2^53 for an exact integer. Python also refused integers beyond 64 bits that a double holds.

**Fix.** Every double beyond 2^53 is written with an exponent, and Python accepts those integers. Limiting Python's parser to 64 bits would have left 1e18 wrong. JSON shows `1e+20` where it showed 21 digits.

**Tests.** `test_scan_returns_a_large_number_like_get` and `test_integer_beyond_64_bits_is_valid_if_a_double_holds_it`.
