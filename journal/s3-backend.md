# The S3 backend: one conditional PUT per object

## Problem

A compaction output has up to 4 GiB, and its size is unknown until it is written. Uploads must be create-if-absent.

| Option | Result |
|---|---|
| minio-go's `PutObject` on a stream | Uses multipart, and omits `If-None-Match` when it completes |
| Our own multipart upload | A crash leaves parts that no listing shows. They hold deleted rows, and need a lifecycle rule or a second collector |
| **Spool, then one PUT** | Atomic and leaves nothing. Costs a pass through the page cache above 1 MiB, and caps objects at 5 GB |

The spool also yields the body's SHA-256 before the request, so the server can reject a damaged upload before the
checkpoint moves.

## Found in minio-go 7.4.1 and SeaweedFS 4.18

- The listing iterator ends *without an error* when its context ends between pages (`api-list.go`). A partial listing would make a restore
  miss seals. We check the context afterwards.
- Only status 412 means that the object exists. We retry 409.
- SeaweedFS serializes conditional PUTs of one key with a polled lock: eight contending writers took about 17 s, and the conformance suite
  timed out. Three take under 5 s. The result was always one winner. We expected only a deposed owner to contend, and [missed the schema](scale-out.md#every-flush-node-wrote-the-schema).
- For about 15 s after it starts, its master delays new volumes, and uploads fail although the port is open. We first suspected our client.
  `.ci/with-seaweedfs` waits.

## Restore

`veclog restore` has only a gateway's address, so it inserts rows through the public API instead of copying segments. That runs at ingest speed
(an estimated 4.6 hours for 2 billion rows at 120,000 a second), but needs no access to etcd or to the target's bucket. It reuses compaction's row
selection and writes only live rows, each key once, so order does not matter and a repeat is harmless.

## Current limits

- Without keys or `AWS_PROFILE`, requests are unsigned.
- Commands retry failed requests for two minutes, and nodes without end. A process sends 10 requests per second in total for objects that keep failing, and does not limit others.
- An upload that returns no ETag has failed, as has any response that is not an S3 result, such as a proxy's 404 page.
- In a directory store, segments leave 1/32 of the volume free, at most 256 MiB. A purge frees a full volume.
