# Retiring a gateway without proof of its exit

## Problem

Alias switches, drops, restores and recoveries ask every registered gateway to read the catalog. A killed gateway looks like one that serves in a partition, so its record
[stayed](bugs/drained-gateway-fence.md), also [after a successor took its name](bugs/replaced-gateway-fence.md), until an operator ran `veclog drain --stopped`.
A pod with an `emptyDir` leaves such a record after every crash of its machine. Meanwhile alias switches took 2 s longer, and a restore into an empty collection failed.

## Options

All were compared on paper.

| Option | Assessment |
|---|---|
| A gateway without a lease stops writing | Writes must continue while all meta nodes are down |
| Log nodes refuse any gateway whose catalog is older than a fence revision | Needs no identity, but also stops an innocent gateway that lags when the meta nodes fail |
| A list of revoked process IDs | Grows without limit |
| **Log nodes admit only process IDs that the catalog has** | Chosen. An append states the ID and the revision of a catalog that has it, so a log node with an older catalog admits a new gateway, and a deleted record needs no tombstone |

The coordinator marks the record of a drained or replaced gateway without a lease as retired, which also ends the alias leases. It deletes the record 6 s after the log nodes have reported that revision, when the gateway's [process lease](bugs/retired-gateway-stale-read.md) has expired.

Five first guesses were wrong, and were found by reasoning:

- *A majority of each group suffices.* Only a leader sees the sender, so an uninformed leader with an informed follower still commits. Every log node with a replica must confirm, and no replaced log node may remain.
- *Checking each request suffices.* A request can wait between the check and its commit. The log node checks again before each response.
- *A returning process can keep its ID.* Its registration can precede its own watch, and it would then acknowledge by a catalog that lacks a fence. It takes a new ID, and uses that once its catalog shows it.
- *A returning process can take its name back.* Two live processes would retire each other in turn. The earlier one now waits, unready, until the name has no lease.
- *Refusing writes suffices.* A retired gateway can read a dropped collection until its logs end. The name of a collection that is older than the last retirement is therefore free only then, as it was beside the record.

## What remains

- While a log node with replicas is down, the record stays. A recovery follows the loss of log nodes, so `--stopped` remains for a gateway that was lost together with them, and for gateways of 362a797c, which send no ID.
- A gateway that was neither replaced nor drained is never retired.

The tests are in `test/gateway_retirement_test.go` and `test/retired_gateway_faults_test.go`. An append request grows by about 15 bytes.

## What an operator sees

A killed gateway looks like one that serves in a partition. Until it restarts or is replaced or drained, it delays alias switches and the reuse of a dropped name, and blocks a recovery, or a restore into an empty collection.
The log nodes then end its writes and reads, and its record (`NAME~ID` after a replacement) is deleted after 6 s. If it still runs, it serves again once it reaches the meta nodes and its name is free.
That needs every log node with replicas. While one is down, run `veclog drain NAME --stopped` once you know that the gateway has ended.

A killed log node that was replaced at another address is also listed as `NAME~ID`, and a drained one stays listed, until the other log nodes have answered once. Beside an absent gateway, an alias switch fails while two listed log nodes are absent.
Predecessors whose volumes moved count as one.
