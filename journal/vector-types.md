# 16-bit vector types

**Problem.** Bytes limit the write path on real links, and the size of a collection on query nodes. Many models emit 16-bit values anyway.

## Where vectors are widened

| Option | Result |
|---|---|
| In the log only; widen on apply and seal | Not built: memory and the bucket would not shrink |
| A 16-bit variant of every kernel | Not built: three types times three metrics times two orders of summation, for each instruction set |
| **Store 16 bits everywhere, and widen a row just before a float32 kernel reads it** | One set of kernels, so all types and CPUs give the bits of the plain loop |

The last option is cheap because a scan reads sketches and codes, and only a few candidates' vectors. Go's `archsimd` has no F16C conversions, so float16
is converted with integer operations. Nanoseconds for 768 components, in one run on a shared AMD EPYC:

| | Encode float16 | Decode float16 | Encode bfloat16 | Decode bfloat16 |
|---|---|---|---|---|
| Portable | 4,100 | 3,800 with the library's function, 700 with a table | 1,900 | 670 |
| AVX2 | 250 | 210 | 230 | 110 |
| AVX-512 | As AVX2 | 110 | As AVX2 | 70 |

`BenchmarkSearchWithoutCodes`, one query on one core, in millions of rows a second: the median and range of five runs, alternating with the build before the change.
The machine was busy, so only large differences count.

| Scan | Before | float32 | float16 | bfloat16 |
|---|---|---|---|---|
| 768 dimensions, with codes | 12 (11-20) | 12 (12-16) | 20 (15-21) | |
| 768, without codes | 2.9 (2.6-3.4) | 3.1 (2.8-3.3) | 3.0 (2.6-3.1) | 3.0 (2.5-3.1) |
| 64, with codes | 130 (102-140) | 122 (105-138) | 116 (105-126) | |
| 64, without codes | 33 (14-41) | 30 (24-42) | 24 (18-26) | 27 (17-30) |

The guess that half the bytes would make a scan without codes faster was wrong on one core: widening costs what the loads save. Fused kernels might gain there,
but such a scan is the rare exact search of an indexed collection. The 8-bit codes and the sketches keep their size, so a collection without an index shrinks
from 5.35 to 3.35 bytes a dimension on a query node, not to half.

## The protocol

- A gateway rejects unknown fields, and one may stay on the first release. Clients therefore ask for 16-bit responses with gRPC metadata, and send the
  new request fields only to a 16-bit collection, which cannot exist before every gateway is upgraded.
- A client rounds only if it knows the type of the collection ID that the attempt names. A successor of another type gets the original values.
- A client sends float32 if a row overflows or rounds to zero. The gateway then writes the only error message, with the caller's value.
- The payload hash covers the stored bytes, so the JSON, float32 and 16-bit forms of a request are retries of each other. For the same reason Python rounds
  float64 through float32, as a gateway does.
- Validation applies to the rounded vector. Otherwise a stored bfloat16 row at the norm limit could be an invalid query.

## The checker

It assumed unit vectors and derived distances from dot products. Rounding to bfloat16 can change a squared norm by up to 0.8%, which exceeds its tolerance. It now computes
the norms for 16-bit types, and keeps its tolerance. [int8-vectors](int8-vectors.md#the-checkers) changed how it bounds that effect.

A recall assertion on 100 queries failed in 2 of 64 runs (0.925 and 0.928 against 0.93). On 1,000 queries, 20 runs each gave 0.949 to 0.964 for float32,
0.950 to 0.968 for float16 and 0.951 to 0.963 for bfloat16.
