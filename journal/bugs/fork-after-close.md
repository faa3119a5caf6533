# The delay before a fork was a guess

**Found by** the project's own tests of [forks](../python-client.md#fork).

**Symptom.** gRPC shuts down in the background after the last `Client` closes. A child that was forked meanwhile could hang or crash. The client delayed a fork by 0.5 s, which a stalled machine can exceed.

**Wrong guess.** An earlier attempt concluded that gRPC's threads never end, because the process kept its threads after the close. Listing their names shows 32 threads of NumPy's OpenBLAS that stay.
Those of gRPC ended within 11 ms, with conda-forge's grpcio 1.71 and PyPI's 1.86. `grpc_is_initialized` would also tell, but PyPI's build does not export it.

**Fix.** On Linux, the first fork after the close waits until no thread has one of gRPC's names, for up to 60 s after the close. If the application has channels of its own, those threads stay.
The wait therefore also ends once they all slept at 100 polls; a thread that waits for a processor does not sleep. Without `/proc`, the delay of 0.5 s remains.

Without any delay, 6 of 13 children hung on conda-forge's build. With this wait, none of 100 did on either build.

**Cost.** A poll of `/proc` every 5 ms during the shutdown.

**Tests.** `test_child_works_however_long_the_shutdown_of_grpc_takes` and `test_fork_does_not_wait_for_the_channels_of_the_application`.
