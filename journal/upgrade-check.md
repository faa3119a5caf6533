# Upgrading from a00c133

## Problem

Elections, the peer protocol, subscriptions, records, drops and the API changed after [the first check](feature-version.md#check). CI has no old binary, so no test runs two builds together.

## Runs

13 nodes on loopback, on a shared and overloaded machine. `veclog bench peak` offered 1,500 rows/s and 20 searches/s, and `veclog-audit` recorded beside it through Go, Python, gRPC and HTTP.
Each run began on a00c133, replaced one node at a time, and ended at feature version 2 with a log node killed.

| Run | While mixed | Bench: refused, failed, violations | Longest write | Recorded calls, violations |
|---|---|---|---|---|
| Three zones, old clients | Two old and two new log nodes killed; 12 nodes upgraded, rolled back and upgraded again | 0, 0, 0 | 133 ms | 91,418, 0 |
| No zones, new clients | The same, with one gateway upgraded early | 0, 0, 0 | 682 ms | 33,134, see below |
| Three zones, old clients | A new and an old log node lost their disks, and each received 28 snapshots; a leader paused for 3 s | 25,843 rows, 0, 0 | 7.4 s | 35,778, 0 |
| The same in memory | The same | 0, 0, 0 | 609 ms | 59,148, 0 |

- The third run's refusals named `disk-reserve`: the machine's disk had filled up.
- The second run's checker reported 9,632 violations, because it expects a new gateway. 5,389 calls set a new field, which the old gateway rejected.
  The other 4,243 match the number of answers without `exact`, which the old gateway does not send.
- Some recorded calls failed. Most had the recorder's deliberate timeout of under 5 ms, or were raw calls to a stopped gateway. 19 flushes and shard lists exceeded their timeout of 1 s
  while a meta or flush node restarted. One raw export got a retryable error while its query node stopped.

## New features while mixed

| Request | New gateway | Old gateway |
|---|---|---|
| Count or delete by filter, scan, update, conditions, result options, batch search, new attribute values | `UNAVAILABLE`, with the nodes to upgrade | Unknown field, call or value |
| Index, snapshot, undrop, `vector_type`, `attribute_types` | `FAILED_PRECONDITION`, with the nodes | Unknown field or call |
| Alias | It was `ALREADY_EXISTS`, which a script can take for success. **Fixed** to `FAILED_PRECONDITION` | Unknown call |
| `expected_id` in a read, `exact`, `target_recall`, `purge` | Honored | Unknown field |
| A filter with `key`, a time without a zone, or over 16 KiB | The old query node's error | The same |
| `attributes.name == null` | **The old answer** from an old query node. The upgrade steps now name it | The same |

From the source: records are packed only at version 2. An old leader announces no in-sync followers, and its head version of 0 is never sent for confirmation. An old log node
ignores `insert_refusal`, so it lacks only the new memory limit. An old node rejects a key file with a scoped key.

## The old tests against the new server

The examples of the old README, API, CLI and Go pages pass, as do 50 Python tests and 8 of the 10 Go tests that were run, all with the old clients and CLI.
The other two expect that `null` and lists of numbers are refused, and that JSON responses have no further field.
With the new Python client and CLI against an old cluster, 42 of those 50 pass. The others assert the old timestamp text or an old refusal.

## Review of the five log fixes

[The fixes](log-simulation.md#what-it-found) were read against etcd raft 3.7.

| Fix | Verdict |
|---|---|
| Vote requests wait for the sync | Right. Raft puts `MsgVote` among the immediate messages, and a candidate needs no vote of its own to win. The same `Ready` always has a storage update, because it holds that vote, and a changed term forces a sync. A late request is an ordinary delayed message |
| A restarted leader votes for the longest log | Right. It only drops messages. After 2 s without one voter it protects no more, which takes a second failure to matter |
| Only the successor's record quarantines a disk | Right. Any other store that a peer knows precedes the registered disk |
| A reinstated disk creates its initial voters | Right. The successor refuses to create exactly those, so no replica ID exists twice |
| Commit hints | **Unsafe, and fixed** |

The hint was compared with the storage and applied as a heartbeat, whose commit index Raft does not check. While a write is pending, the storage can hold an entry that Raft has replaced.
The hint then committed the replacement, or an index beyond the log, at which Raft panics. That needs a slow disk and the overwrite in figure 8 of the Raft paper. No schedule had reached it; a unit test does.

| Option | Assessment |
|---|---|
| Ignore hints while a write is pending | Pre-vote responses are pending writes too, so a slow disk could keep the group without a leader |
| **Apply the hint as an empty append** | Raft compares index and term with its own log. 20,000 schedules pass |

A replica may thus learn of a commit from a later term than its own. That is safe: a quorum has that term, so no leader of an earlier one can commit.
