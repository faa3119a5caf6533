# An attempt that outlived the retry table was applied again

**Superseded in part** by [one write identity](../one-write-identity.md). The refusal of writes without a ticket after a pause is deleted.

**Found by** an independent test of the clients (model-run).

**Symptom.** One of two gateways was paused for 7 minutes. The clients' inserts succeeded through the other, and their keys were overwritten or deleted. After the resumption, 12 of 32 keys had their old rows again.

**Cause.** The log forgets a write after 5 minutes and takes none as new from an age of 4. But each sender stated the age when it sent, so time in a link, a socket buffer or a queue was not counted:
between client and gateway, between gateway and log node, and before the log's worker.

**Options.** Only the last was built.

| Option | Assessment |
|---|---|
| Never forget a producer | Unbounded memory, above all for request IDs |
| The sender's wall time, compared with the highest forgotten one | Safe, but one clock that is ahead makes the log refuse everyone else |
| A log position or log time in the request | One for each group in every request; log time also goes back at a restart |
| An echo of the receiving gateway's clock | Behind a load balancer the caller does not know the receiver |
| **Readings of clocks that all gateways sample** | Any gateway can bound the age, and no stored format changes |

**Fix.** A [ticket](../../docs/formats/ticket.md) holds the uptimes of its gateway and of up to three log nodes. The receiving gateway adds the ticket's age, less the time for which the client held it, to the retry age.
An append carries a lower bound of its log node's uptime, and is dropped after 45 s in transit or 10 s in the worker's queue. The gateway then resends what it still awaits, with the true age.
A gateway that knows none of a ticket's clocks answers from the retry table only, and returns a new ticket.

A request without a ticket has no date. The one delay that a gateway can observe for it is its own pause, so it refuses such writes for 5 s after a pause of over 45 s. That is a bound on likelihood, not a proof.

**Mistakes on the way.** The Go client's `Update` sent no ticket, which the table test showed. Gateways of the previous release reject unknown fields, so a client sends the new ones only while it holds a ticket.
With API keys they also deny an unknown method instead of reporting it as unimplemented; the first version of the clients failed on that.

**Tests.** `TestLateAttemptsOfSuccessfulWritesChangeNothing` holds the first attempt of 7 kinds of write on 5 interfaces, and releases each before and after the log has forgotten it. Its nodes are linked with a window of 15 s.
Also `TestTicketIsReplacedAfterAllOfItsNodesRestart`, `TestAppendRequestThatWasDelayedInTransitIsNotAppended` and Python's `test_every_attempt_has_the_latest_ticket`. The limit on the worker's queue has no test of its own.

**Cost.** One round trip before a client's first write and one a minute, and about 80 bytes in each request. For CPU time see [the fence of abandoned writes](abandoned-write-fence.md).
