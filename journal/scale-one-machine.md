# 100 node processes and 10,000 connections

We looked for costs that grow with the square of the node count. [The measurement history](measurement-history.md#node-count) has the final figures.
A first run on a shared, loaded machine showed 0.4, 1.5 and 4.1 idle cores at 11, 25 and 50 processes.
The rest ran on an otherwise idle 8-core virtual machine.

## Head polls

Each query node polls the leaders of its shards ten times a second. Shards went to query nodes in rotation and to log
groups by remainder, so nearly every query node polled every log node. A new collection's assignments are now permuted so that
the shards of a log group share their query and flush nodes. Loads stay the same, so the balancer needed no change.

With 1,024 shards, 120 groups and 30 log nodes, over three alternating runs:

| Query nodes | Assignment | Idle cores | Anonymous memory | Time to create the collection |
|---|---|---|---|---|
| 41 | Rotation | 6.9 to 7.4 (saturated) | 4.0 to 4.1 GiB | 10 to 16 s |
| 41 | By log group | 5.8 to 6.1 | 2.5 to 2.6 GiB | 2.1 to 3.0 s |
| 40 | Rotation | 4.3 to 4.7 | 2.1 to 2.2 GiB | 2.0 to 3.4 s |
| 40 | By log group | 5.7 to 6.0 | 2.6 to 2.7 GiB | 3.0 to 4.1 s |

We measured 40 nodes first, and the change looked like a loss. There, 20 pairs of nodes divide 120 groups, so rotation is aligned by
coincidence; we think that a pair's groups then also share three leaders instead of six or seven. Ordering the groups by leader
should recover that quarter, and is not built. Later moves do not preserve the alignment either.

## 10,000 connections

Every run with one client of 10,000 connections collapsed. We first blamed the loaded machine, then the 8 cores; it also
collapsed against 36 separate machines. The cause was in the client. Each connection had a monitor that probed its gateway whenever a
call took 50 ms, and one late probe canceled the calls on all connections to that gateway. There is now one monitor per gateway.

| 8,000 rows/s for 10 s, two gateways | Acknowledged rows/s | Median | Failed writes | Generator CPU |
|---|---|---|---|---|
| A monitor per connection | 3,200 | 5,000 ms | 4,130 | 86 s |
| A monitor per gateway | 7,970 | 18 ms | 0 | 12 s |

The p99 is still 1.2 s in that run, which includes opening the connections.

## Missed: an idle cluster within 0.3 core

The default cluster idles at 0.59 core on that machine (log 0.25, meta 0.16, query 0.13), and at 0.40 on the shared one. Cutting
[etcd requests](metadata-client.md) by 72% saved 0.07. The rest is probably timers and head polls, each of which wakes several threads.
