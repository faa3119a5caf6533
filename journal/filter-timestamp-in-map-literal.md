# A declared timestamp in a map literal was compared as text

**Found by** an independent test of filters (model-run). `{"a": attributes.t}["a"] == "2024-03-01T21:30:00Z"` was false for the same instant with another offset.

**Cause.** The check of declarations kept the type of a list literal's elements, but not of a map literal's values.

**Fix.** A map literal that holds a declared timestamp keeps the types of its values. Other map literals are checked as before.

**Test.** `TestDeclaredTimestampInAMapLiteralIsAnInstant` failed before the fix.

**Cost.** Where neither operand can be converted, as in `{"a": attributes.t}.a.getMonth()`, which matched no row, the filter is invalid and asks for `timestamp()`, as with a list.

**No bug.** The same test saw a difference of times above 292 years match nothing. CEL's language definition makes that overflow an error, and an error does not match. The reference now says so.
