# Admission control

## Problem

The first version refused at three fixed limits: shard backlog, node backlog and queued bytes. Two hot
shards could take the node's whole budget, the disk could fill first, takedowns were refused along with
inserts, and slow query nodes fell behind without limit.

## Dividing a budget

| Option | Result (derived, not measured) |
|---|---|
| An equal share per shard | 64 MiB each at 256 shards. A shard with a tenth of the peak load is refused 5 s into a stall, with the budget almost unused. |
| Max-min fair shares among active shards | Needs a sorted view of all shards across workers. Admitted bytes cannot be taken back, so a shard that starts late still finds nothing free. |
| Dynamic thresholds, as in shared-memory switches: hold at most k times what is free | Chosen. Three counters and a multiplication; something is always left for a newcomer. |

The same rule on free disk space handles nodes that share a disk without their knowing of each other,
because each sees the free space that all of them consume.

**A wrong guess.** We first gave deletes the same rule with limits 1/16 higher. The property test failed on
its first case: a shard that fills its share early is far above the share once others have grown, so its
deletes were refused. Deletes now ignore shares.

**Whose disk?** A leader that checks only its own disk lets a stall fill a smaller follower's. One that
checks every replica stops all writes when another program fills one disk, although a majority is
healthy. We check the followers only while the checkpoint is overdue, which is when the log grows, and a
node that is low on space gives up its leaderships.

**Query lag is a duration**, the age of the oldest unapplied head. A limit in rows that suits 156 rows/s
per shard would refuse a single 10,000-row request.

## Shedding whole requests in the gateway

A 100-row request touches about 83 shards on every log node. If three leaders each admit a third of the
time independently, 1 request in 27 succeeds, while the accepted rows of the others use all the capacity.
Only the gateway can refuse a request as a whole, so a shedder ([since replaced](queue-delay-limit.md)) limits the bytes in
flight to throughput times a target latency.

The first controller aimed at 100 ms and **collapsed**: on a saturated machine, goodput fell from 20,000
to 4,000 rows/s once it began. When the latency without queueing exceeds the target, each lower limit lowers
the throughput from which the next is computed. It noticed that only at its lowest limit. The second aims at
200 ms, and treats a fall in throughput without a fall in latency as base latency.

Simulated at 3 times the capacity, with the capacity varying by a third (`TestGoodputDoesNotCollapseAtAnyBaseLatency`):

| Controller | Goodput at a base latency of 5 / 190 / 700 / 2,000 ms | Maximum latency at 5 ms |
|---|---|---|
| First | 99 / 97 / 59 / 2% | 0.2 s |
| Reacts at 80% of the peak, decay 2% | 99 / 99 / 99 / 99% | 3.2 s: noise keeps raising the limit |
| Reacts at 60%, decay 3% | 99 / 79 / 86 / 82% | 0.7 s |
| Reacts at 70%, decay 5% (chosen) | 99 / 99 / 94 / 98% | 1.2 s |

On real clusters the evidence is mixed:

| Run | With shedding | Without |
|---|---|---|
| Servers on 4 CPUs of a shared, loaded machine, 240,000 rows/s offered, one run each | 190,000 rows/s, acknowledgement p99 1.5 s, refusal p99 263 ms | 40,000 rows/s, p99 16 s, 58 elections; the servers used only 2.4 cores |
| An idle 32-core VM, 2.1 million rows/s offered for 10 s | 552,000 (first run on the VM) and 802,000 rows/s, refusal p99 7.6 and 6.6 s | 757,000 rows/s, no refusal |

The target of 50 ms for a refusal is missed, and at that rate shedding shows no gain. A goroutine dump found about 1,200
requests inside the gateway, while the generator allows 16,384: the queue forms ahead of the admission check, in the generator or
the transport. We guessed that four connections were the limit, but 32 gave the same 7.1 s. Not tried: a generator
on another machine, refusing from the request's headers, and throttling in the client. [overload-latency.md](overload-latency.md) continues from here.

## A bug that the fault tests found

The power-loss test hung once in about 500 runs. We did not capture that run, but reading the client
showed a cause that we then reproduced at will: a restarted log node can get the port that another one
had, and the streams for that other node stayed attached to it. Internal calls now name the node that they expect.
