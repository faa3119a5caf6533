# Profiles and the slow-call log

## Problem

A search of 5 s left no trace. The metrics showed that some search had been slow, but not on which node, with which method, or whether it had waited or computed.

## Getting a profile that nobody asked for

| Option | Verdict |
|---|---|
| Repeat a slow search with `profile` | It doubles the costliest work during an overload, and the repeat meets other queues |
| Each node logs its slow searches | The lines must be joined by hand, and a paused node writes none |
| A node reports its cost only if it was slow itself | A search that is slow through retries would have nothing to compare |
| **Every response has the cost, and the gateway keeps its calls** | Chosen. Nothing is formatted unless the caller asked or the call was slow |

The first idea was to build the profile from the responses. The searches that matter most have none: they time out on a node that never answers. The profile therefore lists the gateway's calls, each with an outcome,
and adds the node's figures where there are any. That also covers counts, gets and scans, and nodes of 362a797c, which report no cost.
A read can retry every 25 ms until its deadline, so a repeated call replaces the earlier rejections of its node.

A batch has up to 1,024 searches. Its log line has the profile of the slowest.

## What the times mean

- `cpu_ms` is the time for which the search held cores of the node's scheduler, which measures that anyway. It includes page faults, and preemption by other processes.
  A thread's CPU clock would need a system call for each time slice, and a goroutine that is locked to its thread.
- The scheduler had summed a job's waits over its cores, so a parallel scan could have waited longer than it took. It now counts only the time in which the job holds no core.
- The wait for signature columns, which can take 5 s, happens in the planner and outside any job. It counts as queue time.

## What the log omits

No erasure reaches a log. Error messages quote filters and keys, so the line has only the status code. Replacing the constants of a filter by placeholders was not built: it needs a second lexer for CEL's strings, and one mistake leaks a value.
A hash of the filter would reveal short constants to anyone who tries them. The line says only that there was a filter, and `traceparent` leads to the caller's own record. That header is copied only as far as it has the standard form.

Each method has its own rate limit. With one limit, 40,000 slow inserts a second would hide every slow search.

## Cost

On a machine with a load average of 50 to 70 on 32 cores:

| Measurement | Without | With |
|---|---|---|
| The added steps alone for a search of three nodes, with encoding and decoding | | 1.3-1.6 µs |
| `BenchmarkIndexSearchFanOut`, 1 pair: median (range) of 20 runs, µs | 50 (37-62) | 47 (31-75) |
| The same, 16 pairs | 137 (99-171) | 133 (87-214) |
| Allocations, 1 and 16 pairs | 73, 310 | 77, 329 |

A search of 150,000 rows took about 2,500 µs on the gateway and the query node together, and the [node's share](query-node-seams.md#cost) did not change measurably.
Five earlier runs, with the new build always second, had shown it up to 9 µs slower with one pair. That disappeared when the order alternated.
