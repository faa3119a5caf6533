# Slow senders filled the insert credits

**Symptom.** On a cluster with an idle log, 200 HTTP senders a second stalled in bodies of 400 KB, and 58% of the other inserts were refused. Before [the credits](../insert-credits.md), none was.
In the gate's simulation, senders that merely took 1 s for each body had two thirds of their inserts refused at 40% of the capacity, for as long as they sent.

**Cause.** A slow body counted for 250 ms. In an overload, the credits cover 200 ms of the throughput plus the shortest recent transfer, which one fast sender sets to nearly zero.
Slow bodies therefore used more credits than their throughput earned, and the throughput fell to the floor of 16 credits, about 70 inserts a second.

**Fix.** A body counts for 150 ms, so the throughput of slow senders grows until the overload ends. The test is `TestCreditsOfSlowSendersProlongNoOverload`.

**Cost.** A saturated gateway also receives slowly, and now grants more credits, so its accepted HTTP inserts take longer. These are three alternating runs of `tools/overload/run` with the flags of that entry, on three cores of a machine with a load average near 100.

| Load | Goodput at 250 ms, % | At 150 ms | Median latency at 250 ms, ms | At 150 ms | Failed calls at 250 ms | At 150 ms |
|---|---|---|---|---|---|---|
| gRPC, 10x | 122, 94, 96 | 97, 98, 101 | 331, 336, 469 | 431, 313, 441 | 0, 0, 0 | 0, 0, 0 |
| gRPC, 2,000 callers | 101, 100, 65 | 90, 87, 117 | 271, 413, 430 | 301, 454, 313 | 0, 0, 0 | 0, 0, 0 |
| HTTP, 10x | 80, 83, 76 | 93, 105, 91 | 253, 233, 218 | 424, 604, 271 | 0, 0, 0 | 0, 0, 0 |
| HTTP, 2,000 callers | 56, 67, 65 | 52, 77, 57 | 296, 235, 255 | 420, 436, 296 | 1, 0, 0 | 0, 6, 2 |

**Open.** Bodies that never arrive earn no throughput. Once they exceed both 16 credits and 8 MiB in 150 ms, they still start an overload: `TestFrequentStalledSendersCauseNoRefusalBesideAnIdleLog`.
A fix must tell a stalled sender from a saturated gateway. These options were rejected on paper:

| Option | Reason |
|---|---|
| Count a body only briefly while the log and the cores are idle | A thin link, or a CPU quota, looks the same. More credits would there make every body time out |
| Stop counting a body once a later one has arrived | It passes the test only because a fast insert arrives every 50 ms, and on a saturated gateway bodies overtake each other at random |
| Share the credits among the senders' addresses | A load balancer hides those |
