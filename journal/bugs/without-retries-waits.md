# A write with WithoutRetries waited in the client

**Found by** an independent model-run test.

**Symptom.** While an older write was pending, an insert of a key with an abandoned write waited until its deadline, although `WithoutRetries` promises to fail at once.

**Cause.** The wait for the [fence of a key](../client-key-fence.md) ignored that option. So did that of a delete by filter.

**Fix.** Both check once, and fail with `ErrOverloaded`. It costs nothing.

**Test.** `TestWriteWithoutRetriesDoesNotWaitForAnOlderWrite`.
