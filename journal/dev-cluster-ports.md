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
symbolic link to the data directory prevents that, and expires when the directory is deleted.

## Changing ports

At first a directory whose block was taken could not start. Nor could a copy beside its original, or a test fixture.
The obstacle is etcd: `MemberUpdate` needs a quorum, and the members can only find each other at their old addresses.

| Option | Verdict |
|---|---|
| `--force-new-cluster` on one member, and the others rejoin | It discards entries past that member's stored commit index, which after a crash can include a committed manifest |
| A fixture with one meta node | Tests less, and leaves the defect |
| Edit the `members` bucket of each stopped member | Chosen. etcd 3.7 loads members from there and ignores replayed changes that it has applied. Logs and votes stay intact |

The node records in etcd still hold the old addresses until each node registers again. A copy has the original's cluster
ID and node names, so the identity check would accept its Raft messages. Records therefore carry an address generation,
and a node dials none of a lower generation.

## The stored data directory

The archive is of a killed cluster, so opening it also runs recovery. It must hold log snapshots, so its generator waits for a
truncation after each flush. A first version waited for the stored-entries gauge to fall, and hung once: that gauge is sampled
periodically, so its value before the flush need not include the write. The generator now waits on a counter of truncations.

We expected an archive's `request_id` to expire after five minutes, and first accepted either outcome of a resend. A 20-minute-old
archive still recognized it, because log time stops with the cluster, so the test requires that a resend has no effect.

## A wider ephemeral range

We assumed that Linux's ephemeral ports start at 32768. On other test machines they started lower, and most starts of 100 nodes
failed with "address already in use". The allocator now reads the range and prefers blocks outside it; 12 of 12 starts then succeeded.

## A copy that dialed the original

`TestCopyOfDataDirectoryRunsBesideOriginal` failed in 4 of about 30 runs on a loaded machine, always on an etcd client port. The first guess, a stale client of another test, was wrong.
On a restart etcd replays each member's old announcement into memory, though not into the database that we had rewritten. Until that member announced itself again,
nodes discovered its old address in the member list. A member now reloads the addresses from its database after catching up, before it accepts clients.
