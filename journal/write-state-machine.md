# The state machine of mirrors and switches

**Problem.** The ordinary switch held in 222 runs under faults, but 27 reproductions failed around it. A command-line process owned the switch,
and knew its peers by name. The servers stored any write state that they were sent. This entry supersedes "The switch" in [mirror-protocol](mirror-protocol.md).

## States

| Mode | The logs accept | Peer | Reads |
|---|---|---|---|
| Writable | Every client | None | Yes |
| Standby | Its mirror, or nobody after a demotion | Its source, or none after a demotion | Yes |
| Fenced | Nobody, until a timeout | Its successor | Yes |
| Retired | Nobody | Its successor | Only by its own name |

A state is stored in the catalog with a new epoch, and is *pending* until every log group has its fence. The fence also encodes the mode and the successor, for a rebuild of the metadata.

## Transitions

Each is a function of package `writestate`, which the catalog applies as a compare-and-swap on the collection's ID and epoch.

| Transition | Made by | Condition |
|---|---|---|
| Demote | An operator | None. It clears the source and the predecessors. A retired collection still needs force afterwards |
| Claim | A mirror | The source is the recorded one, or lists that as a predecessor. Without a recorded source: the source is writable, or it is a standby and the target is empty. The source is neither retired nor a standby of the target. A mirror without a switch waits for a running switch |
| Promote | An operator | A retired collection needs force |
| Fence | A switch | The source is writable, or fenced for the same successor |
| Cancel | The switch, an operator, or any gateway after the timeout | The epoch of the fence |
| Switch | A switch within one cluster | The epochs of the completed fence and of the claim. One transaction retires, promotes and moves all aliases |
| Retire | A switch between clusters | The epoch of the completed fence |
| Succeed | That switch, or its repeat | The target is still a standby of the source, which was read afterwards and is still retired |
| Complete a pending state | Its call, or any gateway after 2 s | Its epoch |
| Replace | `veclog recover` | A standby and a retired collection stay so. A fenced one becomes writable, because its new ID ends the switch |

## Choices

| Question | Options | Choice |
|---|---|---|
| What identifies a source | Cluster ID, collection ID and epoch; the collection ID | The ID, which has 64 random bits and changes with every restore. A cluster that is cloned from volumes shares both IDs, so only the history in the cursor can tell it apart. The epoch changes in a failback whose last copy must still succeed |
| How a standby finds a successor | The retired source names it; the successor lists its predecessors | Both. Operators purge the source, after which only the list is left |
| Who ends a fence | The coordinator; every gateway | The gateways, which already write fences. A compare-and-swap makes their races harmless |
| When the aliases are announced | Before the fence; at the commit | At the commit, which can still be canceled, after a check before the fence. An announced alias needs the meta nodes for every read, which would then last for the whole fence. Beside a paused gateway the pause therefore stays at several seconds |
| A supervisor restarts the mirror that a switch has superseded | The last claim wins; the switch wins | The switch, until it fails or copies nothing for 30 s. Otherwise a planned move races with the supervisor in every attempt |
| A new call or new fields for the commit | Fields of `SetWriteState`; `CompleteSwitch` | A new call. A gateway of 7578b9bf refuses both, and the commit needs two epochs and the scope of other names |
| Reads of a retired collection | Refuse all; refuse those through an alias | The second, and the end of its feed. Operators compare the two collections by name before a purge |

Between two clusters, nothing can order a forced promotion of the source and a promotion of the target that is already in transit. The refusal of a plain promotion therefore tells the operator to demote the successor first, which fails that call's compare-and-swap.

## The model test

`TestModelKeepsEveryWriteAndOneWritableCopy` runs the real transitions for four copies in two clusters, with a model of the command's steps. Commands start from any source, and are paused, restarted and killed.
Calls are delayed and repeated. An operator demotes, cancels, fails over, forces, recovers and replaces copies. After each step, at most one copy accepts writes, that copy has every acknowledged write, and so does at least one copy.
`TestModelDetectsEachMutation` finds eight of the old bugs. The model has no aliases, indexes or request IDs, which the tests on real nodes cover.

It found two mistakes in the first version of this design:

| History | Correction |
|---|---|
| A switch from A to B commits, and the operator fails over to A again. B is demoted, but still lists A as its predecessor. A standby of A then accepts B, which is outdated | A demotion and a forced promotion clear the predecessors |
| A mirror counts no row in a writable target, a client writes, and the mirror claims the target and deletes the row. 7578b9bf had this race too | The mirror counts again after the claim, and reopens the target. A mirror that is killed between those two calls still leaves a standby, so the model starts with a primary that has a row |

Three other reports were mistakes of the checker, which at first demanded an exact chain of successors and let the operator force an unrelated retired copy.

## Cost

Four HTTP writers ran through three switches, to 256, 8 and 64 shards, with a file store on a loaded machine. The two builds alternated three times.

| Build | Longest time without an acknowledgement, 9 switches |
|---|---|
| 7578b9bf | 1.20 to 1.26 s |
| This design | 1.17 to 1.26 s |

The flush under the fence runs during the second that the switch waits for bounded reads. S3 was not measured.
A gateway of 7578b9bf refuses unknown fields, which the first version had overlooked. The command now repeats such a call without them, so it still mirrors into and moves out of such a cluster.
A switch needs feature version 6 in the target's cluster, and the command of 7578b9bf can no longer switch within a cluster of that version.
