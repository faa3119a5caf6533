# The delay before a fork is a guess

**Found by** the project's own tests of [forks](python-client.md#fork). **Open.**

**Symptom.** gRPC shuts down in the background after the last `Client` closes. A child that is forked meanwhile can hang or crash. The client delays a fork by 0.5 s, which a stalled machine can exceed.

**Attempt.** Waiting for gRPC's threads to end does not work: with grpcio 1.71 and 1.86, all of them still ran 3 s after the close. Refusing every such child would break the programs that work today.

**Test.** `test_child_works_however_long_the_shutdown_of_grpc_takes` removes the delay, and is expected to fail. It forks up to 300 times, because nothing can hold that shutdown; in seven runs, one of the first 13 children failed.
