# A resend was applied again after a drop and an undrop

**Superseded in part** by [one write identity](../one-write-identity.md). A ticket no longer names a collection, and needs `expected_id`.

**Found by** reading the code (model-run), and then reproduced by its test. No release had tickets.

**Symptom.** A plain write committed in an alias's target, and its response was lost. The alias was switched, and the former target dropped and undropped. The resend got a ticket for the new target, so the call reached both.

**Cause.** The [claim](ticket-former-target.md) and the retry entries end with their collection's ID, and an undrop or a recovery returns the rows under another. The gateway took every request with a ticket of a dropped collection for a new call.

**Options.** Copying the retry tables into the new collection needs them in object storage, and would not cover a recovery from lost log disks. Refusing every such ticket for good would fail the new calls that share it.

**Fix.** Callers set `retry_age_ms` in every resend. If the ticket's collection is dropped, or beyond the key's scope after a deletion of the alias, a resend gets `NOT_FOUND` and no ticket, as the clients' resends do through `expected_id`. A first attempt still gets a new ticket.

**Cost.** A resend whose earlier attempts were all refused fails too, and its caller must fetch a ticket. A resend without `retry_age_ms` equals a new call, and is served as one.

**Test.** `TestResendGetsNoTicketForTheSuccessorOfItsDroppedCollection`.
