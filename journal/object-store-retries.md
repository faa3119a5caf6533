# One retry policy for the object store

A [retry budget](object-store-retry-budget.md) now limits these retries across operations.

## Problem

Against a mock with injected faults, one 503 or truncated body ended `restore --from` and import. An export ended after
1.5 s of SlowDown, and a stored PUT that was answered with 500 ended in "object already exists". A restore of 6.2 TB makes
1.5 million requests, so it might never finish. Retries were in six places: minio-go (3 attempts), `shardcopy.Retry`, and
four `retryOperation` loops.

## Options

These were compared by reading, not by measurement.

| Option | Result |
|---|---|
| Raise minio-go's `MaxRetries` | It repeats no body that breaks after the headers, and no listing page that is cut off. It also hides that it has repeated a PUT, so a 412 cannot be told from another writer's object |
| Wrap each call site | The state before: verification, import, export and `recover` had been missed |
| A wrapper around `Store` | `Create` calls its writer once, and only the S3 backend has the spool from which to send again |
| **Retry in the S3 backend, with the one loop `wait.RetryPolicy`** | No caller can miss it. The nodes' endless loops are values of the same type |

- A command retries for two minutes. A node gets half a second, because its own loop reports the failure, and that report moves its shards.
- An endpoint that has never answered gets five attempts, so a wrong URL is still reported at once.
- A 412 after a repeated PUT compares the stored object's SHA-256 with the upload's. An ETag would save the download, but is no digest under SSE-KMS.
- That comparison broke the probe for `If-None-Match`, whose content was constant: two throttled probes looked like two overwrites, and the flush node exited. The probe is now random.
- A broken download continues with a range request, and fails if the ETag has changed. Its final error does not wrap `io.EOF`, which a decoder would take for the end.
- A broken listing continues after its highest key. Starting again would never finish a long listing at a steady fault rate.
- `shardcopy.Retry` stays as a second level with the same policy: corruption in transit and uploads through a gateway need the whole operation again.
- It first ended after any three corrupt reads. Behind the audit's proxy, which corrupts 3% of the responses, that failed the undrop of an intact collection with many segments. It now ends after three equal errors, or ten in total. Raising only the count would download each corrupt segment ten times.

## Other changes

| Change | Measured alone, three runs, at a load average of 58 on 32 cores |
|---|---|
| Four overlapping 4 MiB reads in a segment copy | Verifying 270 MB with 100 ms per request: 40 MB/s before, 147 MB/s after, per shard. It costs 12 MiB more per copy |
| `Content-MD5` on every PUT, for Object Lock | MD5 runs at 600 to 710 MB/s a core, beside SHA-256 at 1,290 to 1,580. `x-amz-checksum-sha256` would be free, but we could not test that other servers accept it |
| `Content-MD5` only after a status 400 without it (chosen) | By the rates above, this saves 0.2 cores for each 123 MB/s of uploads. A bucket with Object Lock costs each process one refused PUT, and the others get the requests of the previous release |

A restore spooled eight segments of up to 4 GiB on a node that is documented to need 10 GiB. An upload's size is unknown until it
ends, so one that passes 64 MiB now takes a permit, of which there is one for each 4 GiB of free space beyond 10 GiB, and at least one. A fixed
single permit would serialize the copies of a node with a large disk.

An export may replace an unfinished one. That alone would let two running exports mix their parts, so each writes an owner marker, and
checks before it stores a file that its marker is the only one. A part that is in flight during the takeover can still be stored, so the new owner also counts the parts before it writes `_SUCCESS`.

That still let a second export delete the parts of a running one. A running export now replaces a heartbeat file every second, and a takeover needs ten equal listings.
A lock would work only on a local disk, and an object's modification time would compare two clocks. The markers remain for an export that was paused for longer.
