# A late attempt undid a later catalog call

**Found by** independent tests of the clients and of recorded histories (model-run), on d25c06e.

**Symptom.** A client failed over during a call, and then made another. The first attempt arrived seconds later. It deleted the new snapshot of that name, switched the alias back, or dropped the new index.

**Cause.** The clients treated these calls as idempotent, which they are only without a call in between. Nothing identified the attempts of one call.

**Options.**

| Option | Outcome |
|---|---|
| A precondition for each call, such as the snapshot's ID | A deletion leaves nothing to compare with, so a late create would pass. Not built |
| An ID chosen by the client, recorded for some time | An attempt that is later than the record passes. Not built |
| An ID that the cluster stores before the first attempt | Chosen: an attempt without a record is refused, so expiry is safe, and no clock is involved |

**Fix.** `BeginCall` stores a pending record in a ring of 16,384 etcd keys. The transaction that changes the catalog requires that record and marks it as applied, with the result.
A final error marks it as refused: otherwise "delete, not found, create" would still lose the snapshot. The ID is a header, because HTTP deletions have no body.

**Cost.** Each such call takes one more request and two more etcd commits, and one that changes nothing now commits too. Clients of d25c06e send no ID, and keep the fault.

**Tests.** `TestLateAttemptOfACatalogCallChangesNothing` holds each call's first attempt in a proxy; without IDs, 13 of its 14 sequences failed. Also `TestCallTakesEffectAtMostOnce`, and `test_call_ids.py`.
