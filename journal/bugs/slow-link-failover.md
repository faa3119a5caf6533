# A large call on a slow link moved between healthy gateways until its deadline

**Found by** an independent test of the clients (model-run).

**Symptom.** With two gateways and a link of 2 MB/s, calls of 4 MB failed after 30 s. With one address they took 2 s.

**Cause.** The health probe waited behind the call's own message, while the idle gateway answered at once. Every attempt therefore looked like a silent gateway.

**Fix.** After a failover, a call first probes its new connection. If that answers, the call leaves only when a probe on a second, idle connection fails too. Restore uploads follow that rule from their first attempt.
A gateway that is silent on its busy connection and serves on the idle one, after a failover or while no other answers, shows that the client's own link is slow. For the next 30 s, every call follows the rule and none is moved.

A plain limit of one failover would keep the call on a gateway that really hangs. Never moving a large call would keep it on one gateway's slow link. Python's gRPC does not show the progress of a message.

| Earlier version | Failure |
|---|---|
| The idle probe after one failover, without the first probe | An independent test (model-run) saw Go calls wait 15 s on a second dead connection beside a healthy third gateway |
| After every other gateway had been tried | Another saw imports fail with 12 addresses at 1 MB/s, since each message was restarted 11 times |
| After two failovers | Imports still timed out with 3 addresses |
| After one failover and a probe, without the 30 s | One of five imports timed out. Batches were canceled after seconds of progress, as soon as another gateway fell idle |

**Python's pings.** Python also failed with 3 addresses, on "ping timeout". gRPC applies that timeout to the pings that measure the bandwidth, and they waited over 5 s behind the requests.
Turning those off with a fixed window made a download of 40 MiB at a round trip of 50 ms take 2.2 s instead of 0.2 to 0.4 s. The timeout is now 12 s and the keepalive interval 3 s, so a dead connection still ends after 15 s.

**Measured** with real processes behind a proxy that shares 1 MB/s among all connections, writing 61.6 MB:

| Client | Addresses | Runs | Seconds | MB sent |
|---|---|---|---|---|
| `veclog import` | 2 or 3 | 4 | 62 | 61.7 |
| `veclog import` | 12 | 4 | 66 | 66.0 |
| Python `insert` | 1, 2 or 3 | 4 | 62 | 61.6 to 61.7 |
| Python `insert` | 12 | 1 | 66 | 66.0 |

With 3 addresses, the import of d25c06e timed out in its first batch (one run).

**Tests.** `TestCallWhoseMessageDelaysTheProbesCompletes`, the same in Python, `TestCallLeavesEachDeadConnection`, `TestLargeMessageIsNotRestartedOnEveryGateway` and `test_ping_that_waits_behind_a_request_closes_no_connection`.

**Cost.** One round trip after each failover. While the link counts as slow, a call on a dead connection whose gateway serves waits for the keepalive, up to 15 s.
Four batches of 4 MiB must still fit into the timeout, and connections share a link equally whatever they carry: at 1 MB/s, the slowest batch took 25 of its 30 s.
