# Forked Python workers crashed while a gateway was paused

**Found by** an independent test of the clients (model-run), on d25c06e with PyPI's grpcio.

**Symptom.** About 2% of the children died of SIGSEGV or SIGABRT in their own `Client`.

**Cause.** gRPC skips its fork handlers during a call. The client counted its calls, but not the probes of a failed gateway, which outlive them.

**Failed attempts.** Counting probes as calls, so that the child raises `RuntimeError`, still crashed 3 of 232 children: they die in gRPC's own threads, without using it.
A private subchannel pool changed nothing (3 of 120, and 3 of 136).

**Fix.** The parent waits for its probes before it forks. That delays a fork by up to 0.3 s while a gateway does not answer.

**Test.** `test_no_probe_is_in_progress_during_a_fork`.
