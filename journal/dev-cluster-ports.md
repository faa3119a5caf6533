# Ports of a local cluster

A node's command must restart it later, and etcd stores its peer addresses, so ports must be stable. Many clusters
start at once in tests.

| Option | Verdict |
|---|---|
| Bind port 0, close it, pass the number | Any outgoing connection can take an ephemeral port while the node is down |
| Pass listening sockets to the child | The command no longer works by itself, and a dead node would still accept connections |
| A loopback address per cluster | macOS configures only 127.0.0.1 |
| Blocks of 64 below the ephemeral range, locked by a listener on the first port | Chosen: the lock needs no shared file and ends with its process |

The lock does not cover a stopped cluster: each new one would take its block with a probability of 1 in 352. An advisory
symbolic link to the data directory prevents that, and expires when the directory is deleted. If the block is taken
anyway, or the directory is a copy of a running one, the start fails and names the ports.
