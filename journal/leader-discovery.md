# How gateways and consumers find a log leader

## Problem

A paused or partitioned leader keeps its TCP connections open and answers nothing. Appends,
subscriptions and head requests that wait on it must move to its successor within the one-second
failover budget, of which the election already takes a large part.

## Options

These were compared on paper; only the last was built.

| Option | Delay after the election | Cost |
|---|---|---|
| Leader hints in rejections | A paused node sends no rejection, so each client needs a timeout and then probes the other replicas | Three more failure detectors (append, subscribe, heads), each of which fires falsely under load and then doubles the traffic |
| Leaders publish themselves in etcd | One etcd commit and watch | Failover stops working while the meta nodes are down, and 85 groups write at once |
| Each log node streams the groups that it leads; clients follow the highest term | One message | One idle stream per client and log node |

## Decision

Streams of announcements. Only log nodes detect failures, and the client has no timeout to tune. The
stream count is clients x log nodes, on connections that the data path needs anyway.

A link that fails only between one client and a healthy leader causes no election. A query node in
that state stops proving freshness, so its shards are read from the other replica. A gateway in that
state times out, and the Go client moves to another gateway.

## Races that the tests script

- A write that was reported as refused must never be sent afterwards. Sending and finishing take the
  same lock, and a refusal is definite only if every attempt was rejected.
- After a move, the old and new leader can both deliver the record at the cursor. The second copy is skipped.
- `Resume` can run before the `Consume` call that pauses has returned. A counter keeps that wake-up.

## A wrong assumption: an address names a node

A power-loss test with ephemeral ports hung once in about 500 runs. A deterministic case gave the same
symptom: `log-0` restarts on the former port of `log-1`, the streams meant for `log-1` attach to it, and
they stay there because they never fail. Reused pod addresses would do the same in production. Every
internal call now carries the expected cluster ID and node name, the server rejects a mismatch, and a
change of address closes the old connection.
