# Aliases and scoped keys

## Following a switch

The clients cache a collection's ID and send it with every write, so that a retry cannot reach a successor. Through an alias that ID selects the earlier target, so a client would never follow a switch.

| Option | Assessment |
|---|---|
| Resolve the alias before each write | Exact, but doubles the calls of single-row writers |
| A flag "only if still the target" on first attempts | No further call, but a field in every write, and a Python call of several requests could fail halfway |
| Cache for 100 ms, and let the switch wait that long | Kept. Exact like a lease, for ten lookups a second |

A session held its positions by name, so a read through an alias missed the client's own write through the collection's name. Both names now share one token.
The client learns the target only from the first response, and repeats that one read.

An alias stores its target's name, because `veclog recover` changes the ID. It also stores the last 64 IDs, so that a token of an unrelated collection stays an error.

A gateway that has not seen a switch learns of it from a token of the new target, unless that was a target before. By our reading, it then ignores the token while the switch is in progress, as it does those of other targets.
A sync for each such token was rejected: sessions keep them for good, and aliases must resolve without the meta nodes.

## Scoped keys

A scope is checked against the name in the request, before any lookup. Checking the resolved collection would let a switch silently widen or break a key, and would tell a
caller which other names exist. A request type without a collection is denied, so a new call is safe by default. The scope is a third field of the key's line, which a00c133 refuses rather than ignores.

## The full contract

- Calls that start after `SetAlias` succeeds use the new target or fail. While a gateway is unreachable, a switch takes a few seconds and needs all log nodes but one; after an error, repeat it. Resolving an alias needs two log nodes or the meta nodes.
- No gateway resolves an alias to its former target once one has used the new one. The clients cache the target for 100 ms, so their writes can still reach the former one until `SetAlias` returns.
- Completing a switch or a deletion needs the meta quorum: if that is lost during the call, or within 20 s after the call has failed, calls through the alias fail retryably until it is back.
- `expected_id` selects the current target, or any of the last 64 that still exists. The clients send it, so that a retry reaches the same collection.
  A plain caller that sends it keeps writing to that target after a switch, so describe the alias again before each new call.
- If the API key covers the alias but not the former target, a write to that target changes nothing. It succeeds if all of its rows had already committed, and otherwise fails with 403, or 404 for a `producer`.
- A read ignores the tokens of other targets, so it sees its own writes only in the collection that it reads.
