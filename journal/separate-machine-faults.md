# Faults on separate machines

SIGKILL keeps the page cache, and our injected partitions block a call above TCP. Neither tests fsync or the kernel's
retransmission, so we repeated the faults on virtual machines that drop packets and unsynced writes.
[Capacity](../docs/capacity.md#machines) describes them. Each figure is from one run.

## First run: 64 dimensions

Three zones; 3 meta, 3 log, 3 query and flush, and 2 gateway machines; `peak` at 20,000 rows/s for 345 s. The independent
recorder (`test/audit`) ran beside it. Neither found a violation in 6.9 million acknowledged rows and 73,524 recorded calls.
No write or search of the benchmark failed; one probe exceeded its 10 s across a power loss.

| Fault | Longest write | Longest search |
|---|---|---|
| One log machine cut off for 7 s: both ways, outbound, inbound | **3.2, 2.6, 2.8 s** | 2.2, 2.0, 1.7 s |
| One zone with its meta node cut off for 8 s, likewise | **2.8, 2.7, 2.9 s** | 1.7, 1.2, 1.7 s |
| Every meta machine isolated for 10 s | 1.15 s | 0.66 s |
| A log disk limited to 20 operations/s | 0.71 s | 0.20 s |
| All meta disks, then one query and flush disk, limited likewise | 0.14 s | 0.16 s |
| Power loss, four times: all log machines at once, the other roles within 4 s | 7.0 to 9.4 s | 6.0 to 9.2 s |

The 1.15 s was one pause near the end of the isolation. No log node or gateway logged anything, and we did not find its cause.
The object store kept its power in every test.

## Writes stalled after the partition healed

The long writes did not come at the fault, but 4 to 7 s after its end. The stall always ended about 13 s after the
partition *began*, which is TCP's sixth retransmission (0.2 s x 63). Log nodes redial one another, so leadership returned after
3 s, while the gateways' old connections to that node were still backing off.

| Option | Verdict |
|---|---|
| Wait longer before leadership returns | The backoff grows with the partition, so no constant suffices |
| Redial in each client of a node | The same logic in four places, and the server's direction backs off too |
| `TCP_USER_TIMEOUT` of 2 s on both ends | Chosen, and the only one built: `internal/tcp` |

gRPC overwrites that option with its keepalive timeout on a bare socket and sets none under TLS, so we set both.
Afterwards, the longest write after a zone's 7 s partition healed was 0.53 s, at 24 times the byte rate. We did not repeat the one-way
partitions. The regression test checks the socket option, because loopback drops no packets.

## A retry storm

At 768 dimensions one run never recovered from a stall at its start: it acknowledged 24,500 of 40,000 rows/s on mostly idle
CPUs, while the gateways received about 3.5 times the offered bytes. A refusal is cheap for the gateway, but the rows have already
crossed the network, and the client resent its whole backlog every 100 to 750 ms. Loopback had hidden that cost.

The Go client now retries at most 16 MiB of refused inserts at a time. We paused all nodes for 3 s under `peak-768` on nine machines:

| Client (one of two generators) | Refused rows | Failed writes | Time to recover |
|---|---|---|---|
| Before | 762,000 | 375 | 18 s |
| With the window | 175,000 | 0 | 14 s |

Nine machines take about 60,000 rows/s, so 6 s is the least possible. We tried no other window size. The Python client has no such window.

## Second run: 768 dimensions

[Capacity](../docs/capacity.md#faults-at-peak) has the results. Two targets were missed:

- A destroyed log machine delayed writes by 1.4 s, and a lost zone by 1.06 s. Detection takes 0.5 s. We believe that the rest is
  the resending of the backlog over links that carry about 300 MB/s, but did not trace it.
- Nothing was refused *during* the storage stall, but writes were refused *after* it, on nine machines. The flush nodes
  replay as fast as they can, over links that were already two thirds full. [Replay pacing](replay-pacing.md) followed.

We returned the machines before the second generator of the run with destroyed machines had finished reading back its keys, so
only the first one's 2.2 million were confirmed at the end. Both checked every search during the run.

## A flush node without storage

Its lease stayed valid, so it kept its shards until their backlog refused writes.

| Option | Verdict |
|---|---|
| Give up the lease | In an outage of the store, every flush node would look dead |
| Probe the store all the time | Costs requests while idle |
| Probe after a failure, and publish the result in the node's record | Chosen |

The coordinator counts the time only while another flush node reports no failure. Otherwise an outage would move every shard to the node
that noticed last, and discard the write buffers. A multi-process test covers this; it was not run on separate machines.
