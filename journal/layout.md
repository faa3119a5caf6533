# The package layout

## Problem

`internal/` had 45 flat packages, so its listing did not show the five roles. Small files hid large types: `lognode.group` had 79 methods and
`gateway.service` 58. `docs/architecture.md` described the life of a row in prose, and named no function.

## The regrouping

There are now 13 directories: five roles, five shared layers (`cluster`, `format`, `search`, `storage`, `base`), and `admin`, `bench` and `cli`.
The move changed only paths. Older journal entries use the flat names. The result differs from the design review's proposal in these points:

| Proposal | Result | Reason |
|---|---|---|
| `relay` inside `logclient` | `cluster/relay` | Log nodes serve it too |
| `tcp` inside `rpc` | `cluster/tcp` | `security` and `faults` use it too |
| `base/shard` absorbs `limits` | Two packages | One holds IDs and hashing, the other the API's limits |
| `metanode/etcdserver` | As proposed, after a first move to `cluster` | It needs an exception in the import test, because `metatest` starts an etcd member |
| `storage/compaction` | As proposed, not under `flushnode` | Only the flush role compacts, but `admin/restore` imports the package too |
| A gateway of six packages on domain types | Twelve, with domain types only where the form differs | [Splitting the gateway](gateway-split.md) |
| Delete `searchstream` | Kept in `cluster/rpc`, with `responselimit`, which its server needs | The previous release's gateways call it during an upgrade |

## Where a newcomer got lost

A model that had written none of this code followed one insert and one search, starting from the old `architecture.md`.

| Point | What happened | Fix |
|---|---|---|
| Start | The page had no search path, and its package table had the flat names | Both paths are tables of linked functions. A test fails if one is renamed or moved |
| `Client.Insert` | It calls the generated stub, so the request looks unary. `streamingConnection.Invoke` moves it into a stream | A comment at the stub, and step 2 |
| The gateway's entry | The manual said that an insert runs `Method.Serve`. The Go client's small inserts do not: they run `streamedWrite.start` | The page was wrong. Both entries are now named |
| "The shard's log leader" | There is none: a log group has the leader | A section on log groups |
| After `Output.Flush` | The call chain ends, because the fsync's completion is a task of a later round | Step 8 |
| After `applyEntry` | `publishRecord` existed on log nodes and, with another meaning, on flush nodes | The second is `storeCheckpointRecord` |
| `client.Search` in the gateway | A second call that looks unary, and goes through `searchstream` | A comment, and step 4 |
| `collection.searcher.Search` | `querynode.Searcher` and `postings.Searcher` are different things. We also guessed that a collection without an index skips `indexSearcher`; it does not | `collectionSearcher`, whose comment gives the order |
| The exact search | It was in `scan.go`, beside `row_scan.go`, which serves the Scan call | `exact_search.go` |

## Type sizes

| Type | Methods before | After | What left it |
|---|---|---|---|
| `metastore.Store` | 48 | 35 | `etcdConnection` (retries, transactions, watches); lease renewal went to `Registration` |
| `devcluster.Cluster` | 43 | 40 | Three methods that used only its configuration, layout or ports |
| `querynode.queryNode` | 41 | 38 | `spiller` |

Only `client.Client` is larger, with 51, of which 40 are public.

## Copies that stay

A textual search for repeated code, with imports removed, found almost only constant blocks, flag tables and SIMD variants.

| Copy | Why it stays |
|---|---|
| `storeMaximum` in the checker | The checker shares no code with the server. The three other copies became `parallel.StoreMaximum` |
| Four `retryOperation` methods | The loop is `wait.Retry`. Each method states only which errors are final, and how it reports failures |
| The staggered write in `flushnode` | We planned to move it into `bucket.createDocument`. The delay needs the node's rank, which `bucket` does not know, and it must precede the caller's check that the object exists. Its two callers now share `staggerSharedWrite` |
| Admission and shard selection at the start of each query node read | Eight lines, four times. A wrapper would put each handler into a closure |

## Lines

A wrong guess: the restructuring was expected to remove code, and it added 1,294 lines. These counts exclude tests, `test/` and generated code.

| Change | Net lines |
|---|---|
| Raft groups as step functions, with the interfaces that the simulation implements | +852 |
| Gateway split | +143 |
| The shard loader's decisions apart from its I/O | +133 |
| Errors that name their cause | +85 |
| Writing each thing once: worker loop, retry loop, multiplexer, group ID, reader epochs, atomic maximum, replay credit | +52 |
| Smaller types, cached sketch masks, comments, dead code | +29 |

Each copy was a few lines, so a shared function with its documentation is no shorter. Only deleting mechanisms removed code:
the [shedder](queue-delay-limit.md) (-176) and two [runtime tweaks](runtime-tweaks.md) (-111).
