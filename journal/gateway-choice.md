# How a client chooses a gateway

## Problem

Both clients rotated over the gateways, so one slow gateway delayed a third of all calls. On 15 machines under the whole load
([method](slow-machine-runs.md)), a gateway that sent 60 ms late raised the *median* findable latency to 140 ms. At 200 Mbit/s, calls took up to 4.7 s and 1,652 rows were refused.

## Options

| Option | Result |
|---|---|
| Fewest attempts in progress | By calculation, a gateway that is k times slower still gets 1/k of another's calls: over 5% for a late one, which sets the p99 |
| Attempts in progress times their mean latency (c147ec3) | Late: median 36 ms, but p99 142 to 148 ms, so over 1% still reached it. Thin link: nothing refused, but single calls took 1.0 to 1.8 s |
| The same with squared latency, or with a decaying peak | Not built. Each still learns of a recovery by sending a real call, and that call is the one that breaks the 1 s limit |
| Cancel and repeat an attempt after 500 ms | Not built. It doubles the work of every long search |
| Fewest attempts, plus a penalty while health probes are slow (006fd18) | Chosen; [measured here](slow-machine-runs.md) |

We expected the second option to leave 0.6% of the calls on a late gateway, and a simulation with 15 and 135 ms agreed. Real calls took about 20 and 128 ms.

A probe does no work, so its latency is that of the machine and its link, whatever the client's calls cost. The client already sent one whenever an
attempt was late. It now keeps probing a slow gateway while it has calls to make. The penalty is additive: when a pause of the client makes two of three gateways look slow,
they take calls again as soon as the third has a backlog.

The Python client has no background task. It avoids a gateway for 5 s after a slow probe, and then tries it with a real call.

## Late calls

At 3471ef5, with one gateway machine of three at 200 Mbit/s, the longest call took 1,117 ms at the onset. Writes and searches of 500 to 880 ms recurred 4, 6 and 14 s later.
Two paths lead back to such a gateway: its probes turn quick between its flush node's transfers, or a backlog of 256 attempts on the others outweighs its penalty. The trace does not tell them apart, so both clients now cover both.

- An attempt that is 250 ms late moves once, if another gateway has quicker probes and no late attempt. An overload, an election or a long search therefore moves nothing.
  Canceling loses no work of a write, because the retry joins its proposal.
- A gateway without a quick probe for 200 ms takes no excess.
- The Python client probes a slow gateway whenever it picks one, instead of waiting for 5 s.

One machine did not reproduce the miss. At an eighth of the load, with a flush node on the link, the old client's longest write took 249 ms with a link queue of 100 ms, and 795 ms with 400 ms.
`congested-gateway`, which adds stalls of the log, gave 499 ms before the change and 518 ms after it, in one run each.

One long call on each other gateway still prevented every move. An alternative now needs only fewer than half as many late attempts. That cause comes from reading the code, and only a unit test shows the gain:
before the change, the longest calls of `congested-gateway` and `slow-gateway` at an eighth of the load took 580 and 254 ms.
