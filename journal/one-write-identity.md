# One write identity

## The problem

A write could be identified in several ways: by a `request_id` or a `producer`, with or without a ticket, and with its collection given by `expected_id`, by the ticket or only by name.
Each combination had received its own fence after a counterexample, and three still lost data. Model-run scripts showed the first two on 362a797c, and an expected-failure test the third.

1. A delete by filter with only a `request_id` was a new evaluation each time, so a resend deleted newer rows.
2. A purge without `expected_id` or a call ID erased the successor of its collection.
3. A `producer` without a ticket got a success although a log group had missed its fence.

The [earlier](bugs/abandoned-filter-delete.md) [entries](bugs/abandoned-write-fence.md) prove that these cannot be fixed. Each proof assumes that the request must stay valid with its old meaning. That assumption was the mistake.

## Options

These were compared on paper. Only the last was built.

| Option | Assessment |
|---|---|
| Keep every form, and document the losses | The default request of the manual stays unsafe |
| Require a ticket and an ID for every write | Safe, but a first `curl` insert would need two lookups. A late insert can be repaired; a purge and a delete by filter cannot |
| Ignore the collection in a ticket, and accept the write by name | A caller that follows the earlier manual would silently lose its fence against a drop and a create |
| Return `expected_id` with each ticket | Saves a lookup. But a caller that copies a refreshed ticket into a resend would move its call to another collection |
| **One identity, and an error for each ambiguous form** | Chosen |

## The design

The identity is the collection ID, the producer and the sequence. A ticket supplies only the age. Package `gateway/identity` parses all of it once for each attempt, and sends every control write.

| Request | Result |
|---|---|
| A ticket without `expected_id`; a `producer` without a ticket | Invalid |
| A delete by filter without `request_id` or `producer` | Invalid. With a `request_id`, that ID is bound to the filter as it is to rows |
| A purge without `expected_id` or a call ID | Invalid |

That deleted the claims of an alias's target, the parents of plain writes, the probes of log groups that had missed a fence, and the detection of a gateway's own pauses.
A streamed write that needs a fence now takes the blocking path, so the fence exists once. Both clients and the commands of 362a797c already send the required fields.

The log decodes each control write into a `record.Kind`. The stored bytes are unchanged, so no feature version gates them; `TestEveryKindKeepsTheEncodingOfEarlierReleases` spells them out.

**Mixed gateways.** The obvious new ticket has a collection ID of 0. A gateway of 362a797c reads that as "any collection", and would have accepted a write without `expected_id` under no fence at all.
New tickets therefore hold an ID that no collection has. Such a gateway ignores it beside `expected_id`, and otherwise refuses the write.

## What users lose

- A plain caller needs one more lookup, and through an alias one for each call. A ticket used to follow a switch by itself.
- A plain caller whose API key covers only an alias gets 403 for a call that was in flight at a switch, instead of a new ticket.
- A write without a ticket that waited in a paused gateway for over 5 minutes is a new write again. The deleted detector had covered this one delay, and no link or proxy. It has since been [restored](bugs/paused-gateway-without-ticket.md).
- A delete by filter with a `request_id` takes one more commit than before, for the binding.

## Details of the write calls

`skipped_keys` has one element for each skipped row, in request order, and `shard_positions` omits a shard whose rows were all skipped. `position` also covers the
state that caused a skip, and the writes that removed a filter's match first. Reusing the `request_id` of a snapshot or restore for another request is invalid while its result exists.

`WriteStream` carries many independent writes at a lower cost for each, and answers them in any order. The gateway accepts it with an empty response. After `is_draining`, close your side within a second. If the stream breaks, the writes without a result may still commit.

`CloseProducer` frees a [producer's](../docs/integrating.md#producers) retry entries, and rejects its late attempts. `NOT_FOUND` for an `expected_id` also means that no attempt can commit.
It works in an alias's former target that the API key does not cover, as long as the alias exists.

A close takes a commit in every log group, and so does a write whose `lowest_pending_sequence` is above 1. Set `has_no_abandoned_writes` to save that while no earlier write has an unknown outcome.
If a group misses that commit for 2 s, or half of the remaining timeout, the write fails with `UNAVAILABLE` and `is_fence_missing`, although its rows are durable at `position`.

A write fails with `FAILED_PRECONDITION` if a `producer` retried a write that is too old to deduplicate, or reused a sequence for other rows; the error then lists the unwritten rows.
It also does if its ticket has expired, if a filter failed after its delete may have removed rows, or if an update or condition became invalid after an earlier attempt had written some shards.
