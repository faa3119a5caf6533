# A large call on a slow link moved between healthy gateways until its deadline

**Found by** an independent test of the clients (model-run).

**Symptom.** With two gateways and a link of 2 MB/s, calls of 4 MB failed after 30 s. With one address they took 2 s.

**Cause.** The health probe waited behind the call's own message, while the idle gateway answered at once. Every attempt therefore looked like a silent gateway.

**Fix.** A call that has failed over twice, or from the only other gateway, leaves its gateway only if a probe on a second, idle connection fails too. A plain limit of one failover would keep the call on a gateway that really hangs,
and Python's gRPC does not show the progress of a message. Restore uploads follow that rule from their first attempt.

The first version applied it after one failover, as Python still does. An independent test (model-run) then saw Go calls wait 15 s on a second dead connection beside a healthy third gateway; Python moved in 0.8 s.
The second version applied it after every other gateway had been tried. Another test saw imports fail with 12 addresses on a link of 1 MB/s, since each message was restarted 11 times.

**Tests.** `TestCallWhoseMessageDelaysTheProbesCompletes`, the same in Python, `TestCallLeavesEachDeadConnection` and `TestLargeMessageIsNotRestartedOnEveryGateway`.

**Cost.** The first attempt is still lost: the four calls of the original case took 3.0 to 4.4 s, against 2.1 to 2.3 s with one address (one run). If the connection of that attempt is dead too while its gateway serves, the call waits for the keepalive, up to 15 s.

**Still open.** With three or more addresses, two attempts are lost, and the import on the link of 1 MB/s still times out (one run). The last of these tests has an expected failure for it.
The count should depend on whether the call has a large message.
