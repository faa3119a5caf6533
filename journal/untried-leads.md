# Suspects that nobody has reproduced

Independent tests (model-run) and the authors of fixes noted these. Most come from reading the code, so reproduce one before fixing it, and then remove its line.

## Meta nodes and fences

- `restart.sh` waits an hour for a drained pod. It has run only against a mock.
- A lease that is corrupted in a running leader and copied by a learner is caught only by the hash comparison, within a minute.
- A meta node with fsyncs of 600 ms is unready, because it lags by over 1 s. Only `/readyz` says so, not the status. Idle CPU time with 2,048 shards is three times that of d25c06e (one run).
- If the only holder of the longest log among five meta nodes dies after its report, the other four wait for it. So may the peers of a drained holder that is stopped after one report.
- A former only voter that lists only itself could detect its old disk by `ExchangeSyncCounter` calls from unknown members.
- An only voter would wait for itself if `--meta-endpoints` gains a load balancer that routes only to ready nodes.
- In one run, five meta voters that were killed within a second of their upgrade, beside two dead ones, waited for those two.
- A meta peer that returns beside one dead and one very slow voter of five may stay excluded.
- A meta node whose fsync hangs while its writes succeed can report the longest log.
- The coordinator's [handover](bugs/coordinator-broken-links.md) has run for broken links to log nodes, but not to query nodes.
- Nodes that saw the revisions of an only voter's old disk may resume with its catalog once the real revision passes those. Its stop has not run with TLS.
- A gateway that gets SIGTERM just after its lease has expired, as after a pause, does not record its exit.
- A gateway's exit beside a paused or killed meta node took up to 2.3 s of its 3 s limit, which a split election could exceed.
- If slow meta nodes make the publication of an [alias switch](bugs/alias-switch-back-token.md) outlast its announcement's 10 s, the switch may never commit.
- A gateway withdraws 64 abandoned announcements every 10 s, so more than that could last over 20 s.

## The log

- A witness on a reinstated old disk reports a store ID from before a replacement, which `CompareWitness` takes for a later one. That quarantined a current disk once.
- A displaced flush process still trains indexes and runs snapshot tasks, which go by name.
- A paused log node whose successor has its DNS name and a copy of its directory exits only at its next registration, and may apply a catalog before.
- A node of another role that starts under a log node's name overwrites its record, which ends the log node.
- A replaced log process that first returns while its successor is down has no `replaced` file, and takes the name. Two of them in one restart of all machines would end a quorum until an operator swaps them back.
- A successor that stops slowly still answers, so a start with the volume at another address in that time may stay idle until its `replaced` file is deleted.
- No independent test has run a resignation or a large message on a slow link, an empty learner after a crash, or a full retry table since their fixes.

## Operator's tools

- A waiting undrop that `recover --as` ends, or a restore that a drop cancels, says that it has expired, or was replaced or purged.
- A drained meta node that starts with d25c06e after the feature version has risen was still running after 8 s, unlike the other roles.
- While one flush node retried the first claim of a full store, the other logged that the meta nodes did not answer.
- During cycles of create, drop and undrop on a loaded machine, the status listed loading query replicas in 22 of 328 samples.
- Once, a log node was unready for 90 s after an upgrade and a kill or pause. Its log is lost, a port conflict is possible, and neither three reruns nor 7 upgrades with 255 kills and pauses repeated it.

## Storage, import and export

- On a full volume with 1 MiB WAL files, beside a process that took all freed space, deletes were refused after an erasure in 2 of 3 runs. d25c06e exited there.
- An undrop that a full store stalled for 25 s was no problem in the status, and its partial copy keeps the store full until the name is dropped.
- A flush node with a hung disk is preferred to a healthy one that misses one log node, and a drain may wait for such a node.
- fastparquet writes `timedelta64[s]` unscaled, so 30 s imports as 3e-05, and with `has_nulls="infer"` an invalid footer. Other readers misread those files too.
- An unselected S3 object below `year=NULL` that ends with a Parquet footer of length 0 failed an import with "Invalid range" (one run).
- The checks of S3 responses have run only on mocks and SeaweedFS.
- A list of maps in Spark's legacy layout was refused even with `--ignore-columns`.
- A Spark stream with `retention` drops old files from its log, so import would refuse them. It refused a directory with a synthetic log of that form.
- A timestamp partition is stored as its directory's text. Without a declaration, that of pandas differs as text from the same column inside a file.

