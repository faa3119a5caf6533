# A json.RawMessage was changed without an error

**Found by** reading the code (model-run), and then reproduced by its test.

**Symptom.** The Go client stored invalid UTF-8 or an unpaired surrogate in a `json.RawMessage` as U+FFFD, and kept only the last of two equal names.

**Cause.** Package `encoding/json` accepts all three.

**Fix.** The text is validated by `jsontext`, like an HTTP body, so such a row is invalid.

**Test.** `TestNamedByteTypesAreNotStoredAsLists`.
