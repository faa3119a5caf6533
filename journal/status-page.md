# A status page for on-call

## Problem

In a browser, the page failed five of six on-call tasks. It showed one collection at a time, no failed calls, no reasons, no index and
no key lookup. It divided counter increases by the browser's time between responses, so rates read up to 90% high while a paused node
delayed the polls. Deletes counted as ingest. Each poll listed every shard, uncompressed.

All figures below are from one shared machine, with 13 nodes and three or four collections.

## Size of a poll

| Option | 256 shards (280 in all) | 4,096 shards (4,376 in all) |
|---|---|---|
| Every shard, as `GET /v1/status` returns it | 86 KB | 1,158 KB |
| A summary of each collection, three lists of rounded numbers for the selected one, and one shard's replicas | 13 KB | 44 KB |
| The same with gzip (chosen) | 1.9 to 2.0 KB | 3.4 to 4.2 KB |

The shards of the larger collection got 200 rows/s, so many of its values were zero. Deltas over a stream were not built: they need state
for each viewer on the gateway. The page's files are 24 KB with gzip. At 400 kbit/s, 400 ms of latency and a quarter of the CPU's speed, the first
view took 3.0 s and a poll 0.5 s. At 50 kbit/s and 1 s, a poll took 1.9 s.

The request's field could not be named `collection`: the JSON decoder reserves that name for the URL path, at any depth.

## Rates

| Option | Verdict |
|---|---|
| The observing gateway stamps the response | Not built: nodes answer at different times within one poll |
| Each gateway reports rates over a fixed window | Not built: a 10 s window hides a 1 s dip in the plot |
| Each gateway sends its monotonic clock with its counters | Chosen. With a query node paused, eight readings of 1,050 rows/s were 1,035 to 1,076 |

A gateway that does not answer is left out, and the page says so. A gap in its place would last for as long as a dead gateway stays registered.

## The collection label

Prometheus's vectors would need `DeletePartialMatch` at a drop, and a call that ends later would create the series again. Package `callstats`
instead keeps atomic counters by collection ID, and omits at each scrape those that the catalog no longer has. The status reads the same counters.
Recording one insert took 53 to 88 ns against 55 to 62 ns before on one thread, and 127 to 138 ns against 214 to 224 ns on four, without an allocation.

## Found only by looking

- Pausing one flush node made a second, critical problem that blamed its successor for 12 s: a new owner starts a new seal interval, while the
  log's checkpoint age continues. Flush nodes now report which shards are new to them. Blaming any failed flush node instead would have hidden a
  successor that really hangs.
- After a stall of the query nodes had ended, failed inserts, deletes and searches were three problems. They are now one, or belong to a failed log or query node.
- A log leader was marked as impaired because it refused inserts on behalf of lagging query nodes.
- On a phone, four problems filled the first screen, so the indicators now come first.
- Replacing elements at each poll loses the keyboard focus and the text selection. The page updates them in place, and moves table rows by key.
- With `-buildvcs=false`, every node's version was `(devel)`. The Makefile now passes the version to the linker.
