# Five filter forms silently matched the wrong rows

**Found by** independent tests of search and of clients (model-run), on d25c06e.

**Symptom.** Each filter below was accepted, and its answer was wrong for some rows.

**Cause.** An evaluation error counts as no match, which hid three of them.

| Filter | Cause | Now |
|---|---|---|
| `-attributes.hash != 0.0` | cel-go cannot negate a `uint` or the lowest `int` | Those become doubles |
| `string(attributes.id) == "1234567"` | The attribute is a double, which cel-go wrote as `1.234567e+06` | No exponent from 1e-6 to 1e21, as in JSON |
| `.matches(key, "a")` | The pattern was compiled only for the name without a dot | The dot is removed first |
| `attributes.a * attributes.b / 2 > 1` | The refusal of integer arithmetic saw only direct operands | It also covers results, elements and loop variables |
| `attributes.list.all(t, t == "de")` on `""` | cel-go takes the empty string for an empty list, and the direct form copied that | An error, as for any other string |

**Fix.** See the last column. `TestMatchAgreesWithStandardCEL` had required the last fault, because cel-go is its reference; the reference now rejects a loop over a string.

**Test.** `TestOperatorsApplyToEveryStoredValue`, `TestIntegerArithmeticOnDerivedAttributeIsRefused`.
