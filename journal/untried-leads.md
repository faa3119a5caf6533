# Suspects that nobody has reproduced

Independent tests (model-run) and the authors of fixes noted these. Most come from reading the code, so reproduce one before fixing it, and then remove its line.

## Meta nodes and fences

- `restart.sh` waits an hour for a drained pod. It has run only against a mock.
- A lease that is corrupted in a running leader and copied by a learner is caught only by the hash comparison, within a minute.
- A `--lost-meta-endpoints` that stays configured applies at every start.
- A meta node with fsyncs of 600 ms is unready, because it lags by over 1 s. Only `/readyz` says so, not the status. Idle CPU time with 2,048 shards is three times that of d25c06e (one run).

## Operator's tools

- After two log disks were emptied, the status named only one of the two nodes as not ready (two runs).
- With diverged metadata, the runbook says to export each collection, but `collection list` fails after 30 s. Exports by name were complete.
- `snapshot list` without a name is denied to a scoped admin key, with `this call names ""`.
- `recover` does not find a collection that was dropped [without a log quorum](drop-message-without-quorum.md), although a surviving log holds its unflushed rows.

## Storage, import and export

- A flush node with a hung disk is preferred to a healthy one that misses one log node, and a drain may wait for such a node.
- The WAL skips an overdue erasure while it has no space for copies.
- fastparquet writes `timedelta64[s]` unscaled, so 30 s imports as 3e-05, and with `has_nulls="infer"` an invalid footer. Other readers misread those files too.
- The checks of S3 responses have run only on mocks and SeaweedFS.

## Never tested

Torn sectors; power loss on S3; memory limits of a cgroup; steps of the wall clock on real nodes; an upgrade with TLS; Amazon S3 and its policies.

The last test of the operator's tools did not cover: power loss during an upgrade, restore or recovery; a full disk or backup target; `recover` from quarantined WALs; `restore --accept-data-loss`;
the real delays of WAL erasure and of the expiry of drops; the timing of erasure on a versioned bucket; a live store copied by another tool; systemd; collections above 25 MB.
