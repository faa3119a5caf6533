# Upgrading from 0daf24f

## Problem

Elections, searches, indexes, drops and expiry changed, and no test runs two builds together.

## Method

13 nodes on loopback, on an overloaded machine, replaced one at a time: one node of each role, then all but one gateway, then all back to 0daf24f, and then all forward to feature version 3.
Meanwhile the Python client of 0daf24f overwrote and updated an indexed collection, wrote new topics to another, switched an alias, and repeated a cycle of snapshot, restore, drop, undrop and purge.
It compared plain, paged, grouped and filtered searches with NumPy. Two recorders of `veclog-audit` ran beside it, one with an index and one as a catalogue run. Each build restored a backup that the other had written in the mixed cluster.

| New build | Restarts | Failed calls of the Python client | Lowest mean recall | Recorded calls, violations |
|---|---|---|---|---|
| `223f4e4` | 15, until the run was aborted | 0 | 0.998 | 35,661, 0. **A new query node crashed** in a scan ([audit](audit.md#feature-version-3)) |
| `3a221bc` | 37 | 0 | 0.998 | 47,861, 0 |
| `fa7e6ad`, with six kills and two pauses of old and new nodes while mixed | 43 | 0 | 0.998 | 162,504, 0 |
| `5ed5eaa`, the same | 43 | 0 | 0.998 | 131,531, 0 |

The recorders' own calls include deliberate timeouts and raw calls to a stopped gateway, and 3% of them failed in the first two runs.

## Through both releases

`TestRollingUpgrade` now takes one loaded cluster from a00c133 through 0daf24f. At `bc6dbef` it recorded 29,352 calls and no violation. All 10,051 of the Go client succeeded, and the slowest took 1.58 s.
692 raw calls failed, which the test allows for the same reasons.

## The clients of a00c133

Its own tests ran with its clients and commands against nodes of `e48b0ab`.

| Check | Result |
|---|---|
| The examples of its README and its API, command, Go and Python pages | Pass |
| Its security example with its credentials; its examples of several generators and of a preload, scaled down | Pass |
| Python tests | 67 of 67 |
| Go tests of the public interface | 19 of 22. Three expect what the changelog lists as changed: a refusal of `null` and of lists of numbers, no further JSON fields, and that an unread response refuses other reads |
| Flags in the help of a00c133 (576) and of 0daf24f (855) | All exist |

Two of those tests first hung while their cluster started, which looked like a node that never registers. In the second, every node was ready. The old harness reads etcd
with the old node code, whose transactions require the feature version that they first saw. Both started once that condition was removed.

## Fixtures and fuzzing

A fixture of an unreleased version still shows an accidental change of a format. `make update-fixtures` rewrites only those, after an intended one.
Nothing had pinned the bits of a second entry or of an extension's gate, which nodes compute independently; three stored codebooks now do.

| Finding | Change |
|---|---|
| `FuzzDecodeExtension` mutated data under two checksums, so no mutation reached the decoder | It appends valid checksums, and checks the invariants of what is accepted |
| No fuzz test read Parquet or Arrow. The new one overflowed the stack after 4,764 inputs, with a field that is its own child | The depth of a schema is limited. 120,000 further inputs found nothing |
| A `schema.json` without a checksum could give one shard count in its text and another in its definition. We found this by reading; the fuzzer had not | Restore refuses it |
