# Slow probes and reconnections sustained each other

## How it showed

[Log tests under CPU starvation](../log-tests-under-cpu-starvation.md) committed nothing for 60 s, and only the tests' timeout was raised. A reading of the journal (model-run) listed it as open.
We reproduced it without starvation, by delaying each socket write between log nodes by 1.5 failure timeouts: no commit for 60 s.

## Cause

A probe timeout replaces the connection, and both the handshake and the first response had fixed time limits. A cluster that was slower than those never got a working link again.

## Fix

- After two probe streams in a row that time out soon after their handshakes, the link's timeout doubles with each further one, up to 16 times. It returns to its value after 30 prompt probe intervals (3 s).
- A link keeps one connection whose handshake is late, and uses it once it is ready. It still dials anew each time, because a longer limit would delay the end of a partition by TCP's retransmissions.

Our first attempt had only the first part, and counted only streams with a response. It failed 8 of 8 runs. With both, `TestGroupCommitsWhileEveryProbeIsSlowerThanTheFailureTimeout` passed 8 of 8, in 10 to 14 s.

## Cost and limits

For 3 s after such a period, or after a peer's slow start, a pause of that peer is detected later. A handshake must still take less than gRPC's limit of 3 s. The log client's pings are unchanged, and the runs under real starvation were not repeated.
