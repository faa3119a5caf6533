# Frequent bursts prolonged an overload

**Found by** a [reading of the overload rules](../search-overload.md#bursts-and-closed-loops) (model-run), and then reproduced on a simulated clock.

**Symptom.** Bursts of 110 ms of work, 250 ms apart, caused no refusal. After one overload, a part of each was refused: 1,688 inserts or 1,704 searches in the 6 s that began 6 s after it.

**Cause.** An overload lowers the queue limit, and each refusal renews the overload. Only 300 ms of a short queue without an interruption ended it.

**Fix.** Both gates share `idleBalance`, which subtracts a quarter of the time with a long queue from the time with a short one. The overload ends at a balance of 300 ms.
The first version subtracted all of that time, and bursts at 80% of the capacity then still prolonged the overload.
Rejected on paper: renewing the overload only if the refused work would also exceed the higher limit. Clients with a window hide that work, so their queue would grow to 600 ms again.

**Cost.** A true overload whose queue is short for over a fifth of the time returns to the higher limit until its next refusal. The existing simulations pass unchanged. It was not measured on a cluster.

**Tests.** `TestFrequentBurstsDoNotProlongAnOverload` and `TestBurstsNearTheCapacityDoNotProlongAnOverload`.
