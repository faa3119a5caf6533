# The cluster feature version

## Problem

The second release changes stored formats and internal messages. During a rolling upgrade a new node must not write what an old node
cannot read, and after the upgrade an old node must not return. The first release knows nothing of feature versions.

## Options

| Option | Outcome |
|---|---|
| A new catalog key | The first release ignores unknown keys, so it would start in an upgraded cluster and meet formats that it cannot read. Not built |
| Count only live nodes | A node that is down for its own upgrade, or has crashed, returns with the old build. Not built |
| Reuse `Cluster.format_version` | Chosen. The first release already exits on any value but 1 |

The cluster record was written once, and every transaction compared its whole value to detect a foreign cluster. Raising the version would have made
every running node take its own cluster for a foreign one. Transactions now compare a range of values: the ID is encoded before the version, so one cluster's values are adjacent.
The old comparison is useful in old nodes. One that read version 1 just before the raise can no longer register or commit.

The raise requires that no node record was written after the snapshot that it was decided from, and a registration requires that the version
is one that the node supports. Whichever commits first, the other fails.

## Check

With the released binary and this one, on one machine: 11 nodes were upgraded one at a time, with an insert and a flush after each. The version stayed 1,
and the bucket gained no new kind of object, while one old query node was down. It was 2 a second after that node returned upgraded. The old binary then exited
as a flush, a meta and a log node with `metadata has format version 2, expected 1`.

## Limit

An old gateway that starts within the moment of the raise never registers, but serves from a catalog that no longer changes, until it is restarted.
This follows from the code; it was not provoked.
