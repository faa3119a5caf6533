# The meta nodes had no quorum for a minute after a partition

Found by a model-run test with one network namespace for each node. After a partition of 56 s had ended, the meta nodes lacked a quorum for 52 s more.

## Cause

The receiver of each Raft stream dials it, and etcd intends a read timeout of 5 s on that connection. `transport.NewTimeoutTransport` sets the timeout in `http.Transport.Dial`,
but `NewTransport` has already set `DialContext`, which takes precedence (etcd 3.7.4 and 3.7.5). The receiver therefore waits until the sender's next retransmission, whose delay has doubled throughout the partition.

## Options

| Option | Assessment |
|---|---|
| `TCP_USER_TIMEOUT` on the peer listener | The sender closes its end, but the receiver learns of that only from its keepalive probes, which are 15 to 30 s apart. Pooled connections of the pipeline stay stuck |
| Replace the transport's dialer, or register another round tripper | `etcdserver.NewServer` starts to dial before it returns, so the long-lived first streams keep the old dialer. Replacing the field is also a data race |
| Remove and add the peer after a silence | `RemovePeer` panics if etcd has removed that member meanwhile |
| A patched copy of etcd's transport package | A fork to maintain for one line |
| **Find the sockets by their remote port once a second, and set a user timeout and keepalive probes** | Chosen. It uses none of etcd's private fields, and can be deleted once etcd applies its own timeout. It works only on Linux, like the timeout of the other connections |

## Result

In the same scenario, a flush call succeeded and a restarted gateway was ready 1.6 s after the links returned (one run).
`TestMembersReplaceSilentPeerConnections` attaches a filter that drops every packet to the members' sockets. It passes in 7.5 s, and without the fix the quorum was still absent after 60 s.
