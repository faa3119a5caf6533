# Suspects that nobody has reproduced

Independent tests (model-run) and the authors of fixes noted these. Most come from reading the code, so reproduce one before fixing it, and then remove its line.

## The log

- One producer sequence that is reused for keys of other shards is accepted, because each shard has its own retry table. Seen once.
- Repair targets are chosen without regard to free space. A full volume of an earlier release, or a large quarantine, needs space from outside.
- A peer whose hung disk also blocks reads still answers probes. If its unapplied entries are not cached, it gives no report, and a restart beside it waits.

## Meta nodes and fences

- `restart.sh` waits an hour for a drained pod. It has run only against a mock.

## Backup, restore and recovery

- A gateway of 0daf24f can drop a collection that a recovery has fenced.
- Backups of over 15 minutes have not run.
- Hedged reads double the load on a slow store.
- A drained flush node still gets restores, drops and schedules.

## Storage, import and export

- A flush node's `/readyz` ignores its store, and a node whose DELETE requests alone fail keeps its shards.
- The WAL skips an overdue erasure while it has no space for copies. A hung key cache disk shares its 2,048 threads with the store.
- An exhausted S3 quota is not recognized as a full store. The checks of S3 responses have run only on mocks and SeaweedFS.
- Erasure and the grace period use wall clock times, which skew shifts.
- Arrow and JSON Lines exports, and import's temporary copy of an object, have no checksum.

## Searches and filters

- After a restart, a topic with under 3% of the rows may get no extension.
- Prefiltering has not run under faults.

## Writes and clients

- A renewal adds an entry to a full retry table, so resending every `request_id` each minute could hold about six times the limit.
- A short stall of all connections can make a client take its link as slow. A dead connection then delays calls by up to 15 s.
- A former target of an alias that is dropped and undropped between two attempts of a plain write may not recognize the second.
- The permits for costly conditions count wall time, so a gateway that lacks CPU also queues cheap updates.

## Never tested

Torn sectors; power loss with an index or on S3; 4,096 shards; corrupt extensions; hard memory limits; steps of the wall clock on real nodes; the status page in a browser, by an independent test.
