# Attribute indexes for filters

## Problem

A filter should cost at most twice an unfiltered search, at any selectivity. Evaluated only on rows that would
enter the top-k, a broad filter is free. A selective one never tightens the threshold, so every row pays for an
exact distance and an attribute lookup: 50 to 90 ns, against 0.7 to 1 ns for a row and query in a batched scan.

## Options

Only the last was built; the figures for the others are estimates.

| Option | Objection |
|---|---|
| Cache a bitmap per filter and block | A filter with a new constant, such as an owner, pays in full |
| A dictionary code per row | About 0.5 ns per row and test, which is the whole budget |
| Bit-sliced codes | Needs a second structure for string lists |
| Plain postings | A range costs in proportion to its matches |
| Postings in value order, with a cumulative XOR bitmap every 64 postings | Chosen. Any range is two bitmaps and under 128 bit flips. Lists, presence and negation are the same XOR |

- Stripes of 2,048 rows match the scanner's tiles, so a bitmap is 256 bytes on the stack.
- Columns are built on first use, so ingest and handoff pay nothing for attributes that nobody filters on.
- An index only has to select a superset, because the expression still decides. A full cache and new growing
  rows need no special path. A growing stripe is rebuilt once its missing rows have cost as much as a build.
- CEL has three results, so each test compiles to the rows that may be true and those that may be false.
  Negation swaps them; complementing a bitmap would select rows whose attribute is missing.
- The cache does not evict the least recently used column: a cyclic scan would then always miss, and a build
  costs more than evaluating the rows.

## Measurement

`BenchmarkFilteredScan`: 1 million rows, 64 dimensions, 256 blocks, five attributes, top 10, one core. CPU ns per
row and query, as the range of three runs on a shared, loaded machine, where even the unfiltered scan varies by half.

| Filter, matching share | Batch of 32, row by row | Batch of 32, indexed | Alone, indexed |
|---|---|---|---|
| None | 0.64 to 1.05 | 0.68 to 1.03 | 6.2 to 6.8 |
| Equal, 0% | 49 to 92 | 0.08 to 0.13 | 0.17 to 0.18 |
| Equal, 0.001% | 50 to 58 | 0.12 to 0.26 | 0.19 to 0.28 |
| Equal, 25% | 0.73 to 0.86 | 0.72 to 0.78 | 5.4 to 6.1 |
| Unequal, 100% | 0.67 to 0.95 | 0.85 to 0.89 | 5.8 to 6.1 |
| Range, 0.1% | 9.0 to 12 | 0.25 to 0.27 | 0.58 to 0.70 |
| Two-sided range, 50% | 0.78 to 1.05 | 1.0 to 1.4 | 7.4 to 8.2 |
| List element, 10% | 1.1 to 1.6 | 0.74 to 1.1 | 5.9 to 8.5 |
| One of 10 values, 0.01% | 26 to 47 | 0.61 to 0.66 | 0.28 to 0.31 |
| One of 100 values, 0.1% | 13 to 15 | 1.8 to 2.6 | 1.7 to 4.5 |
| Three tests, 13% | 1.3 to 1.7 | 1.3 to 1.8 | 8.6 to 11.6 |

The first version found every term by binary search. Adding a hash table per column, by itself (batch of 32,
alternating runs before tiles were aligned to stripes): unequal 1.5 to 3.0 became 1.2; 10 values 1.7 to 3.0 became
0.6 to 0.7; 100 values 10 to 12 became 2.8 to 3.4. It costs 8 bytes per distinct term.

A blocked Bloom filter per column (`260541e`) then rejects most absent values of a set without probing, for 1.3 bytes per term. Switched off and on (three runs each):
100 values cost 2.3 to 2.8 and 1.1 to 1.4 in a batch, and 7.9 to 9.4 and 3.6 to 3.9 alone. In those runs the most expensive filter cost 1.4x to 2.0x an unfiltered batch,
and 1.3x to 1.9x a lone search.

## Misses

- Broad filters are close to twice the unfiltered cost, because each tile pays a few cache misses for its bitmaps.
- The first search on an attribute builds its columns: 55 to 85 ns and 3 bytes per row with a few distinct
  values, 290 to 430 ns and 33 to 38 bytes with nearly unique ones. That is 10 to 70 lone unfiltered scans.
