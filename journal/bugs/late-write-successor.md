# A late write without an ID reaches the successor of a dropped collection

**Open** for a write that has a `request_id` but no `expected_id`. A write without any identity is a new call.

**Superseded in part** by [one write identity](../one-write-identity.md). A ticket no longer names a collection, and needs `expected_id`.

**Found by** reading the code (model-run); see [write identity](../write-identity.md).

**Symptom.** An HTTP write with a `request_id` succeeds. Its collection is dropped and created again, and a delayed attempt then changes the new collection.

**Cause.** The request names its collection only by name, and the successor's retry table is empty.

**Fix.** A [write ticket](write-tickets.md) that is fetched for a name holds that name's ID, and is [refused](ticket-former-target.md) once the name has another. A caller that follows the one documented rule is therefore covered.

**No fix is possible** for a request with neither a ticket nor `expected_id`. Take two runs with the same write, drop and create. In one, a proxy then delivers a held attempt; in the other, the caller sends the same bytes as a new call.
The cluster receives the same messages at the same times, so it writes in both or in neither, and the second run needs the write. Carrying request IDs over to the successor chooses neither:
a script that recreates a collection and loads it again under the same IDs would get successes and no rows. Refusing such requests would break every plain caller. Neither was built.

**Test.** `TestLateHTTPWriteDoesNotReachSuccessorOfDroppedCollection`, whose last assertion is an expected failure.

**Cost.** 8 bytes of the ticket.
