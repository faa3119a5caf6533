# Which runtime and kernel tweaks earn their place

## Problem

Eight tweaks had been added one after another, most on the evidence of single runs, and none had been measured alone since. The rule was to delete
any that gains under 10% of findable p99 and of CPU, both on one machine and on separate ones.

## Method

A build with one environment switch for each tweak turned one off at a time. On one 32-vCPU VM (Zen 3), three alternating runs of 6 or 7 s: `peak` with 200 probes/s;
for the gateway's tweaks `production --preload-rows 200000`; for delivery `peak-768`. On 15 separate 8-core machines, one run of 18 s of `peak-768` each. There three runs
with every tweak on had a findable p99 of 43-71 ms, so no difference in latency is resolved.

| Turned off | One machine: findable p99, ms | Server cores | Separate machines: CPU | Verdict |
|---|---|---|---|---|
| Nothing, `peak` | 14.3, 13.1, 13.7 | 6.88, 6.28, 6.65 | | |
| Timer slack | 14.7, 13.3, 13.8 | 8.02, 7.42, 7.65 | +5% | Kept: 15% of the CPU |
| Load-following `GOMAXPROCS` | 15.6, 15.7, 16.4 | 7.69, 7.64, 7.58 | +13% | Kept: 15% of both |
| Heap ballast | 16.4, 18.0, 15.8 | 7.67, 7.81, 7.34 | +18%, in a slow period | Kept: 15% of the CPU, 20% of the p99 |
| The log's packing of workers into rounds by cost | 14.0, 12.8, 13.4 | 7.17, 6.92, 6.76 | Within 3% | **Deleted** in b2ec0ea |
| Nothing, `production` | 95, 28, 52 | 17.9, 16.2, 16.3 | | |
| 1,024 gRPC workers | 36, 32, 32 | 16.6, 16.5, 15.9 | Within 3% | **Deleted** in 8051a47 |
| `searchstream` | 34, 47, 58 | 16.7, 16.6, 16.9 | Not measured under search load | Kept, although it gains only 2% |
| Nothing, `peak-768` | 26, 29, 79 | 9.8, 10.3, 10.2 | | |
| Parallel delivery, without an index | 28, 31, and 2,335 with refusals | 9.3, 10.5, 7.8 | Within 3% | Kept |
| Writeback steering | Not repeated | | Within 3% | Kept |
| All eight | | | +38% | |

The review had expected the first three to go. They are the only ones that save CPU, because at this load the cost is in wake-ups and in collections of small heaps.

- Gateways of a00c133 call `StreamSearches` during an upgrade, so its server must stay for this release. Removing only the client would cost 2% and leave the server untested.
- Parallel delivery starts only when records are slow to apply, as they are [with an index](index-production.md). It has no code for other collections that could be deleted.
  We did not find the cause of the run with refusals; the host took CPU time during that series.
- Writeback steering acts only with gigabytes of dirty pages, which these short runs never have. It stays on [its earlier measurement](disk-writeback.md) in a storage stall.
