# Decoding public requests

Bad input must be named by row, field and value, and must not cost much memory. The stock decoders do neither:

| Decoder | Problem |
|---|---|
| protojson | Reports a line and column, not a row. Accepts `"NaN"`. Rounds the integer 9007199254740993 silently |
| vtprotobuf | Keeps unknown fields, skips UTF-8 checks, has no recursion limit for nested Structs, and would allocate 33 million empty rows for 64 MiB |
| grpc-go | Reports any codec error as `INTERNAL`, and an oversized message as `RESOURCE_EXHAUSTED`, our code for a retryable overload |

So JSON goes through a descriptor-driven decoder on the `jsontext` tokenizer, and protobuf through a descriptor-driven check of the
wire bytes before vtprotobuf runs. grpc-gateway still supplies the routes.

## Floats

All timings are from a shared, loaded machine. Gateway CPU in µs a row before tuning, one run:

| Call | 64-d, 100 rows | 64-d, 10,000 rows | 768-d, 100 rows |
|---|---|---|---|
| Insert, gRPC / HTTP | 18 / 75 | 3.4 / 51 | 36 / 449 |
| Get, gRPC / HTTP | 17 / 57 | 4.0 / 36 | 33 / 279 |
| Delete, gRPC / HTTP | 16 / 20 | 1.6 / 2.2 | |

HTTP inserts were the worst gap, and gets the next. Three alternating runs of `BenchmarkJSON` (17-digit numbers, as Python prints them):

| Decoder | ns a component |
|---|---|
| protojson (nine runs) | 407-692 |
| Ours, appending through protoreflect | 365-541 |
| Appending to a `[]float32` | 169-259 |
| Also parsing plain decimals ourselves | 82-112 |

The parser divides an integer by a power of ten in float64 and converts to float32. Rounding twice can be wrong next to the midpoint
of two float32 values, so those inputs go to strconv. Without that check the test fails at once, on 19.32330417633056641.

Printing a get response without reflection went from 206-241 to 123-127 ns a component. We stopped there; a client that needs more
can use gRPC or `packed_vectors`.

The same calls after both changes, again one run:

| Call | 64-d, 100 rows | 64-d, 10,000 rows | 768-d, 100 rows |
|---|---|---|---|
| Insert, gRPC / HTTP | 23 / 37 | 5.0 / 15 | 47 / 136 |
| Get, gRPC / HTTP | 24 / 26 | 4.0 / 11 | 31 / 135 |

## Attributes in memory

1.0 MB of rows with lists of one-character strings occupied 17.8 MB as Structs, which extrapolates to 1.2 GB for one valid request.
A limit on values per request would have rejected documented input. Instead, in a request over 256 KiB, each row's Struct is replaced
by its stored encoding before the next row is read, and the decoded request is smaller than its input. Responses still build Structs;
their decoding only stops early at the 64 MiB limit.

## A reused request_id

A shard detects the same ID with other rows only if both requests touch it; two single-row requests share a shard once in 256 times.
Sending every ID to one home shard first would double the latency. Each gateway instead remembers its last 65,536 IDs with their
payload hashes, which catches the common mistake of a constant ID. A missed reuse loses nothing: the new rows are written.

## Limits that few callers reach

- All lists of a request, such as `remove` and `positions`, may hold 2,560,000 strings.
- The transfer of a request or response may take 2 minutes, or 20 s without progress.
- A search's skipped hits count towards the 64 MiB of a response, and so do the stored rows that an update reads from one shard.
- Shards may take half of a log node's memory, at 3 KiB a replica plus 32 KiB a log group. A create beyond that fails with `FAILED_PRECONDITION`.
