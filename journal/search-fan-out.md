# The cost of a search outside the scan

## Problem

In `search-only` at `058b20a`, the gateway took 3.6 of the 16 cores, and at `top_k` 1,000 every query node found, verified and sent 1,000 hits, of which half were dropped.

## Changes

Each was switched off by itself, in three alternating runs of `search-only --trials 1 --duration 3s` at a fixed rate, on an AVX2 VM.

| Change | Load | Figure | Without | With |
|---|---|---|---|---|
| One stream per query node instead of a call per search (`445fb84`) | 6,000 searches/s, 100,000 rows | Gateway cores | 2.79-2.99 | 2.38-2.67 |
| | | Query cores | 4.91-5.36 | 4.72-4.99 |
| Each node is asked for its plausible share of `top_k`: 569 of 1,000 for two nodes (`46227f4`) | 1,500 searches/s, 500,000 rows, top 1,000 | Query cores | 10.1-10.9 | 8.2-8.8 |
| | | Search p50, ms | 14.3-15.6 | 8.9-9.5 |
| The rows of 32 hits are prefetched before their checksums (`6d75462`) | The same | Query cores | 8.4-9.5 | 8.2-8.8 |
| | | Search p50, ms | 9.6-11.2 | 8.9-9.5 |

The stream gains 13% of the gateway's CPU at this load, not the half that its commit message suggests. The scans were short, so few results shared a message. The remaining
profile is flat: system calls and wake-ups take 10% to 20%, and the bookkeeping for 256 shards about as much.

Asking for a share is exact, because the merge notices when it needs a hit past the end of a full response, and then asks every node for all of `top_k`.
