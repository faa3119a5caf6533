# A job at the thread limit blocked the jobs that held the threads

**Found by** the [third review](../code-review.md) (model-run).

**Symptom.** An older job asked for a thread while its class had all of them. Preempted jobs queued behind it, so none finished before its deadline.

**Cause and fix.** The scheduler examined only the first request of a queue. It now takes the first that can run. At the thread limit, that walks the queue, whose length admission bounds.

**Test.** `TestJobAtTheThreadLimitDoesNotBlockTheJobsThatHoldThreads`.
