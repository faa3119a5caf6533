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

## Tests that still meet a real failure detector

**Method.** A script stopped and continued whole test binaries: for 2.5 s after about 0.6 s of running, or for 2.3 s after about 0.1 s. That made two tests fail.
Reading the tests of `lognode`, the query node's reads, the node leases and the Go client's balancer found five more that can. A stop of the whole process does not starve one node alone.

| Test | Depended on | Now |
|---|---|---|
| `TestRunningVersion1ClusterIsRefusedWithoutAWrite` (failed 3 of 3), `TestElectionFencesThePreviousCoordinator` | A renewal within 3 s | The live node has no lease |
| `TestRegisterNodeReplacesALostLease` | The same | It revokes whichever lease is current |
| `TestStalledTransferTimesOut` (failed 1 of 1) | A poll within the idle timeout of 2 s | It repeats an unobserved call with twice the timeout |
| `TestSlowCallStaysOnResponsiveGateway` | A probe within 2 s | Fake clock, no sockets, the default timeout |
| `TestStoppingNodeTransfersLeadership`, `TestStoppingNodeWaitsForASuccessor` | No false suspicion, and a transfer within 3 s | Both timeouts are 60 s. The script `TestStoppingLeaderTransfersOnceAFollowerIsCurrent` requires 1 s |

A shutdown that does not wait for a successor fails `TestStoppingNodeWaitsForASuccessor` and the script. A client that leaves a serving gateway fails its test.
The changed tests with sockets then passed 5 to 7 runs with stops of 3.2 s. With 12% of the time, in stops of 0.5 s, `lognode`, `querynode`, `gateway`, `metastore`, `logclient` and `client` passed 1 to 7 whole runs.

| Remaining | Detector | Why it stays |
|---|---|---|
| The other clusters of `lognode` | Peer probes, 2 s; pings | They test the wiring of sockets and disks, and wait up to 60 s for progress. Starvation that prevents every commit for that long still fails them |
| The fixture of `querynode` | Freshness, 900 ms | A read that must succeed waits for 2 minutes; a short wait only expects a refusal |
| The other tests of `metastore` and `membership` | Leases, endpoint probes | They need etcd. None failed |
| `TestCallsLeavePausedGatewayAndReturn`, `TestCallsLeaveGatewayThatIsNotServing`, `TestSilentConnectionToTheOnlyAddressIsReplaced` | Probes, keepalive | A false suspicion costs a retry |
| Python's tests of gateway choice and keepalive | The same | gRPC's core has no fake clock. They passed two runs with stops of 0.5 s |
| `test`, `devcluster`, Python's cluster tests | All defaults | They test the shipped configuration in separate processes. Not run under starvation |
