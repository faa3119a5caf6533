# Reads take a small query node over its memory limit

**Found by** [a check of edited tests](edited-tests.md#intermittent-failures-whose-fix-was-unproven) (model-run): a 64 MiB node reached 74 MiB under CPU starvation. Tracing that found a second trigger, which needs no starvation.

**Symptom.** Peak anonymous memory of a 64 MiB node with 128 MiB of unsealed rows of 1,024 dimensions, sampled every millisecond. The starved clusters had `GOMAXPROCS=24` on two shared cores.

| Phase | Not starved, one run | Starved |
|---|---|---|
| Small reads beside writes | 46 MiB | 42-44 MiB in 32 phases |
| The read-back that follows: 16 concurrent gets of 1 MiB | 44 MiB | 45-67 MiB, and 64 or more in 3 of 30 |
| One scan page of 3,000 or 10,000 rows | 62 or 86 MiB | Not run |
| One get of 3,000 or 10,000 rows | 62 or 118 MiB | Not run |

The first guess, reads of spilled rows beside writes, was wrong: the earlier measurement's phase seems to have included the read-back.

**Causes.** A read copies its rows to the heap, and `transfer.encodeMessage` marshals them into a second copy.

- The read-back allocates over 300 MiB that way. Go's heap limit is soft, and a starved collection is slow while the gets keep allocating. In `GODEBUG=gctrace=1`, the heap grew by up to 15 MB during one collection. The node reserves 4 MiB for that.
- `responselimit.Limiter` admits a lone response of any size, and counts only its class's limit of 2 MiB. A get of 62.5 MiB took the node to 152-162 MiB in three runs.

A response has at most 64 MiB, and a node of 512 MiB or more reserves 32 MiB for collections. Larger nodes were not measured. The default limit leaves 30% of the machine or cgroup free.

**Not fixed.** No fix was attempted. Refusing a large response would make a valid get fail forever. Encoding rows straight from the view would remove both copies, but holds the view for as long as a gateway is slow, which is no small change.

**Test.** `TestReadsKeepAQueryNodeWithinItsMemoryLimit` is expected to fail. Flow control holds one large response on the node while the test reads its memory, so no sampling is needed.
It forces the two copies, not the slow collection, whose duration a test cannot set.
