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
