# Meta nodes never replace connections that a proxy has stalled

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** If a TCP proxy stops forwarding the open connections between meta nodes, they have no quorum until those are closed. Restart the proxy.

**Cause,** by reading. etcd 3.7 ignores its read timeout on dialed connections. `expireSilentPeerSockets` substitutes TCP timeouts, which the proxy's acknowledgements satisfy. Nothing notices that a stream's heartbeats have stopped.

**Test.** `TestMembersReplaceConnectionsThatAProxyHasStalled`, expected to fail.
