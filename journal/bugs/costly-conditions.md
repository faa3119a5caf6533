# Costly conditions delayed every call of a gateway

**Found by** reading the code (model-run), and then reproduced on a real cluster.

**Symptom.** 200 callers sent deletes of 199 keys with a condition of 10,000 steps a row. On a gateway with `GOMAXPROCS=4`, a search of 3 ms then took 2.9 to 5.1 s, and a cheap update 4.4 to 7.8 s (three runs).

**Cause.** Each request evaluated its rows in its own goroutine, without a limit on concurrency.

**Fix.** A request computes freely for 10 ms, and then in slices of 5 ms, each with one of as many permits as half the cores. A permit for each request or row would make cheap conditions wait behind the costly ones.
Under the same load, both calls had a median of 3 to 4 ms and a maximum of 33 ms (two runs).

**Cost.** Updates and conditional writes that compute for over 10 ms share half of a gateway's cores.

**Test.** `TestOnlyACostlyRequestWaitsForAPermit`.
