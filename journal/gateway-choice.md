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
