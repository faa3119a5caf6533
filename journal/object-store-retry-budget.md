# A retry budget for the object store

## Problem

A flush node with 256 shards sent 30 PUTs per second to a mock of S3, and 700 while the mock answered 503 SlowDown.
Each operation made six attempts from a backoff of 20 ms, and its shard started another at most 1.28 s later. The rate grew with the number of shards.

## Options

Only the last option was built. The numbers of the others are estimates.

| Option | Result |
|---|---|
| Raise the callers' maximum backoff | 256 shards need 25 s to fall to 10 attempts per second, and recovery then takes as long. Each role has its own loops |
| One circuit breaker or adaptive rate for the client | One failing prefix would slow every other |
| A backoff for each key | The rate still grows with the shards. A compaction also takes a new key for each attempt, and would escape it |
| Queue each failed request for a token | It needs no state for keys. But a waiting upload holds one of 64 permits, so 256 failing shards would delay a healthy one by about 25 s, and the status would learn of a failure only at its probe's timeout |
| **A budget that only failing keys and directories use, without a queue** | Callers' timing and reports are unchanged, because a request beyond the budget fails with the last error |

A key is failing after three consecutive failures, and a directory once three different keys have failed without a success between them.
One key therefore cannot mark its directory. Each success of a failing target admits two more requests, so the rate grows exponentially
after the fault. The successes of healthy keys earn nothing, or their traffic would raise the rate for a throttled prefix.

## Results

| Test | Without the budget | With it |
|---|---|---|
| The cluster above, one run | 700 PUTs per second | 10 |
| Its status during the fault | Not recorded | Critical, and names SlowDown |
| A flush of all 256 shards that starts when the fault ends, one run | Not measured | 1.3 s |
| 1,000 shards in virtual time, with the same or new keys | 2,660 requests per second | 10, and all have uploaded within 6 s of the end |

## A share for each prefix

At first, all failing targets competed at random. An independent test failed every request for 10 s, and then only the uploads of a collection with 128 shards.
A flush of another collection needs several requests in sequence, and each waited for its own turn.

Half of the burst is now reserved for prefixes that have had no retry for a second, and a recovery also earns two credits for its own prefix. For a shard's objects, the prefix is the collection.
Forgetting all failures after a recovery was not built, because that first recovery would still wait for its turn.

| Build | The flush of the healthy collection, twice on one cluster |
|---|---|
| 362a797c | 1.1 s, 0.7 s |
| One budget | 60 s, 131 s |
| With a share for each prefix | 1.1 s, 1.8 s |

## Limits

- Each new key gets three attempts outside the budget, so a fault starts with a burst, and new directories add to the rate.
- The failing targets of one prefix compete for its requests at random, and so do more than ten failing prefixes. A recovered key among 256 such failing ones waits an estimated 25 s on average.
- Permanent errors, such as 403, are not limited. Callers act on them, for example by skipping the erasure of versions, so a remembered one could do harm.
- The budget is per process. A shard still encodes its segment again for each operation.
