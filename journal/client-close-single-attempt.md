# A client's close made one attempt

**Found by** reading the code (model-run), and then reproduced by its test.

**Symptom.** After a write with an unknown outcome, `Close` met one retryable error and returned nil. The write's attempts could still commit.

**Cause.** The close was written to free retry entries, which also expire. It [later](abandoned-write-fence.md) became a fence, and kept its single attempt.

**Fix.** Both clients retry, within the same second, each close that has an unfenced or running write to end. Go returns an error if one fails. Python still raises none: at the end of a `with` block, it would replace the write's own error, which lists the rows.

**Cost.** After such a write, the close of a client whose gateways are all down takes its whole second.

**Tests.** `TestCloseRetriesOnlyForAWriteWithAnUnknownOutcome` and `test_close_is_retried_after_a_write_with_an_unknown_outcome`.
