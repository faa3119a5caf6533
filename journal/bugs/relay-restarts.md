# A return from a relay restarted a large message

**Found by** our own [reasoning about relays](../broken-links.md), and then reproduced with gRPC on a simulated clock.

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

## gRPC's keepalive closed the connection

**Symptom.** At 0.5 MB/s behind a queue of 8 MiB, a message of 8 MiB did not arrive in 60 s, nor one of 64 MiB in 18 minutes.

**Cause.** gRPC closes a connection that has received nothing for 10 s, if its ping then waits 2 s in the send queue. The timeout was that short only because gRPC also makes it the TCP user timeout, on which failovers depend.

**Fix.** A client's keepalive timeout is 20 s, and its handshake restores the user timeout of 2 s. A broken link still ends a connection as before, because nothing acknowledges the ping's packet. The message now takes 24.5 s on the simulated clock.

**Cost.** An idle connection to a paused node closes after 30 s instead of 12 s. The failure detectors do not wait for that. A send queue of over 20 s still restarts a message, and `TestLargeMessageOutlastsASendQueueOfThirtySeconds` is expected to fail.
That takes a link below 0.4 MB/s behind 8 MiB. A keepalive timeout of 60 s, as long as the longest write, did not make the test pass: the relay's longest ping timeout of 32 s then restarts the message.
Raising that too only moves the limit, and the link would notice neither a hung relay nor a healed direct route for a minute. The cause is that of the [second hung relay](#open-a-second-hung-relay), and so is the only real fix.
The server's timeout is unchanged, because gRPC sets that socket option after its last hook, and a log client pings while it receives a large response.

**Tests.** `TestLargeMessageOutlastsTheKeepaliveInterval` failed without the fix. `TestBothEndsOfANodeConnectionHaveTheUserTimeout` covers the socket option.

## Open: a second hung relay

A second hung relay within 10 s delays a write by 5.3 s, and the first by 1.8 s, because the backoff has raised the ping timeout. A ping cannot distinguish a hung relay from one behind a large message.

| Option | Result |
|---|---|
| Raise the ping timeout only if the direct route answered | Tried. The second failover took 1.8 s, but 64 MiB no longer arrived in time at 12.5 or 2 MB/s (11 and 63 tunnels), nor in any case of the table above |
| Raise it only if much data is unanswered | On paper. It would pass the test, which is idle, but under load writes also pile up before a hung relay |
| The relay reports the bytes that its target has acknowledged | Would remove the backoff. Not built: it needs a new protocol and Linux's socket statistics on every relay, to shorten a delay that takes three faults within 10 s |

`TestSecondHungRelayIsLeftAsFastAsTheFirst` is expected to fail.
