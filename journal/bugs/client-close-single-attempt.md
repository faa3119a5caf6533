# A client's close made one attempt

**Found by** reading the code (model-run), and then reproduced by its test.

**Symptom.** After a write with an unknown outcome, `Close` met one retryable error and returned nil. The write's attempts could still commit.

**Cause.** The close was written to free retry entries, which also expire. It [later](abandoned-write-fence.md) became a fence, and kept its single attempt.

**Fix.** Both clients retry, within the same second, each close that has an unfenced or running write to end. Go returns an error if one fails. Python still raises none: at the end of a `with` block, it would replace the write's own error, which lists the rows.

An independent test (model-run) then found two cases in which `Close` returned nil and the write committed afterwards:

| Case | Cause | Outcome |
|---|---|---|
| A key for only an alias that was deleted before the close, and set again after it | The gateway answered `NOT_FOUND`, which the client takes for a dropped collection | The gateway answers `PERMISSION_DENIED` while that collection exists, and `Close` returns it. Fencing by the ID alone was rejected: any key could then block a `request_id` in a collection outside its scope. The key learns whether a random 64-bit ID that it already knows still exists |
| A write with a `request_id` | The documentation said "every write" | No change of behavior: any process may resend that write, so no client may end it, and none can know whether another has completed it. The documentation now names the exception |

The exception weakens no released promise. In d25c06e, `Close` only "frees the Client's entries in the cluster's retry tables". Its `CloseProducer` "frees a client's retry entries and rejects its late attempts" (docs/api.md),
which veclog.proto defines as those "of a producer", and a write with a `request_id` has no producer. For such a write, d25c06e promises the opposite: "a later call from any process can resend the same rows for 5 minutes".
The words "every write" were added after that release, and were never released.

**Cost.** After such a write, the close of a client whose gateways are all down takes its whole second.

**Tests.** `TestCloseRetriesOnlyForAWriteWithAnUnknownOutcome`, `TestCloseReportsAWriteThatItCannotEndAfterADeletionOfTheAlias` and `test_close_is_retried_after_a_write_with_an_unknown_outcome`.
