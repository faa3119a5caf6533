# Refusing inserts before the index memory is full

## Problem

A query node at its key index limit paused every subscription. Every collection's reads then failed, and deletes, which would have freed the memory, were refused for query lag.

## Options

| Option | Assessment |
|---|---|
| Pause only the full collection | Its reads still fail, and its deletes wait behind the paused inserts |
| Refuse all inserts at 90% of the node's budget | One collection stops its neighbors |
| Refuse at the gateway | Gateways would have to poll query nodes. The log leader already hears from them every 100 ms |
| **The query node reports a collection that holds 8 times what is free** | Chosen. It is the log's rule for shares, and the report rides on the head poll |

The pause remains at 1.25 times the budget, for the collections that cause it. Refusals cannot prevent that if shards move to the node, or if rows arrive while no replica reports.

## Growth in steps

A margin of 1/9 is useless if the index grows by half at once. It did: all partitions of all shards had the same size, and hashing fills them at the same rate. Charging the
worst case of 22 bytes per key would have wasted a fifth of the budget. The 16 partitions of a shard now have staggered sizes, so the index stays within 16.5 to 18.3
bytes per key. A rebuild picks the same sizes, so a restart does not push a full node over the limit.

## Result

With a 256 MiB query node, inserts were refused at 6.85 million keys: 119.4 MB of a 134.2 MB budget. Counts of that collection, and inserts and counts of another, continued.
All keys were then deleted in 12 s, and the index fell to 29 KB.