## Reads

- With a comment inside the parentheses around a dotted name, the syntax error still quotes the rewritten filter.
- A query node whose lists first serve after an upgrade from 0daf24f has completed assumes the highest difficulty. Upgrades of up to 2 million rows refused no search.
- In two upgrades from d25c06e, 13 and 9 such pages changed while query nodes were being replaced. In each, 8 also changed while all query nodes were old, so the cause is unknown.
- No metric shows whether a search has used `fresh_positions`, so a test on real nodes cannot tell.
- Calibration near the limit of 6 has not been timed on millions of rows, and no test asserts the recall of its shard filters.
- Under saturation, the calibration after a scale-out took 180 s or more instead of 73 s (two runs), and recall rose without it. A later move of a shard may have restarted its delay.
- A calibration took 11-31 s under load, and the next one waits 30 times as long, so a second scale-out could wait 15 minutes.
- A query node that starts between the end of an upgrade and the calibration uses the highest difficulty. A kill in that window has not run.

## Requests

- 3 of 1,445 mutated inserts that a gateway accepted are invalid for Python's protobuf library, possibly for invalid UTF-8 in a name that is not stored.

## Never tested

Torn sectors; power loss on S3; memory limits of a cgroup; steps of the wall clock on real nodes; an upgrade with TLS; Amazon S3 and its policies.

The last test of the operator's tools did not cover: the real delays of WAL erasure, of the deletion of quarantines and of the expiry of restores; the hourly sweep of a versioned bucket; the exact rows of `restore --accept-data-loss`;
`recover --as` with TLS, S3 or an index; a stale quarantined log beside a majority; partitions during a procedure; scoped keys; `declare-lost` with S3; systemd and Kubernetes; collections above 700 MB.

The last tests of the other parts did not cover:

| Part | Cases |
|---|---|
| Cluster under faults | TLS and API keys; `--log-replicas` of 1 or 2; mixed releases; a power loss of single nodes; recall; erasure; overload |
| Clients | Raw gRPC and `WriteStream`, and malformed bodies of that and of `BeginRestore`; link and disk faults, overload and mixed releases; TLS in the Go library; the probe for stalls and slow links; `json.RawMessage`; Python's `close` after a deletion of the alias; `Close` with a scoped key after more than 64 switches of an alias; the Go client of d25c06e during a rolling upgrade; both clients of d25c06e during alias switches; `AsyncClient`, and Python calls of several requests, under faults |
| Resends | A full retry table; ages near 4 and 5 minutes; a resend after `recover` or undrop; a log group that is lost for long; the Go client during switches of an alias |
| Reads | Deferred responses over TLS or beside gateways of d25c06e; read errors with `--map-local-objects`, on a failing device, or during an export or an extension of the index |
| Index | Recall on over 32 query nodes, of millions of rows, or of real unnormalized embeddings under `dot`; a recall comparison of over 30 s; a restart before a topic's extension; a repeated calibration beside writes or other collections |
| Aliases | During a pending switch: a new gateway, `recover`, a restore into an empty target, five log nodes |
| Filters | Hundreds of declared timestamps; rows that 0daf24f stored under a nested dotted name; conditions on such names |
| Storage | A listing without version IDs; a restore from a store with an incomplete drop; a drained flush node below feature version 4 |
| Import | An import without meta nodes; a corrupt Arrow batch, or temporary copy of an export; an only gateway that is fully cut off from the meta nodes; files of Spark 2; the check of a Spark stream's log on S3, or with real Spark |
| Fixes that were at most read | Fresh positions of a mirror set; the drift check of recent rows; recall samples in steps of shards; keepalive pings behind a large request; nested dotted names against the filter limits; the printed command that rewrites INT96 columns; the rounding of Go durations |
