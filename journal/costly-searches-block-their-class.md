# Many costly searches block the cheap ones of their kind

**Found by** a review of the journal (model-run).

**Symptom.** Beside more than 64 preempted searches of the same collection and kind, a cheap search waits until the earlier ones have started.

**Cause.** A preempted search holds a thread and buffers, so their number is limited, and the cost of a search is unknown before it runs.

**Fix.** Open, and not attempted. A fix must abort or refuse a search that proves costly while the threads are taken.

**Test.** `TestCheapJobRunsBesideManyCostlyJobsOfItsClass`, an expected failure.
