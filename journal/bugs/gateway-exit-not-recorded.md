# A gateway's clean exit was not recorded just after a meta node's failure

**Found by** a full CI run: `TestRollingRestartBehindStaleNamesFailsNoRequest` once saw no healthy status for 2 minutes after the last restart.

**Symptom.** A gateway got SIGTERM and returned at another IP address. The status said "gateway-0~ID may still run" until an operator declared it stopped, and `recover` failed meanwhile. No data was at risk.

**Cause.** The exit was recorded by one attempt of 0.5 s, on the selected meta endpoint. A node notices the failure of that endpoint only after a second or two, and stops probing when it exits.

**Wrong guesses.** The test did not print the problems, and 136 reruns passed, so we suspected the report of meta nodes' broken links. Then we suspected the test's hosts file, which Go can cache between the change of its time and that of its data.
That race is closed too, but we never saw it. The run's log gave the cause: every user of the stopped meta node had logged "changed meta endpoint", except that gateway.

**Reproduction.** With the gateway stopped directly after the meta node, 2 of 4 runs of that test failed with the message above. With the fix, 12 of 12 passed.

**Fix.** The exit is sent to the other endpoints too, and repeated. A gateway tries for 3 s, which outlasts an election.

**Cost.** Without a meta quorum, a gateway's exit takes 3 s instead of 0.5 s.

**Test.** `TestGatewayRecordsItsExitAfterAFailureOfTheSelectedEndpoint` failed before the fix, for a hung endpoint and for an election.
