# Many costly searches blocked the cheap ones of their kind

**Found by** a review of the journal (model-run).

**Symptom.** Beside more than 64 preempted searches of the same collection and kind, a cheap search waited until the earlier ones had started.

**Cause.** A preempted search holds a thread and buffers, so their number is limited, and the cost of a search is unknown before it runs.

**Fix.** Only 64 threads of a class, or one for each core, serve searches beyond their first time slice. A further one is aborted after that slice, and starts again when one of those is free.
The other threads thus stay available for new searches. Nothing is aborted while the class's long searches average under 16 slices, because repeating one slice would then cost too much goodput.

The screening of 1,000 costly searches at first delayed another class by a further slice, so a tie between queues now goes to the one that was empty last.

**Tests.** `TestCheapJobRunsBesideManyCostlyJobsOfItsClass`, `TestAbortedJobsCompleteAndRepeatLittleWork`.

**Cost.** An aborted search repeats one slice of 1 to 8 ms.
