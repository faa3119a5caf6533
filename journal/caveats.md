# Caveats as unsafe defaults

We read each warning in the manual as a possible bug: what happens to a user who has not read it?

| Caveat | What happened | Now |
|---|---|---|
| Give each `.npy` file its own `--key-prefix` | A second file silently replaced the rows of the first | Refused if key `0` has another vector. Requiring an empty collection would have blocked repeating a failed import |
| Copy the object store together with a `veclog dev` directory | The check ran only after a port conflict, so a copy started while its original was stopped | The layout records its directory |
| `/readyz` ignores log groups without a quorum | An empty node turned ready after 15 s, inviting the replacement of the next disk | It stays unready and says why. `veclog dev` accepts that answer, so that a damaged cluster can start for its recovery |
| A killed `recover` leaves its copy | Rows stayed in the bucket after their deletion | [Dropped by the next run](recovery.md) |
| `status` lists a drained node as up | Nothing showed which node could be stopped | It has the states `draining` and `drained` |

These stay, because they need an explicit choice or a second failure: `--insecure`, `restore --resume`, fewer than three log replicas, a versioned
bucket (which keeps deleted rows), and an old disk whose only witnesses are down.

We also read 52 variants of a JSON Lines file and 12 of a keys file, as editors and spreadsheets save them. One was misread: a trailing space became
part of a key. That is now refused with its line number.
