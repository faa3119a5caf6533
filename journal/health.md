# Health from what users get

## Problem

The status asked only whether nodes answered and whether shards had a leader, a flush node and fresh replicas. It said
"healthy" while every insert was refused, every upload failed, or a log node's disk hung. That node's `/readyz` was also 200, so
an operator would stop a second one. A stopped node, in turn, made one line for itself and more for every collection.

## Where to measure

| Option | Verdict |
|---|---|
| Nodes publish their state in etcd | Not built: it costs writes on an idle cluster, and is lost with the meta nodes |
| The gateway compares two samples of the counters | Not built: a single `veclog status` has no earlier sample |
| A canary collection | Not built: it writes all the time, and misses limits of other collections |
| Nodes measure when a status request arrives | Chosen. No timer is added. A successful call adds one atomic increment |

Passive counts are not enough. An idle WAL never touches a hung disk, and a query node may not read the object store for
hours, so both have a probe. The disk probe has its own file, because an extra fsync of a WAL file could consume a write error
that the WAL must see. `/readyz` runs it at most every 5 s, and checks that the node's groups have leaders.
That is the only cost on an idle cluster, and only if something polls `/readyz`.

A refusal is reported from the leader's state, so it outlasts the traffic. Checking a record of size zero would not do: usage
stops just below a limit. The leader therefore keeps the size that it last refused.

The leader's own `caughtUp` flag means "within one tick", which would flap under load. The report instead fixes the commit index
and gives followers 0.5 s to reach it.

## One problem per cause

`health.FindProblems` separates faults (of one node) from impacts (on shards and calls), and attributes each impact to the faults of
the nodes involved. Broken links are covered greedily by the nodes with the most of them. A property test stops 500 random sets of nodes and
requires exactly one problem for each.

`optional` fields would have expressed unknown values, but they change the Go field types and drop keys from the JSON, which
breaks existing programs. `unknown_values` lists the names instead.

## Checks

A 150 s chaos run with 95 faults of up to 6 s passed with the assertions, on a shared machine. Overlapping faults can name a node for
another reason, so `--fault-roles` with one role is the stricter form. Five such runs, one for each role, passed with 89 faults in all.
At 8,000 rows/s and a load average of 74 on 32 cores, 30 of 30 status calls reported no problem.

The first upload test waited in vain: its fault rule matched `.parquet`, and segments end in `.arrow`.

## Alerts

`rate(x[1m])` has one sample at the default scrape interval, and so no value. The ranges are now 3 minutes, with a `for` of 3
minutes so that a single increment does not fire. Every alert depended on a live exporter. `VeclogClusterDown` compares a metric with its own
past instead of using `up`, because the job's name is the operator's choice.

## A collection that is starting

Creating 4,096 shards showed "Failing" until they served. The first fix ignored the unwritten shards of a new collection for 10 s, unless any node had a fault.
It still failed on two busy cores: the creation took 35 s, and the busy nodes reported broken links, which ended the exemption.

| Option | Verdict |
|---|---|
| Store in the catalog that the creation is complete | Not built: a new record, which a gateway that dies during the call never writes |
| Ignore new shards whatever has failed | Not built: with every query node dead, the status would claim that no shard has lost a replica |
| **Judge the shard as if it had started on its usable nodes**, for 10 s plus 10 ms a shard | Chosen. A node is unusable if it neither answers nor holds a lease, or cannot load |

A node's own fault is still a warning. A machine so starved that the meta nodes miss the status call's second still shows "Failing", and then has failed.

## What readiness means

A log or meta node is ready as a caught-up voter, and a query node once it has loaded its shards, with their logs and text indexes. A node whose disk hangs is not ready, nor is a log node that lacks space for entries or cannot reach one of its leaders,
a flush node that cannot reach the object store, or a drained gateway.
