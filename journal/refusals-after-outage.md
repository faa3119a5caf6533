# Inserts were refused for seconds after an outage

**Found by** [our own simulation](search-overload.md#bursts-and-closed-loops), whose test allowed 5 s of refusals.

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

**Open.** The limit does not know an insert's shards. The first trial can be 1.2 s away, and inserts for the unavailable shard can use it up.
`TestAvailableShardsAreServedWithinASecondAfterAnOutage` is expected to fail. More frequent trials would add load to a log that is only stalled; they were not tried.
