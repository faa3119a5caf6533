# A replaced log node took its name back

**Open** after a mistaken successor, and for a process that returns while its successor is down. The other cases are fixed.

**Found by** an independent test of the core (model-run), on real processes. d25c06e has both effects.

**Symptom.** A paused or cut-off log node was replaced by a process with its name and an empty disk, and later continued. The shards that the successor led then refused writes for as long as both ran.
With a collection that was created meanwhile, and one further failure, a position was acknowledged twice and rows were lost.

**Cause.** Only a start compared the disk with the registered one. The old process registered again after its lost lease, so all responses went to it.
It also created the initial voters of later collections, under the same replica IDs as its successor, and voted without the successor's entries.

**Fix.** The first write of a log node's record gives the name to its process. No quorum rule changes.

| Part | Why |
|---|---|
| A process exits instead of applying a catalog that has a later one's record, and does not write its own over that | Every placement after that record is in such a catalog, so the process creates no voter that its successor creates |
| A new disk omits the initial voters of all placements before the revision of its record | Its earlier list came from a local catalog, and missed the placements between that and the record |
| Registering a disk requires the name | Of two starting processes, the one that exits could otherwise replace the other's disk |
| A start confirms the name before it stores its exclusions | A further independent test (model-run) replaced a process during its disk check. Its higher version then failed every such write of its successor, so a later restart waited for a dead node |
| A start on a replaced disk waits while another process holds the name's lease, and stays idle for good once that has answered | Supervisors would otherwise restart the two in turn, and each would discard the other's replicas |
| Peers end their streams when a node's address changes | We found this while testing the rest: a replaced process that lacked only the meta nodes kept its groups, which no gateway could reach |
| A probe names its sender's address, and its disk counts only if that is the registered one | Such a process kept probing, and the leader then took the successor's disk for unknown. That failed our new test in 4 of 6 series of up to 12 runs |

**Failed attempt.** The first fix compared only the record, and we took a missing one for harmless. The same test then lost rows again: a drain had deleted the successor's record while the old process was cut off.
Each start now also writes `log-processes/NAME`, which outlives a drain. A process checks that key before it registers again, and before it applies a catalog without its record.

The wait at first ended with the successor's lease. The further test left two such processes waiting, and restarted all log nodes: both took their names, and two current disks were quarantined, which needed `veclog recover`.
We use the successor's answer, not the age of its lease, because an outage of the meta nodes prolongs a dead process's lease.

**Rejected.** Comparing the registered disk before each new collection would make a create depend on another read of the metadata, and miss a copy of the disk.

**Cost.** A process that is started under a running log node's name by mistake now ends that node. A restart with the volume that a killed process lacked waits up to 3 s for its lease.

**Limits.** The status does not list an idle process. One that starts while its successor is down or unreachable still replaces it, as on d25c06e. A process of d25c06e still takes the name back, and its successor then exits.

**Tests.** `TestReplacedProcessCreatesNoReplicaAndExits`, `TestRestartOfAReplacedProcessStaysIdleAfterItsSuccessorHasAnswered`, `TestProcessThatIsReplacedDuringItsStartStoresNoExclusions` and `TestPeersLeaveAReplacedProcessThatLacksOnlyTheMetaNodes` each failed without their part.
`TestLaterLogProcessKeepsTheName` and `TestEarlierPlacementsEndAtTheFirstRegistration` cover the metadata, `TestDeletedRecordHidesNoSuccessor` and `TestProcessExitsAfterASuccessorWithAnEqualRecord` the second fix. The finder's scripts pass.

## A successor under the same DNS name

The further test gave both processes one DNS name, and cut the earlier one off from only the meta nodes. Its peers kept their streams to it, so the successor was not ready after 30 s (two runs). Writes continued, and nothing was lost.
Streams, shared connections and probes compared only addresses. They now compare directory IDs too: a change closes the connections, which resolves the name again, and a peer ignores the store ID in the earlier process's probes.
`TestSuccessorAtTheSameAddressGetsReplicas` runs both processes behind one forwarded address. A connection that is opened while the name still resolves to the earlier process stays with it.

## A restart during an outage of the meta nodes

A third independent test (model-run) started the replaced node while the meta nodes were paused or cut off for 6 s. That ended the successor's lease, so the old process did not ask it, and took the name (8 of 9 runs). No row was lost.
With two replaced nodes, both successors lost their names in 1 of 5 runs, and the shards refused calls until the old processes were stopped. d25c06e takes the name at every such start.
A start now asks the successor whatever its lease, for one more metadata read. `TestRestartOfAReplacedProcessStaysIdleBesideASuccessorWithoutALease` failed before.

That test also found a cost of staying idle. If the later process was the mistake, or had only lacked its volume and still ran, the node with the right disk stays idle after that one stops, until an operator restarts it. d25c06e resumed. Writes continue on two replicas.
`TestIdleProcessResumesAfterAMistakenSuccessorHasStopped` is expected to fail. Resuming at the end of the lease is the failed attempt above; a fix must distinguish a mistaken successor from one that restarts, and we tried none.
The test also requires that the process resumes once its file `replaced` is deleted.

## A restart of all machines

Four suspects from reading the code were reproduced with real nodes in one process, or for the counter with the real disk check. Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| An idle process was idle only in memory. After a restart of all nodes, it started first and took the name | It creates the file `replaced` when its successor answers, and waits while that exists | `TestReplacedProcessesStayIdleThroughARestartOfAllNodes` |
| A process took the name from a running successor on a copy of its disk, because the store IDs were equal | It asks the registered address whenever that is not its own, and its process has not recorded a stop | `TestReplacedProcessStaysIdleBesideASuccessorOnACopyOfItsDisk` |
| A replaced process without meta nodes overwrote its peers' record of its successor's sync counter. An old copy of either disk then passed that witness | A peer keeps a counter for each of a node's four latest disks | `TestReplacedProcessHidesNoCounterOfItsSuccessor` |
| The disk check waited for the node's own record from a former address | It skips that record | `TestDiskCheckDoesNotWaitForTheNodesFormerAddress` |

Two rules without a file were rejected on paper. If every used disk that is not the registered one stayed idle, a node whose volume was unmounted for one start would need an operator.
Exempting a process at the registered address would miss a successor under the same DNS name.

**Cost.** After a mistaken successor, the operator deletes the file instead of restarting the process. A start at a new address after a kill waits up to 2 s if the former address does not refuse the connection.

**Limit.** A process that first returns while its successor is down cannot tell it from a dead one, and still takes the name. No test shows that.
