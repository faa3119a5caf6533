# Inserts were refused for seconds after an outage

**Found by** [our own simulation](../search-overload.md#bursts-and-closed-loops), whose test allowed 5 s of refusals.

**Cause.** While no insert succeeds, the queue limit writes off its queue every 1.2 s, and admits a few inserts as a trial. Its measurement window still held the last completions from before the outage.
The first success averaged their offsets with its own, which moved the start of the queue back before the inserts that had been written off. Refusals then lasted until the next trial.

**Fix.** Writing off the queue also discards the window's completions. The same applies after a gap in a gateway's traffic. No cost is known.

| Inserts for a shard that stays unavailable after an outage of 30 s | Refusals end within, before | After |
|---|---|---|
| 0 or 2% | 2 s | 0.75 s |
| 50% | 2 s | 2 s |
| 90% | 3.25 s | 2 s |
| 99% | 3 s | 1.75 s |

**Test.** `TestFirstSuccessesAfterAnOutageEndTheRefusals`.

## While one shard stays unavailable

The limit does not know an insert's shards. The first trial could be 1.2 s away, inserts for the unavailable shard could use it up, and their timeouts renewed the overload.

**Fix.** Once no insert has succeeded for 2.4 s and four base latencies, a trial follows every 300 ms. The first success that met no queue ends the overload, and the earlier inserts' timeouts start no other.

Outages of 24 lengths, after which a share of the inserts stays blocked. The table counts those with a refusal more than 1 s after the end:

| Variant | 2% | 50% | 90% |
|---|---|---|---|
| Before | 5 | 14 | 13 |
| Only trials every 400 ms | 0 | 3 | 10 |
| Only trials every 200 ms | 0 | 6 | 24 |
| **Trials every 300 ms, and the first quick success ends it** | 0 | 0 | 2 |

More trials alone failed `TestRefusalsEndAfterAnOutageAlthoughAShardStaysUnavailable`. Shortening the interval after the first write-off also lowered the goodput of a log with a base latency of 2 s below 90%.

**Cost.** During an outage, a gateway admits 128 KiB, or one larger insert, four times as often. It was not measured on a cluster.

**Test.** `TestAvailableShardsAreServedWithinASecondAfterAnOutage`.
