# A late attempt of a resend outlived the first call's entry

**Found by** an independent test of the [write tickets](write-tickets.md) (model-run).

**Symptom.** A `request_id` was resent after 270 s. A gRPC proxy held that call's first attempt for 100 s, and it brought back 5 of 12 deleted rows.

**Cause.** The retry entry expired 5 minutes after the first call, and a duplicate did not renew it. The resend's age counts from its own start.

**Options.** Only the last was built.

| Option | Assessment |
|---|---|
| Renew only the request's claim | An attempt can pass the claim and then wait before it sends its rows |
| Renew only an entry that is near its end | Entries expire by generations, whose bounds differ between replicas |
| **Commit a renewal for every duplicate without a sequence** | Also covers claims, conditional writes and attempts with an expired ticket |

**Fix.** From feature version 4, a leader answers such a duplicate once a [renewal](../../docs/formats/record.md) is applied. That record holds the whole entry, because a follower may have expired its own.

**Cost.** A resend of a `request_id` waits for two commits, as its first call did, and holds its entries for 5 more minutes. It is admitted to a full retry table, but is refused while its shard refuses even deletes.
Writes with a `producer`, which the clients use by default, are unaffected.

**Tests.** `TestLateAttemptOfAResendChangesNothing`, `TestRenewalRestoresAnEntryThatAReplicaHasExpired` and `TestDuplicateOfARequestIDKeepsItsPositionThroughRenewals`.
A first version of the first test passed without the fix, because an idle group does not expire its entries in time.
