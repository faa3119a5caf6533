# Mirror groups and the routing of index searches

## Problem

A query node's inverted lists span all its shards. Gateways read half of each node's shards from it, so both default nodes chose the same lists,
scanned every entry and discarded half. With more nodes, replicas that are scattered make it impossible to cover the shards with half of the nodes.

All figures are from a shared machine, with 200,000 rows and 256 shards.

## Routing

| Option | Verdict |
|---|---|
| Lists for each half of a node's shards | Not built: twice the calls and choices of lists, and a failover changes the halves |
| One fixed node of each pair | Not built: the mirror is idle, and its page cache cold when it is needed |
| The node with the fewest unanswered calls, with random ties | Chosen |

Three alternating runs of `bench production --rows-per-s 0 --searches-per-s 1000`, without filters, on two nodes:

| For each search | Split between both | One mirror |
|---|---|---|
| Entries scanned | 13,300-13,900 | 5,500-5,900 |
| Query node CPU, µs | 1,510-1,980 | 930-1,110 |
| Recall | 0.976-0.980 | 0.958-0.972 |

The split scanned more than twice as much and had a higher recall, probably because each node widened its search for its own half.

A node that fails at once would look idle, so a failed call counts as unanswered for another second. Hedging needed no change: it already treats a lone call as
comparable, and probes a node after 20 ms. In `bench chaos-index --query-nodes 5` with six kills and two pauses of query nodes, the slowest search took 263 ms.

## A mirror that lags

Each search requires the positions that earlier ones saw, so it waited whenever the other mirror had applied a record first.
Now the first call is *tentative* unless a token or strong consistency asks for more: the node answers all shards or none, without waiting, and the mirror is next.

| Searches that waited (`veclog_query_view_wait_seconds`) | Waiting | Tentative |
|---|---|---|
| 40,000 rows/s and 3,000 searches/s, 64 dimensions, load average 50-80 on 32 cores: at all | 5.6%, 8.7%, 25% | 0.6%, 0.9% |
| The same: over 16 ms | 1.3%, 1.1%, 20% | 0.2%, 0.1% |
| 10,000 rows/s and 2,000 searches/s, load average 30-40: at all | 0.18-0.24% | 0.02%, and 0.1-0.2% redirected |

The overloaded runs had a search p99 of 99, 99 and 401 ms without it and 165 and 173 ms with it, which follows the other load and decides nothing. The calmer ones had
7.8-13.7 ms and 6.4-8.2 ms. The first plan was a wait of 1 or 2 ms, but only 10-20% of the waits in the overloaded runs ended within 1 ms. A partial answer would cost two scans.
A redirect does not count as a failed call: at 100 a second, that second of penalty would hide the real load.

## Placement

| Option | Verdict |
|---|---|
| Lay the nodes out in two rows by capacity, and make each column a pair | Not built: an odd count gives one long chain, and a new node shifts every boundary |
| Derive the groups from the placement in every plan | Not built: a shard that changes groups is in both for a while, which changes the input |
| Store the groups, form them again when the nodes change, and balance within each as before | Chosen |

Groups are formed by exchanging nodes, for zone spread first, then capacity without double scans, then the shards that need not move. A group that lacks a zone, or whose
nodes fit beside a larger node, is dissolved. An odd node makes a group of three, where a search scans 4/3 of the shards: the three serve 2.25 times what one node
does, against 2 with one left idle. A plan that forms groups of 100 nodes with 4,096 shards took 97 ms, no more than any other.

| Replicas moved, in the model | Moves |
|---|---|
| Create an index, 512 replicas on 3, 4, 6, 8 or 16 nodes | 0, because a new collection already forms pairs |
| The same on 7, 9 or 33 nodes | 119-154 |
| One of 18 nodes dies; it returns (a node holds 113-120) | 214; 210 |
| A 19th node; a 20th (102-107) | 155; 193 |

Only collections with an index are mirrored. A lost node doubles its mirror's searches until the repair, and a change of nodes moves 1.5-1.9 times the minimum.
Exact searches would gain nothing for that. For an index, scattering is no safer: every node then scans for every search, which is what a mirror does only after a failure.
