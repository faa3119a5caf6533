# Serving only from feature version 4

This supersedes the upgrade step of [feature-version-1-removal.md](feature-version-1-removal.md).

## Problem

62 lines in 41 files chose a behavior by feature versions 1 to 3, so that nodes of 0daf24f and d25c06e could run beside this build.
Every change to fencing, paging or the log's restart had to keep those branches right, and one known issue existed only below version 4.
The data directories of all four releases must still open.

## Options

| For a node that finds a version below 4 | Result |
|---|---|
| Keep the branches | Rolling upgrades from every release since 0daf24f, and three behaviors of most protocols |
| Raise the version once no node has a lease | A node without a lease may still be serving, and would ignore exclusions and fences |
| **Exit if a lease persists. Otherwise mark the node's own record, and raise the version when all records are marked** | Chosen. It is the step that version 1 already had |

| For a lost node, whose record is never marked | Result |
|---|---|
| Drain it with the earlier release, as version 1 required | It needs the old binary and a second full restart |
| A flag or command that lists the lost nodes | Not built. A lost log node would still block its groups, because its peers recorded no clean stop and wait for its report |
| **Start a node with its name and an empty directory** | Chosen. It needs no code, and it also ends the wait of the log groups. `TestStoppedClusterIsUpgradedAfterTheLossOfANodeOfEachRole` does that with the data of three releases |

## What the skipped versions established

| State | For a cluster that jumps to version 4 |
|---|---|
| Clean stops | **This needed a change.** A log node discarded its clean stop if its record showed a rollback to d25c06e. The mark overwrites that evidence, so the transaction that raises the version now deletes all clean stops |
| Exclusions | There are none below version 4, so every log node compares its logs with all its peers |
| Stored starts, group ID records | They were withheld only while an earlier release could open the WAL. The version now rises before a node opens it |
| Gateway records | The mark does not set `has_stopped`. A gateway that starts at a new address therefore leaves `NAME~ID`, which is fenced until `veclog drain --stopped`, as after 362a797c's upgrade of a stopped cluster |
| The bucket's marker, catalog, aliases and checkpoint records | A flush node writes those that are missing after each start, whatever the previous version was |

## Cost

Users lose rolling upgrades from d25c06e and 0daf24f directly to this build. They can stop the cluster, or go through 362a797c.

## What stays

The writers of segment format 1 and of a bucket without records take a version, which is now always 4 or higher in a node. The simulation and the
restore and replica models generate a00c133's data with them. Readers of old data stay too, including the filter's alternatives for a second dotted name in one path.

## Checks with the released binaries

| Test in `test/audit` | Result |
|---|---|
| `TestRollingUpgradeFromBelowTheMinimumVersionIsRefused` | For each of three releases, a meta and a log node exit with the error, serve again with their old binary, and the stopped cluster then upgrades |
| `TestRollingUpgradeBesideADeadLogNode` | Writes resume after each restart. This replaces the expected failure of the known issue, which needed a version without clean stops |
| `TestRollingUpgrade` | It runs under load, with an index, a rollback, and the Python client and the backup commands of 362a797c |

The test with lost nodes failed once, when `veclog dev` had moved the cluster to other ports. That move rewrites the meta databases but not their logs, so the empty meta node
replayed the former peer addresses and sent its request for promotion there. It failed in 3 of 3 repeats, and with 362a797c too. A learner now commits an update to the voters' addresses first.
