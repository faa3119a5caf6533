# One gateway refuses the searches of all

**Found by** a run on separate machines, with two gateways at 1,500 searches/s each and one query node near saturation for 60 s. One gateway refused 9% of its searches throughout. The other refused none, and had a p99 of 200 to 430 ms.

**Cause.** A gateway [shortens its queue](../search-overload.md#slight-overloads-that-took-seconds) only after 256 of its own searches have overflowed it. The first one to do so keeps the node's wait near 30 ms by refusing the whole excess, so no other ever overflows.
In a simulation of two gateways at 1.8 times the capacity, the node stays fully used, but one gateway serves 13% of its searches and the other 98%.

**Open.** A gateway cannot tell that standing wait from the one of closed-loop callers, whom it must not refuse. A refusing gateway would have to mark its requests, and the query node would repeat the mark in its responses to the others. That was not built.

**Test.** `TestGatewaysShareTheRefusalsOfSearches` is expected to fail.
