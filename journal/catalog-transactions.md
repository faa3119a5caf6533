# Catalog changes: transactions, clocks and fences

## Problem

The calls around the data path could lose data. Alias checks ran before their transactions. A request ID was compared without its request. One
wall clock decided every expiry. The documented way to cancel an undrop was a purge, which erased its source. A gateway without a lease
acknowledged writes that a drop did not keep, and a key for an alias kept its access to earlier targets.

## One transaction

Creates, aliases, drops, purges and restores now go through `commitChange`: decide on a linearizable catalog, and commit only if nothing that
a decision reads has changed since. Adding one etcd condition to each existing transaction would have fixed the alias races with less change,
but not the capacity check, which ran under a lock of one gateway.

A request ID is compared with the whole request, in the same decision. Its scope is the collection's name, as for writes: `veclog backup` uses one ID for all
collections. A default snapshot name differs in each attempt, so the record says that it was one.

## Expiry

| Option | Assessment, on paper |
|---|---|
| Two nodes' wall clocks must agree at expiry | A stamp from a clock that is behind is in the past for both. Stamping needs a second node too, and a cluster may have one flush node |
| Each of two witnesses measures the age on its own clock | Offsets cancel, but a witness can be drained |
| An etcd lease | A new etcd leader restarts it, and its expiry cannot skip a snapshot that is being restored |
| A timer in a flush node's memory | Daily restarts would keep a drop for ever |
| **A stored clock that nodes advance by monotonic time** | Chosen. It needs no second node, and no number of wrong wall clocks matters |

The cost is one more write for each expiring record, and one a minute while any exists, or more soon after a start. The clock stops while no flush node runs, and a restart of
all of them loses up to a minute, so erasure can be late by that much. Records of the previous release start their whole retention again.

Our first version recognized its own write of the clock by the value, and could store an unchanged value. The model test failed 2 of its first 4
seeds: a node kept counting from before the start of a timer. Each write now stores a higher value.

Two more uses of wall clocks were wrong. "The last drop" was ordered by its stamp, and is now ordered by revision. A scheduled snapshot with a stamp in the future stopped its schedule
while the older ones expired.

## Canceling a restore

A plain drop cancels it, which is safe even if the restore completes first. For the purge that was documented:

| Option | Assessment |
|---|---|
| Cancel and report success | A caller who meant to erase would believe that it had |
| Refuse and change nothing | A program that follows the old manual would no longer cancel |
| Delete the restore, and report an error | The retry after a lost response finds no restore, and erases everything |
| **Mark the restore as canceled, and report an error** | Chosen. Every repeat has the same result until the name is dropped |

## Fencing a drop

With one gateway and the log nodes cut off from the meta nodes, an insert succeeded after the drop's snapshot was complete.

| Option | Assessment, on paper |
|---|---|
| Wait for every registered gateway | One dead gateway would block every undrop |
| Wait until a majority of each group has seen the drop | The remaining replica can still be elected |
| A new kind of Raft entry | A format, with its snapshot encoding, for one bit |
| **The close of a reserved producer** | Chosen. It is already replicated and in snapshots. It costs one hash lookup for each record |

`veclog recover` cannot write to a log without a quorum. While log nodes are absent, it therefore requires the confirmation of every gateway that is not drained.
A drop of a frozen collection kept only its flushed rows, and is now refused.

## Earlier targets of an alias

A retry must still learn its outcome in a target that has left the key's scope. The gateway sends it with the maximum retry age, which the log answers only from
its retry table. A write with a producer is refused as not found instead of denied, because both clients, also older ones, then resolve the alias again.

## Completing an alias switch

A gateway that reached no meta node served the old target after a switch.

| Option | Assessment |
|---|---|
| Peers and log nodes announce a change, and a gateway rereads the catalog after a pause | Built first. A partition with a gateway and all log nodes heard nothing |
| A lease from the meta nodes | Aliases would stop in their outage |
| A switch waits for every gateway | It would fail while one is dead |
| **A lease from a majority of the log nodes** | Chosen, and it replaced the first; the next section changes its quorums. If a gateway does not confirm a switch, the switch waits until a majority knows of it, and then for one lease |

A gateway makes two calls a second to each log node while aliases exist.

### Which log nodes grant a lease

The majorities had three faults. They need not intersect: a gateway holds a lease from A and B, while a switch is confirmed by C and the added D and E. A gateway that reached two of five
log nodes could serve a collection, but not its alias. And a node of feature version 2, which reports no revision, counted for both sides.

| Option | Assessment |
|---|---|
| A switch needs a majority of every earlier set of log nodes | On paper. The first set is one node |
| Each gateway stores the set that it asks | On paper. A change of set needs both majorities until its write is confirmed, and the second fault stays |
| **Any two log nodes grant a lease, and a switch needs all but one** | Chosen. It is the same rule for three nodes, and needs no membership |

A switch now fails while a gateway and two log nodes are unreachable, as in the loss of a large cluster's zone, until they return or the gateway is drained. Those three could be serving the earlier target, so no rule that keeps
them serving can do better. A node of version 2 grants nothing, and the meta nodes then renew the lease. The calls use the log client's links, and so its relay.

This assumes that a drained node is stopped. A gateway of release 0daf24f holds no lease, and keeps that release's behavior in a partition.

## What the model test finds

`TestCatalogModel` runs 4 nodes with 150 calls each against a real etcd, with lost responses, crashes and one wrong clock, and checks every revision. We put each old bug back and ran 20 seeds:

| Bug | Seeds that found it |
|---|---|
| A snapshot's request ID is compared alone | 18 |
| A restore's request ID is compared alone | 17 |
| A create checks aliases before its transaction | 10 |
| A drop checks aliases before its transaction | 9 |
| A wall clock expires records | 20 |
| A purge during a restore erases its source | 15 |
| Drops are ordered by their stamps | 10 |

Three more of these runs failed because of the checker: a drop whose response is lost, and whose record is removed before its retry, returns "not found" although it took effect.
One seed in 300 then found a fault of the new code: a drop that first selected a restore, and then its published collection, could take a purge of that for its own result.
Two in 400 more found a drop that took effect, lost its response, and then failed because its name had become an alias.
Under load, 5 runs in 436 then failed. In those that we read, a purge had erased its collection, decided again after a lost response, and canceled the restore of a successor. A purge now ends once all that
it last selected is gone, and 1,064 runs passed.
