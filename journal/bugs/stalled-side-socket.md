# A stalled side socket failed a third of all inserts

**Found by** three independent model-run tests: a proxy stalled one connection, a link dropped packets above 1,400 bytes, and a firewall dropped new connections.
Each failed the inserts for one log leader's shards for as long as it lasted. Release 362a797c recovered from all three.

**Cause.** Streams had moved to [sockets of their own](../write-path-cpu.md), while the keepalive and the relay's pings stayed on the gRPC connection, which worked.

**Fix.** Every 250 ms, the client asks the server for its byte counts on the socket's gRPC call. If one end waits for bytes that the other has sent during four answered polls, the socket has stalled.
A socket that cannot be opened is the same case, because its preface counts as sent. All streams to that node then use plain gRPC for five minutes.
There they share the pings' connection, so the relay handles a fault of the whole link as it did before.

| Rejected, on paper | Reason |
|---|---|
| Remove side sockets | They save 12-13% of the write path's CPU time, and a rolling upgrade needs their server anyway |
| Heartbeats inside the socket | They wait behind a slow receiver, and cannot tell a stalled socket from a paused node |
| The server pushes its counts | After a pause of the client, the queued reports look like a stall |
| Move only the stalled stream | Small responses on another side socket keep the link from being pinged |

**Tests.** `TestStalledSocketMovesAllStreamsToPlainGRPCAndBack`, `TestCallUsesPlainGRPCIfItsSocketCannotBeOpened`, and against false alarms `TestIdleSocketAndSlowReceiverAreNoStall`.

**Cost.** Four small round trips a second for each stream. A lasting fault delays calls by about 1.3 s every five minutes, when the sockets are tried again.
Streams to a node of 7578b9bf, which answers no poll, use plain gRPC. The status does not report a fallback; the node logs it.
