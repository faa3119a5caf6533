# A broken link to one log leader

Log nodes detect only each other's failures. A gateway that lost its link to one leader, while the other two log nodes still reached
it, failed every write that touched that leader's shards for as long as the fault lasted. With 256 shards, that is nearly every batch. A query
or flush node in that position stopped following those shards.

| Option | Assessment, on paper |
|---|---|
| Ask for a leadership transfer | Two callers with different broken links would move the group back and forth, at everybody's cost |
| Report `NOT_SERVING`, so that clients change gateway | No help for one gateway, HTTP callers or consumers |
| Followers forward appends and head requests, and serve the subscriptions | Three mechanisms, and followers would have to announce their leaders |
| **Tunnel the connection's bytes through another log node** | Chosen. No protocol changes, and a stream that moves is just a broken stream, which every caller already handles |

A relay connects only to registered log nodes, by name, with its own credentials.

## Detection

A heartbeat every 100 ms on each link would be 21,000 messages a second for 70 callers and 30 log nodes (estimate). Instead, every response counts as
proof, and a link is pinged only after it falls silent, or every 3 s when idle. The route changes only if the node answers through the relay and
still does not answer directly, so a dead or paused node causes no change.

`veclog bench failover --fault-kinds broken-log-link`, 40,000 rows/s, three runs:

| Node that is cut off | Longest acknowledgement | Longest time until findable |
|---|---|---|
| Gateway | 609, 726, 731 ms | 563, 35, 44 ms |
| Query | 19, 183, 177 ms | 601, 601, 599 ms |
| Flush | 21, 72, 93 ms | 11, 47, 26 ms |

No request failed. Without the relay, the regression test's load makes no progress.

A gateway that cannot reach a flush node had the same kind of fault: every flush call failed, although the shards were being sealed. The gateway now also
reads the manifests, so such a call takes about one seal interval.

## A large message restarted forever

`TestRequestsAtAndAboveLimits` once timed out on a 64 MiB insert while its gateway changed route three times. The cause is
not limited to a loaded machine. A ping waits behind the message, so the direct route looks broken while a new, idle tunnel answers.
The change of route restarts the message in the tunnel. Now the tunnel's pings are late and the direct route is idle, so the link
returns within 0.75 s, and so on. A large record on its way to a subscriber is exposed to the same cycle.

| Option | Assessment |
|---|---|
| Count completed socket writes as progress | On paper: writes to a dead link also complete until the send buffer is full |
| Allow more time for each byte sent | On paper: it misses the receiving direction, and delays a real failover at peak |
| Ping on a second connection | On paper: it would miss the failure of the one connection that matters |
| **Each use of a relay multiplies the ping timeout and minimum duration of the next by 8, up to 64** | Chosen. The first failover is as fast as before |

`TestLargeMessageCrossesSlowLink` sends 64 MiB through an 8 MiB send queue, on a simulated clock:

| Rate | Transfer alone | Before | After | After, with the direct route broken |
|---|---|---|---|---|
| 20 MB/s | 3.4 s | Not in 2 minutes (35 tunnels) | 3.9 s | 3.9 s |
| 12.5 MB/s | 5.4 s | Not in 2 minutes (102 tunnels) | 7.4 s | 7.4 s |
| 2 MB/s | 34 s | Not in 2 minutes (90 tunnels) | 70 s | 41 s |

The cap keeps a relay for at least 48 s, so a message that needs longer than that can still restart; a write times out after 60 s anyway.
The price is that the link notices a hung relay after 4 s instead of 0.5 s if it left another within 10 s before, and after 32 s if it left two.
