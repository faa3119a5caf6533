# Client failover, retries and sessions

## Detecting a gateway that stopped

A killed gateway resets its connections, so its calls fail at once. A paused one keeps them open, and a call waits
until its deadline. No request may be delayed by more than 1 s.

| Option | Result |
|---|---|
| gRPC keepalive | Not built. grpc-go raises a client's ping interval to at least 10 s |
| A timeout per attempt, or a hedged second attempt | Not built. Neither can tell a paused gateway from a large search or an election, so both add load exactly when the cluster is slow |
| Probe a gateway that has calls in progress and has been silent for 50 ms | The first version. It handled a pause |
| Probe when any call is 50 to 100 ms old, and obey NOT_SERVING | Kept |

The first version assumed that a gateway that answers a probe can serve. The chaos workload showed otherwise: a gateway
partitioned from the other nodes answered every probe, and acknowledgements took 2.4 s in a 2.4 s partition. Silence is
also the wrong trigger, since one kind of call can succeed while another hangs. Two counters that alternate at each tick
now tell whether an old call exists, without a timer per call.

Calls are canceled only after another gateway passes a probe of its own. Otherwise a stall of the client process would
fail every probe and cancel attempts that had nowhere better to go. The client first probed one alternative. When a zone failed, that
one could be in the same zone, and the second round of detection brought the delay close to 1 s. The Go client now probes three at once
and takes the first answer. Probing all would cost clients times gateways calls at each failure.

Slowest single-row insert after a signal to one of two gateways, on a shared, loaded machine (load average about 120):

| Client | SIGSTOP, five runs | SIGKILL, one run |
|---|---|---|
| Go (probe timeout 250 ms) | 319 to 359 ms | 14 ms |
| Python (probe after 100 ms, timeout 300 ms) | 417 to 459 ms | not measured |

## Row outcomes over several attempts

Returning the last attempt's error is wrong. If a reply is lost and the retry is refused by a gateway, the rows are
reported as refused although the first attempt may have committed. The outcomes are ordered, refused < unknown <
acknowledged, and a row's outcome is the maximum over its attempts.

- grpc-go fills in the `Peer` call option only if a stream was opened (`clientStream.finish`), so the Go client can
  report the rows of an attempt that never had a connection as refused. For Python, see [its entry](python-client.md).
- No retry starts in the last 50 ms before the deadline, because being cut off would turn a refusal into an unknown.
- A retried drop could delete a successor of the same name. Comparing the ID before each attempt only narrowed the race:
  a paused gateway can execute an abandoned attempt at any later time. The request now carries `expected_id`. The HTTP
  router ignores the body of a `DELETE`, which would have made such a drop unconditional, so a body with fields is refused.

## A name that is dropped and created again

A session that holds a token of the old collection would fail every later read. Replacing the token whenever a response
has another ID looks sufficient, but a late response from the old collection would then erase the positions of the new
one and silently lose read-your-writes. The session keeps a token per ID and sends them all. When a read is rejected, it
asks for the current ID and discards the others, which all predate that question.

## Large messages

A slow call on a healthy gateway is left alone; one whose large message delays the probes is moved at most once, and for the next 30 s no call is moved for that reason.
