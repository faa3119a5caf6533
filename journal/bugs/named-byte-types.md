# The Go client stored a UUID as a list of numbers

**Found by** an independent test of the clients (model-run), by reading; reproduced in a test.

**Symptom.** Attributes of the types `uuid.UUID`, `net.IP` and `json.RawMessage` became lists of byte values. Python and import store a UUID's text, so a filter for that text missed the Go client's rows.

**Cause.** Only the unnamed `[]byte` had its own conversion.

**Fix.** A slice or array of bytes with a `MarshalText` method is stored as its text, and a `json.RawMessage` as its value. Other named types keep their conversion, so that enumerations stay numbers.
The first fix looked only at the value's methods, so a `MarshalText` with a pointer receiver still gave a list, and it stored a nil `net.IP` as empty text, for which `has()` is true. Both receivers now count, and a nil slice of such a type is null.

**Cost.** Rows that an earlier client wrote keep their lists.

**Test.** `TestNamedByteTypesAreNotStoredAsLists`, `TestByteTypeWithAPointerReceiverIsTextAndANilOneIsAbsent`.
