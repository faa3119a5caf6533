# A streamed write kept a gateway running after SIGTERM

**Finder.** A test of each role's shutdown time, written for a gap in coverage (model-run).

**Symptom.** Beside paused log nodes, a gateway still ran 30 s after SIGTERM, where the manual allows it 11 s. A supervisor then kills it, so it records no clean stop, and delays alias switches until `veclog drain --stopped`.
Release d25c06e has the same code.

**Cause.** After 11 s, the gateway calls gRPC's `Stop`, which cancels every call, while `GracefulStop` still waits for the handlers. The handler of `WriteStream` ignored the cancellation, and waited for the result of
each started write. A write's timeout is the client's, up to an hour.

**Fix.** The handler returns once its stream is canceled, when no result can be sent anyway. Its writes end at their deadlines or with the log client, as they did after a failed `Send`.

**Cost.** None.

**Test.** `TestEveryRoleExitsSoonAfterSIGTERM` stops a node of each role under load: in a healthy cluster, beside a paused peer, and with every other node paused. Without the fix, the gateway's last case fails whenever a write is in flight there.
`TestShutdownDoesNotWaitForTheWritesOfACanceledStream` forces that.
