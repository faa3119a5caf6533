# Placement

## A greedy step function

| Option | Verdict |
|---|---|
| Rendezvous hashing | Stateless, but uneven (estimate: a standard deviation of 36% of the mean for 768 replicas on 100 nodes), and moves still need state |
| Compute an ideal layout, then converge to it | Two algorithms, and the ideal changes during every failure |
| `Plan(state)` starts only moves that strictly improve zone spread or load | Chosen, and the only one built |

All state of a move is in the placement, so a new coordinator continues it. One balancer serves log replicas,
leaders, query replicas and flush owners. Ties break by name, so a new collection gives each log node few peers,
which keeps its batches large; rebalancing scatters them. Leaders move only within their group, so their counts can
differ by more than one between nodes that share no group.

A property test applies random additions, deaths, drains and reports, checks every transition, and requires
convergence with the best possible zone spread.

## A wrong first rule

The first rule was to move whenever the target stays less loaded than the source was. Adding a 100th node to 4,096
shards then moved 46% more query replicas than the new node received: the nodes of the first shards released too many
and took others back. Now only the most loaded node of a zone releases, and the test bounds the excess at 10%.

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
