# Telling a complete bucket from an incomplete one

## Problem

A bucket without a shard's directory or newest seal is also a valid older state of that shard. Restore loaded 130 of 300 rows, brought back 502 deleted
rows, and loaded 0 of 5,000 from a slow copy, each with exit status 0. Only an object outside the shard can say how far the shard must reach.

## Records

| Option | Outcome |
|---|---|
| A marker per seal | Doubles the PUTs, and is lost with the shard's directory. Not built |
| One writer, numbered records, the highest wins | Needs fencing, and makes each flush call depend on one node and on etcd. Not built |
| Records of lower bounds that a reader merges | Chosen. Any node writes one from what it knows, with one PUT and no read |

A record's key holds its time, its catalog revision and a hash of its checkpoints. Cleanup therefore needs no GET: a linearizable read of the
manifests after a listing implies every listed record. A first design left the catalog revision out of the key. Two nodes with different views of the
catalog could then each keep its own record and delete the other's.

The time needs more than checkpoints, because a checkpoint does not say what was acknowledged meanwhile. The recorder samples the confirmed heads and
reports the sample's time once the checkpoints cover it. It keeps one sample until then; under steady writes the latest would never be covered.

Every state that the writers can leave must restore, since a disaster picks the moment. That fixes the order: schema and record, then the catalog; and for a drop,
the catalog, then the deletions. A property test restores the state after every single write of random histories.

A gateway that reaches no flush node could flush before, by watching the manifests. To keep that, the periodic record is repeated in etcd.

At first the four newest catalogs were kept. That left the names of dropped collections in the bucket, which an existing test noticed. Old catalogs now
go after the grace period, with the old records.

## Measurements

The machine was shared, with a load average of 40 to 100 on 32 cores. Flush of 3,000 rows over 256 shards in a directory store, three rounds of eight, alternating:

| Build | Medians (ms) | Maxima (ms) |
|---|---|---|
| First release | 105, 104, 147 | 170, 164, 178 |
| With records | 115, 115, 156 | 312, 179, 188 |

Thirty copies of a live store (4 shards, 500 ms seals, 2 s grace period, 1 to 40 ms per object). Every accepted copy held every write acknowledged before its reported time,
which was 1.1 to 1.9 s before the copy began.

| Order | Accepted | Refused, with the gap named |
|---|---|---|
| Key order | 10 | 0 |
| Reverse | 5 | 5 |
| Random | 6 | 4 |

That is why the records are outside `collections/`, under prefixes that sort before it. Falling back to an older record would accept more copies, and also the lost newest seal.

## Stores of the first release

A shard without rows has no directory, so a lost directory leaves no object that names it. The keys of the other shards are evidence: 130 keys miss one of two shards with a
probability of 2^-129. Restore refuses below 10^-12. That also refuses the store of a cluster that died before its first round of seals, which does lack acknowledged rows,
and one whose keys were chosen by shard. `--accept-data-loss` loads both.

## Resume

| Option | Outcome |
|---|---|
| A local progress file | Lost with the machine, and says nothing about other clients' writes. Not built |
| No state: compare each shard's head with the source's rows | Cannot tell a finished restore that is in use from a foreign collection. Not built |
| The source's fingerprint and a completion flag in the target's etcd | Chosen |

A resumed run inserts only absent keys, so a restore writes each key once. The sum of the heads then equals the row count unless another client deleted or overwrote a
row, and in that case resume refuses: it cannot tell a deleted key from one that it has not reached.
