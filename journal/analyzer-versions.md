# Changing the words of a text index

## Problem

Four bugs needed other words for the same text. A gateway splits the query and a query node splits the rows, so during an upgrade the words of one release would meet the index of the other.
A Thai search would then silently find nothing on half of the shards. The analyzer's version was part of each column's name, but that only made an upgraded node discard its index, and fail keyword searches until it had a new one.

## Options

Only the last was built.

| Option | Drawback |
|---|---|
| Each query node splits the text itself | One result mixes two rules during the upgrade, and the gateway cannot sum the statistics of different words |
| Switch when the feature version rises | Every node lacks the new words at that moment. Building them earlier would double the index throughout an upgrade that may be rolled back |
| Each search tries the new words, and falls back | Answers alternate between the rules, and no node knows when to drop the old words |
| **The catalog names the analyzer of each index** | The old rules stay in the code, and the index exists twice during its rebuild |

## Design

1. Below feature version 6, every node uses the original rules and their stored files. A rollback thus finds nothing changed.
2. From version 6 on, a new or restored index has the latest rules. For any other, each query node builds a second column beside the one that serves.
3. The coordinator asks the nodes once a second. When every live replica has the column and no shard is moving, it changes the catalog, and the nodes drop the old column.
4. Each query names its version. A node that has dropped that one says so, and the gateway repeats the whole read with the latest words.

We first planned a grace period instead of step 4. It would have failed a gateway that is cut off from the metadata for longer, and any node that restarts within it.
A node that was down during the rebuild is not ready until it has built the new words, like one with an empty disk.

## Checks

A copy of the earlier analyzer and `OriginalVersion` gave the same words for 1.5 million random texts.

One run upgraded a cluster of 7578b9bf with 300,000 rows, beside overwrites, and counts and searches through two gateways. It first upgraded one query node and one gateway, and rolled both back.
All 976 counts that reached a running gateway were right, and the only failed calls were those to a restarting one. In the 15 s after the upgrade, within which the rebuild ended, the slowest count and search together took 79 ms.
`TestTextIndexIsRebuiltAfterAnUpgradeWhileItServes` holds one node's build.

## Cost

During the rebuild, a text index takes twice its disk space and twice its CPU time for each write.
