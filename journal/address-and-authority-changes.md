# New addresses and new authorities

## A rolling restart behind a DNS cache

A restarted pod has a new IP address, and its name keeps the old one for up to 30 s. A query node dials out to load and follow its shards, so it
turned ready while no gateway could reach it. Kubernetes then stopped the other replica.

| Option | Verdict |
|---|---|
| Advertise the pod's IP address | Chosen for the manifests. The metadata delivers it at once. It does not suit etcd's stored peer URLs |
| `minReadySeconds` | Not built: disruption budgets ignore it, and it guesses the cache's lifetime |
| Register a detected IP address beside the name | Not built: behind NAT it names another machine |
| Ready once the node reaches its own name | Useless: a pod's own name is in its hosts file, and caches differ between machines |
| Ready once every live node reaches it by name | Chosen for every node that advertises a name, with a limit of 90 s |

A stale name can also lead to another node that has taken the address. That node rejected each call, but the connection stayed
open for good. The first fix closed the caller's connection during the readiness check. The test, which passes addresses
between restarted nodes, then never became healthy. The likely cause is a caller that restarted at the same time and was never asked. Now the
server closes any connection that carries a misdirected call.

The test gives each node its own hosts file in a mount namespace, and restarts one node of every role at once. Its first
run hung because Linux sends the parent-death signal when the forking thread ends, and other tests end threads.

With `-dns-cache-duration 30s` on a shared machine, no request failed in three rounds of restarts. The slowest insert and search together
took 166 ms when all nodes advertised names, and 154 ms with the manifests' settings.

Kubernetes cannot order the updates of several StatefulSets, so they use `OnDelete` and a script.

## A new certificate authority

Our own listeners and dialers read the current authorities for each handshake. etcd builds the pools of its peer listener and
peer transport once, and `transport.TLSInfo` has no callback for them.

| Option | Verdict |
|---|---|
| Serve the peer handler on our listener | Covers only one direction; the dialer still cannot be replaced |
| Tunnel peer traffic through a local proxy | Changes the stored peer URLs, and opens a plain-text port |
| Restart the embedded member | Chosen. The path exists for rejoining, and meta nodes are not on the data path |

Members restart 3 s apart, in the order of their IDs, because a shared directory changes for all at once. During the three steps
of a rotation under load, 41,522 rows were acknowledged and no call failed.

## What the meta nodes do

When `ca.crt` changes, each meta node restarts its
embedded etcd member, 3 s after the one before it, and fails `/readyz` meanwhile. Replacing `ca.crt` and `node.pem` in one step also works, but
nodes cannot open new connections to each other until both have the new files.
