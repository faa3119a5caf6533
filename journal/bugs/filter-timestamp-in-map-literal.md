# A declared timestamp in a literal was compared as text

**Found by** an independent test of filters (model-run). `{"a": attributes.t}["a"] == "2024-03-01T21:30:00Z"` was false for the same instant with another offset.
A second test, of the first fix, found that 152 of 2,280 generated filters still differed silently from the direct form, and that `attributes.a in [{"t": "2027-02-01"}]` did.

**Causes and fixes,** all in the check of declarations:

| Cause | Fix |
|---|---|
| It kept the type of a list literal's elements, but not of a map literal's values | A map literal keeps the types of all values if it holds a declared timestamp, and otherwise those of its time literals. The first fix did only the former |
| `in` did not descend into a map literal, as `==` does | Both use `checkEquality` |
| A choice between a timestamp and another type, as in `[attributes.t, 1][0]`, had no type | It is unresolved, like `attributes[name]`, so equality with a time literal is invalid |
| An unresolved value passed every overload, so `.getDate()` of it matched no row | A call that accepts a timestamp but no stored value is invalid |

**Test.** `TestDeclaredTimestampInAMapLiteralIsAnInstant` failed before each fix. On a cluster, the 152 filters are now invalid, and the number that equal the direct form is still 1,464.

**Cost.** Where neither operand can be converted, as in `{"a": attributes.t}.a.getMonth()`, which matched no row, the filter is invalid and asks for `timestamp()`, as with a list.
That includes a mixed choice whose timestamp is never chosen, such as `[attributes.t, duration("1h")][1].getHours()`. A map literal after `in` must have declared names and types, as after `==`.

Equality of two objects or of two computed names needed [another fix](filter-timestamp-in-objects.md).

**No bug.** The first test saw a difference of times above 292 years match nothing. CEL's language definition makes that overflow an error, and an error does not match. The reference now says so.
