# A return from a relay restarted a large message

**Found by** our own [reasoning about relays](broken-links.md), and then reproduced with gRPC on a simulated clock.

**Cause.** On a slow link, pings wait behind a large message, so the link moves to a relay. The direct route is then idle and answers, and the return to it restarted the message.
The backoff only made each stay on a relay longer.

**Fix.** A link stays on its relay while the relay's pings are late and no response has arrived.

| 64 MiB at | Send queue | Transfer alone | Before | After |
|---|---|---|---|---|
| 2 MB/s | 8 MiB | 34 s | 70 s, over the write timeout of 60 s | 41 s |
| 0.5 MB/s | 1 MiB | 134 s | 161 s | 137 s |
| 0.5 MB/s | 256 KiB | 134 s | 239 s | 137 s |

**Cost.** An unused link stays on a relay with a round trip of over 250 ms until its next response.

**Test.** `TestReturnToTheDirectRouteRestartsNoLargeMessage`.

## Open

Both tests are expected to fail. In both cases a ping cannot distinguish a slow connection from a dead one. That needs the socket's count of acknowledged bytes, which was not tried.

- **gRPC's keepalive closes a connection** that receives nothing for 10 s, if its ping then waits 2 s in the send queue. At 0.5 MB/s behind a queue of 8 MiB, a message of 8 MiB did not arrive in 60 s, nor one of 64 MiB in 18 minutes.
  With a keepalive interval of 1,000 s, the first took 25 s. A longer timeout would delay every failover, because gRPC also makes it the TCP user timeout. Test: `TestLargeMessageOutlastsTheKeepaliveInterval`.
- **A second hung relay** within 10 s delays a write by 5.3 s, and the first by 1.8 s, because the backoff has raised the ping timeout. Test: `TestSecondHungRelayIsLeftAsFastAsTheFirst`.
