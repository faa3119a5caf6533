# Reads took a small query node over its memory limit

**Found by** [a check of edited tests](edited-tests.md#intermittent-failures-whose-fix-was-unproven) (model-run): a 64 MiB node reached 74 MiB under CPU starvation. Tracing that found a second trigger, which needs no starvation:
a get of 62.5 MiB took the node to 152-162 MiB in three runs. The first guess, reads of spilled rows beside writes, was wrong.

**Cause.** A read copied its rows to the heap, and `transfer.encodeMessage` marshalled them into a second copy. `responselimit.Limiter` admits a lone response of any size, since it could otherwise never be sent.
Many smaller responses made garbage faster than a starved collection freed it: the heap grew by up to 15 MB during one, and the node reserves 4 MiB for that.

**Fix.** A response copies at most 1/128 of `--memory-limit`. A scan ends its call there, and the gateway continues the page. A get or search keeps its views, and encodes each further row as
the connection takes it, after verifying it again. A failed verification ends the response, and the gateway asks another replica.

Peak anonymous memory of a 64 MiB node with 125 MiB of unsealed rows of 1,024 dimensions, sampled every millisecond. Three runs each, at a load average above 100:

| Reads through a gateway | Before | After |
|---|---|---|
| One get of 10,000 rows | 112-118 MiB | 41-48 MiB |
| One search that returns 10,000 vectors | 113-117 MiB | 41-47 MiB |
| One scan page of 10,000 rows | 96-102 MiB | 41-44 MiB |
| 16 concurrent callers with gets of 1 MiB | 44-54 MiB | 41-44 MiB |
| 16 concurrent callers with gets of 400 KiB, which are still copied | 56-58 MiB | 49-63 MiB |

Go's heap limit is soft, so the last kind might still exceed the limit under worse starvation. No run did.

**Cost.** Rows beyond the copied size are verified twice. Such a response holds its views until it is sent or its call ends, as an export does, and the limit on responses admits at most eight at once.
Beside one get that was never read, strong reads of 47 MiB of further inserts took at most 28 ms, against 23 ms before. From a memory limit of 8 GiB, every response is copied as before.

**Tests.** `TestReadsKeepAQueryNodeWithinItsMemoryLimit`, in which flow control holds each large response on the node while its memory is read. `TestResponseWithDeferredRowsEqualsACopiedOne` and
`TestDeferredRowsOutlastAHandoffAndAreVerifiedWhenSent` cover the encoding.
