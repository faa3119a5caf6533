# Placement

## A greedy step function

| Option | Verdict |
|---|---|
| Rendezvous hashing | Stateless, but uneven (estimate: a standard deviation of 36% of the mean for 768 replicas on 100 nodes), and moves still need state |
| Compute an ideal layout, then converge to it | Two algorithms, and the ideal changes during every failure |
| `Plan(state)` starts only moves that strictly improve zone spread or load | Chosen, and the only one built |

All state of a move is in the placement, so a new coordinator continues it. One balancer serves log replicas,
leaders, query replicas and flush owners. Leaders move only within their group, so their counts can
differ by more than one between nodes that share no group.

A property test applies random additions, deaths, drains and reports, checks every transition, and requires
convergence with the best possible zone spread.

## A wrong first rule

The first rule was to move whenever the target stays less loaded than the source was. Adding a 100th node to 4,096
shards then moved 46% more query replicas than the new node received: the nodes of the first shards released too many
and took others back. Now only the most loaded node of a zone releases, and the test bounds the excess at 10%.

## Scattering log groups

Ties first broke by name, to give each log node few peers and so large batches. The groups then formed disjoint triples of nodes. A failed or
slow node's leaderships fell on two others, and one connection carried a whole copy of a leader's bytes, enough to fill it. Among equally loaded
nodes, a new group now prefers those that share the fewest groups. With four groups a node in three zones:

| Log nodes | 6 | 9 | 12 | 30 |
|---|---|---|---|---|
| Leader-to-follower links, by name (most groups on one) | 12 (4) | 18 (4) | 24 (4) | 60 (4) |
| Scattered | 20 (4) | 28 (4) | 67 (3) | 229 (2) |

The costs are more probes, smaller batches, and more pairs of nodes whose joint loss stops some group. A leadership moves only within its group,
so `balanceLeaders` searches for chains of moves to keep the leader counts even.

A repair whose source returns before it ends is now reversed. Otherwise the replica was copied away, and then back by rebalancing.

## Size

A placement is one key, so each change is atomic. With 4,096 shards and 120-character names it would be about 4.6 MB
(estimate), above etcd's 1.5 MiB request limit. gzip solves that without making every reader resolve node indexes.

Single runs on a shared, loaded machine (load average up to 180):

| Case | Time |
|---|---|
| One `Plan` call, 100 nodes in each role, 4,096 shards (before the rule above) | 114 ms, so a stable cluster is not planned again |
| Start of 100 processes (24 log, 60 query, 12 flush) | 2.0 s |
| Create 4,096 shards on them, until usable | 5.9 s |
| Drain a log node (512 empty groups), a flush node (341 shards) | 3.8 s, 1.6 s |
| CPU of the three meta nodes just after the create, at 8 requests a second per node | About 0.9 core |

## Drain marks outlive the node

If the mark ended with the lease, a drained node that its supervisor restarts would take replicas back just before
its machine is removed. The cost is that a reused name needs `veclog drain --cancel`.

## When replicas move

A node's lease ends after 3 s. A flush node's shards then move, and
the replicas of a log or query node are rebuilt elsewhere after `--replacement-delay` (10 s). A large query node gets 5 s for each GB of its segments, up to 10 minutes, so that a reboot moves nothing; drain it if it will not return.
A shard whose query replicas are all down is loaded on another node at once. That move is canceled if a replica returns first.

A flush node also loses its shards if it alone cannot use the store, if its disk hangs, or if it reaches fewer log nodes than another.
If only its seals, compactions or deletions failed, it gets shards again after 5 minutes or a restart.
