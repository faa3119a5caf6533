# A health watch delayed a gateway's shutdown

**Found by** an independent test (model-run), once, and then reproduced by its test.

**Symptom.** With an open `grpc.health.v1.Health/Watch`, a gateway took its whole 11 s to stop.

**Cause.** A graceful stop waits for every call, and a watch ends only when its client cancels it.

**Fix.** At a shutdown, the gateway sends `NOT_SERVING` and ends the watch with `UNAVAILABLE`. The client may receive that status twice.

**Test.** `TestShutdownEndsAHealthWatch`.
