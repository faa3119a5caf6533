# Faults on separate machines

SIGKILL keeps the page cache, and our injected partitions block a call above TCP. Neither tests fsync or the kernel's
retransmission, so we repeated the faults on virtual machines that drop packets and unsynced writes.
[The measurement history](measurement-history.md#machines) describes them. Each figure is from one run.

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
| `TCP_USER_TIMEOUT` of 2 s on both ends | Chosen, and the only one built: `internal/cluster/tcp` |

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

Two targets were missed:

- A destroyed log machine delayed writes by 1.4 s, and a lost zone by 1.06 s. Detection takes 0.5 s. We believe that the rest is
  the resending of the backlog over links that carry about 300 MB/s, but did not trace it.
- Nothing was refused *during* the storage stall, but writes were refused *after* it, on nine machines. The flush nodes
  replay as fast as they can, over links that were already two thirds full. [Replay pacing](replay-pacing.md) followed.

We returned the machines before the second generator of the run with destroyed machines had finished reading back its keys, so
only the first one's 2.2 million were confirmed at the end. Both checked every search during the run.

## Third run

[The measurement history](measurement-history.md#faults-at-peak) has the results. A destroyed log machine now costs 0.77 to 0.79 s at the failover, of which 0.5 s is
detection, and up to 0.83 s during the repair. [Scattered groups](placement.md#scattering-log-groups) and [paced catch-up](slow-log-node.md) came in between;
we did not measure them apart. Two new faults were both in the gateway's load shedding, which had been tuned on loopback.

### A failover looked like overload

Cutting off a zone refused 83,000 rows and delayed writes by 2.4 s. A surviving gateway sees blocked shards, the lost gateway's resent
requests and half as much load again. We did not trace which rule fired, but a model of that sequence trips each:

| Rule | Change | Refusals in `outage_test.go`, before / after |
|---|---|---|
| Surge: arrivals exceed completions for 150 ms | Ignored for 2 s after requests were seen waiting for a blocked shard | 896 / 0 |
| Latency above 500 ms for 400 ms | The 400 ms restart whenever the bytes in flight have fallen by a tenth | 1,516 / 0 |

Two zone partitions afterwards, on other machines, took 0.83 and 0.80 s without a refusal. A mistake in our restart script ended that run before
its keys were read back; the run with the refusals did read back all 1.6 million.

### Shedding that never ended

On nine slow machines, a short backlog left the cluster at 27,000 of 40,000 rows/s for the rest of the run, although it had just carried the full rate. The
log's queues held only 1 MB. The limit of 50 ms had fallen to about its floor of 1 MiB, which is three 100-row requests.

Each hop forwards whole batches, so the latency is about `a + bW` for W bytes in flight. The controller aims at 1.5 times the latency at half its limit.
That settles at `bW = 2a`, where the throughput is two thirds of the capacity. The target now allows 8 MiB, up to 250 ms. Above 168 MB/s a gateway, nothing changes.

| Test, old and new alternately | 50 ms | With 8 MiB |
|---|---|---|
| `peak-768` on nine machines at their limit, log nodes paused for 2 s: rows/s | 25,800 | 32,600 |
| The same on nine faster machines: time to recover | 6 s | 10 s, with six leader changes against two |
| 15 machines, paused for 3 s: time to recover | 4 s | 4 s |
| 80,000 rows/s offered to the nine faster machines, twice: rows/s | 60,700; 45,700 | 40,900; 57,600 |
| Model at 1.5 / 3 times the capacity (`TestGoodputOfASlowLogThatCommitsInBatches` has the first) | 61 / 84% | 75 / 84% |

Only the first row and the model show a gain; the machines' variation hides any other difference. We kept the change because the first row is an
outage that does not end. It is not a full cure: the clients still sent twice the offered bytes, since a new insert bypasses the resend window. An adaptive window for all inserts is not built.

### Targets still missed

| Target | Profile and roofline | Attempts |
|---|---|---|
| Acknowledgement p99 of 20 ms: 57 to 68 ms | No node uses over 1.7 cores. The mean is 14 ms inside a gateway. A 100-row request has 310 KB, which takes 2 to 9 ms on one connection, and single rows queue behind it. Three round trips take 6 to 9 ms when idle; one takes 5 to 29 ms on a full link. The hypervisor withholds up to 1.3 cores | Six log machines instead of three: 97 to 68 ms. 12 log groups instead of 24: 57 ms, on other machines. Not tried: separate connections for large requests |
| No refusal after a stall, on nine machines | Live traffic takes 210 MB/s of a log machine's link, and replay raised one to 374. Refusals began 7 s after the stall, and the slowest leader's commits took up to 0.58 s | Replay pacing cut the longest write from 7.6 to 1.3 s. Fifteen machines refuse nothing |

After the power loss, searches resumed 5 s later than writes. We believe that the restarted query nodes' replay was paced behind the clients' backlog, and did not trace it.

## Fourth run: a zone cut without headroom

We repeated the 7 s zone partition on 15 new machines to complete the read-back, and expected 0.8 s again. Every key was right in all five runs, but the delays were not.

| Build | Rows/s | Log machines | Longest write | Refused rows / failed writes | Slow for | A log machine destroyed later |
|---|---|---|---|---|---|---|
| 16fcd47 | 40,000 | | 7.5 s | 1.03 million / 0 | 39 s | During the recovery, so not separable |
| d19461b | 40,000 | One replaced | 10 s | 0.58 million / 1 | The remaining 27 s | |
| 16fcd47 | 40,000 | The same | 15.5 s | 1.10 million / 389 | 36 s | 0.96 s at the failover, then 3.2 s |
| 16fcd47 | 40,000 | Two slow ones exchanged, one replaced | 14.8 s | 0.80 million / 183 | 33 s | 0.78 s, and 1.04 s about 14 s later |
| 16fcd47 | 20,000 | Including the slowest | 0.74 s | 0 / 0 | 2 s | |

- **Two wrong guesses.** The new [surge rule](overload-latency.md#a-surge-with-bursty-completions) is not the cause (second row), and neither is one particular machine (fourth).
- **Profile and roofline.** Leaders send five times the row bytes: 103 MB/s from each of six machines, and 154 from each of four. The busiest machine sent 95 to 175 MB/s
  with commits waiting 1 to 4 s, while the hypervisor withheld 1 to 2 of its cores; its log node used one core. After the partition it also served 23 to 64 MB/s of replay.
- **Why it lasts.** The returning log nodes lead nothing until they have caught up, and they share the paced capacity with the returning query and flush nodes. The pacer lets every
  reader gain on the head, so it cannot relieve a full link.
- In the 3.2 s case, two of the five surviving log nodes led no group, so three links carried everything until leaderships moved back 4 s later.

Not built: catching up followers before subscribers, which would restore the sending capacity first, and cancelling a released node's delay when a peer fails.
The sizing guide's rule, links under a third full, is about what the last row tests.

## A flush node without storage

Its lease stayed valid, so it kept its shards until their backlog refused writes.

| Option | Verdict |
|---|---|
| Give up the lease | In an outage of the store, every flush node would look dead |
| Probe the store all the time | Costs requests while idle |
| Probe after a failure, and publish the result in the node's record | Chosen |

The coordinator counts the time only while another flush node reports no failure. Otherwise an outage would move every shard to the node
that noticed last, and discard the write buffers. A multi-process test covers this; it was not run on separate machines.
