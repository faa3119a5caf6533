# An empty `--key-prefix` acted as `--replace`

**Found by** an independent test of the connectors (model-run).

**Symptom.** `--key-prefix "$UNSET"` overwrote all 1,000 rows of an earlier file, with exit status 0.

**Cause.** The empty prefix was the first spelling of `--replace`, and was kept, undocumented, for old scripts.

**Fix.** It now means no prefix. `test_second_numpy_file_does_not_replace_the_first` asserted the old meaning, and now asserts the refusal.

**Test.** `TestEmptyKeyPrefixReplacesNoRow`.

**Cost.** A script with the old spelling fails with a message that names `--replace`.
