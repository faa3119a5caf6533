# Limits of the retry tables

## Problem

The tables had one limit per node. About 2,000 short imports, or 140 large inserts a second with a `request_id`, filled it, and every collection was then refused for minutes.
The cap of 16.8 million entries was also below the 20 million that the `peak` workload holds when every request has an ID.

## Shares

The tables now use the dynamic thresholds of the other budgets, and are counted at each applied entry instead of every 500 ms. Two differences were needed:

- Deletes are not exempt from the shares. An entry stays for minutes, so one collection's deletes would otherwise exclude the others.
- A claim used to count as a delete. The claims of refused inserts would then use up the room for deletes, so a claim now states its kind.

With 315 MiB log nodes, one collection was refused from 1.53 million entries on, while another collection's inserts and deletes kept succeeding.

## Closing a producer

| Option | Assessment |
|---|---|
| Delete the producer's entries | Unsafe. An attempt that waits in a paused gateway or an old leader's socket would be written again, over a newer row |
| Keep only its lowest pending sequence in each shard | Safe, but frees only a third |
| A new entry type and snapshot field | Two more formats |
| **A claim of the producer's ID in each group's first shard** | Chosen. 12 entries replace 768, in the existing formats. It waits for feature version 2, because an earlier leader would not consult it |

10,253 imports in 280 s left 123,526 entries and were never blocked.

## Memory and snapshots

A generation is now a dense array with a 4-byte index instead of a Go map, so the estimate per entry fell from 80 to 48 bytes. Shorter fingerprints would halve that again, but need a new
snapshot format; 64 bits would also drop a write by collision with a probability of about 1% a year at this rate (calculated).

A snapshot of one group then holds 50 MB, and stalls its worker and the WAL. Writing each entry once, to side files or a second WAL, would remove that, but adds a
second durable structure to corruption handling and to the old-disk check. It was not built. A truncation instead waits for four times the snapshot's size, and the threshold varies, so that
groups and replicas do not write together. Truncations fell from 248 in 407 s to 52 in 600 s, and the WAL grew from 2.4 to 4.8 GB.

## Ten minutes with a `request_id` on every request

`veclog bench peak --request-ids --duration 10m --key-count 500000`, on a shared machine with 32 cores:

| Run | Load average | Most entries | Refused by the log | Refused by the gateway's overload limit |
|---|---|---|---|---|
| Three log nodes, before the truncation change | Up to 157 | Over 19 million | None in the 407 s that were inspected | 24.8 million attempted rows, from about 165 s on; 38,832 rows/s acknowledged |
| One log node | 60 to 80 | 20.5 million | None | 4.5 million, in two episodes before 184 s; none in the last 416 s, which include the full table; 39,992 rows/s |

The episodes coincided with slow searches, which suggests that the machine was starved. Neither run shows the target on a quiet machine. Side by side for 100 s, requests with and without IDs
had no refusal; the IDs doubled the median acknowledgement (22 against 11 ms), and raised the gateway from 0.71 to 1.25 cores.

## Three log nodes

The same command at 974eb35, on 10 vCPUs beside other benchmarks, one run: 39,999 rows/s for 10 minutes, with nothing refused or failed. The acknowledgement p99
was 72 ms and the maximum 1.2 s, against a p99 of 10-13 ms in short runs of `peak` without request IDs. I did not profile that; snapshots of the tables are the suspect.

## One group with a full table

`bench peak --request-ids --rows-per-s 3333 --shard-count 21 --log-group-count 1` gives one group its share of that load. It ran once for 14 minutes, beside the same run without IDs, at a load average of 70 to 240.
The table held 1.1 to 1.3 million entries, or about 38 MB.

| | Acknowledgement p99 | Maximum | Findable maximum | Refused |
|---|---|---|---|---|
| With IDs | 90 ms | 389 ms | 407 ms | 0 |
| Without | 47 ms | 168 ms | 166 ms | 0 |

The leader's three snapshots of the full table fell in the seconds with writes of 304, 389 and 122 ms, so they do stall the group. No write took 1 s.
