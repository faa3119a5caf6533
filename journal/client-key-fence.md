# Fencing an abandoned row in a shared client

[A later design](abandoned-calls.md) supersedes what this entry says of request IDs and deletes by filter.

## The problem

A client fences a write that it has abandoned through the lowest pending sequence of its next write. While another thread's older write is pending, that sequence stays below the abandoned one.
A caller could therefore get an error for version 1 of a row, then a success for version 2, and finally read version 1. A model-run load [saw that in 58 reads](bugs/shared-client-late-rows.md), and we first called it no bug.
But a client is meant to be shared, and the same program was safe on one thread.

Reading the code showed two more forms, which need no second thread. A later write with a request ID, and a later delete by filter, carry no lowest pending sequence at all.

## Options

These were compared on paper. Only the last was built.

| Option | Assessment |
|---|---|
| One producer for each write in progress | Exact, but each producer takes three retry entries in each shard that it writes, and a client has thousands of writes in progress |
| Raise the lowest pending sequence past the older write | That healthy write would fail with an unknown outcome |
| Resend the abandoned sequence with another payload | Needs no change of the server. But the log also reports a mismatch with an entry that is only proposed, which a new leader can lose |
| A control write that rejects one sequence | No write would wait. It needs a new call, a new kind of record and a feature version, and the wait below as its fallback until an upgrade is complete |
| Every write waits until the abandoned one can be fenced | One slow shard would stall all writes of the client |
| **Only a write of an affected key waits** | Chosen. It changes only the clients, and works with gateways of 362a797c |

## The design

If a write ends with unknown rows while an older one is pending, the client remembers those keys. A later write of such a key waits until the lowest pending sequence has passed the abandoned one.
Its own header then fences the row in that key's shard, in the same commit, so it needs no other log group.

A write with a request ID first sends a delete of its keys with the condition `false`, under the producer. A delete by filter does the same with a fence in every log group, which it needs anyway.
Both do so only while an abandoned write is unfenced.

## Cost and limits

- Without an abandoned write, the cost is one comparison of two sequences.
- A write can wait for an older one on another shard or collection, up to that write's deadline, and is refused retryably at its own. With equal timeouts the older write ends at about the same time as the abandoned one.
  If such waits matter in practice, build the control write of the table above.
- An abandoned write that has a request ID is not fenced, because any process may resend it.
- A failed delete by filter is ended only by the next one, or by the close. Ending it before each insert would make every write depend on all log groups, just after one of them has failed.

**Tests.** `TestAbandonedRowDoesNotReplaceALaterWriteOfASharedClient`, and Python's `test_abandoned_row_does_not_replace_a_later_write_of_a_shared_client`.
