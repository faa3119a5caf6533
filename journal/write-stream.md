# Small writes on a stream

At the baseline's `peak`, the gateway used 4 cores on 20,000 single-row calls a second, the budget of the whole write path. In a
profile of such calls, decoding and serving the request was about a fifth; the rest was HTTP/2 headers and trailers, a new goroutine
and its stack, timers and system calls.

## Design

`WriteStream` carries independent requests in frames. Both forms share `admitCall`, `prepareWrite` and `finishWrite`.

- A request travels as bytes, so a malformed one fails alone, and the client encodes it on the caller's goroutine.
- A unary batch call would have been simpler, but one shard without a leader would hold back every result of its batch.
- Reservations and producer sequences are released in the log client's callback, not by the goroutine that sends results.
  Otherwise a client that stops reading would pin the gateway's lowest pending sequence and fill the retry tables.
- One 10 ms sweep for each stream replaces a timer for each request.
- The client uses unary calls until the gateway has accepted the stream. That one rule covers connecting, denied access and
  gateways without the method, and keeps the distinction between a write that was never sent and one whose outcome is unknown.
- The API key is checked for every frame; otherwise a stream would outlive a revocation.

## Measurements

`veclog bench peak --rows-per-s 20000 --single-row-fraction 1 --log-group-count 12 --searches-per-s 1 --duration 4s`, three
alternating rounds on a shared, loaded machine (load 24 to 81 on 32 cores). CPU in µs a request. A busier machine batches more and
so looks cheaper: two of the three plain unary runs fell behind, to 17,700 requests/s.

| Variant | Gateway | Load generator |
|---|---|---|
| Unary | 105, 110, 170 | 78, 79, 110 |
| Unary, 256 reused goroutines | 101, 125, 206 | 69, 84, 133 |
| Unary, 128 MiB heap ballast | 105, 123, 145 | 81, 106, 111 |
| Unary, gateway `GOMAXPROCS=4` | 99, 111, 128 | 95, 115, 116 |
| **Stream** | 59, 77, 93 | 55, 72, 82 |
| Stream, ballast | 57, 79, 87 | 64, 74, 81 |
| Stream, `GOMAXPROCS=4` | 59, 68, 69 | 73, 73, 74 |
| Stream, one connection instead of four | 44, 54, 64 | 47, 48, 58 |

Only the stream itself and the single connection stand out from the noise.

- Reused goroutines showed no gain in these totals. We kept 1,024 of them because stack growth fell from 12.5% to 5.7% of the
  profile, in one profile each.
- Sending results at most once a millisecond: 49, 63, 68 against 48, 51, 82 in a later series. It adds latency for no visible
  gain, so it was not kept.
- About 40% of the streamed profile is the scheduler and system calls: four connections at this rate carry only five requests a
  frame. With 160,000 requests/s offered, the gateway needed 21 and 24 µs a request, but the loaded machine completed only 83,000
  and 41,000 a second. These runs do not show the single-row ceiling.
