# Log tests under CPU starvation

**Problem.** Under the race detector on a loaded machine, the in-process clusters of `internal/lognode` suspected
healthy peers. In one run, a node with a full disk won the resulting election, which a test did not expect. With less
CPU, no write committed for 60 s.

**Measurements.** Copies of the race binary ran pinned to two cores of a shared machine, four clusters in each copy.

| Failure timeout | Copies | Result |
|---|---|---|
| 400 ms | 3 | 7 failed tests in 2 minutes; stopped |
| 2 s | 3 | All 99 tests passed |
| 400 ms and 2 s together | 2 + 2 | After 200 s: 355 and 417 probe timeouts against 51 and 44, and 2 failed tests against 0. After 260 s, 6 tests had also failed with 2 s |

**Cause.** One cluster uses about 0.2 cores under the race detector, and the failing runs gave it about 0.1. A probe
timeout replaces the connection, and the handshakes delay further probes. With six copies, most runnable goroutines
belonged to gRPC's transports and connection attempts.

**Decision.** The in-process clusters use 2 s; the multi-process tests keep the default. This moves the threshold and
does not remove it. Not tried: timeouts that grow after a false suspicion, in the probes and in the log client's pings.

## Independent reading of the test changes

The longer timeouts in the log and query node fixtures bound only waits. The small-disk test is slightly weaker: after any counted peer failure it lets log-0 lead for a while,
though it still requires another leader to answer and to give the expected refusal.
