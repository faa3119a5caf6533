# Query shards follow measured capacity

## Problem

The same search took 0.7 to 2.7 ms on different VMs. With one replica, the slowest was full while the fastest was 79% idle.

## Options

| Option | Assessment |
|---|---|
| A benchmark at a node's start | Not built. The speed depends on the host's other tenants |
| The rule for log nodes: halve the weight, and try again after 10 minutes | Not built. Several nodes are slow at once, and each trial would load shards |
| CPU time of the process | Not built. It includes builds, and omits the time that the host takes |
| **The time for which reads hold cores, or the use of memory if that is higher** | Chosen. One number says both who is overloaded and who has room |

Log and query nodes share the polls, the rounds of 30 s and `Node.Weight`. After a round without moves, the coordinator moves shards on paper from the busiest node to the one that stays least busy, and sets the weights that give those counts.
A mirror group counts as one node. The weights are stored in a placement, or each election would move the shards back.

## Results

`TestQueryWeightsConvergeWithoutOscillation` runs the real planner on 40 clusters whose costs differ up to 3.9 times, with 5% of noise and a third of the cost independent of the shards.
No step raises the highest utilization. With 256 shards, those that start at 0.81 to 1.01 are at 0.49 to 0.69 within 8 steps, except one at 0.93, and 200 further rounds make at most 4 small steps.

A running cluster had one replica of 2 million rows of 64 dimensions in 48 shards, a query node on one core and another on two, and 550 searches/s at a target recall of 0.999. One run on a shared machine:

| Seconds | Shards of the small node | Its CPU use | That of the large one, cores | Search p99 of the median second, ms |
|---|---|---|---|---|
| 15-30 | 24 | 0.95 | 1.11 | 92; 522 searches/s complete |
| 30-45 | About 18 | 0.95 | 1.07 | 2,224, while the backlog drains |
| 60-75 | About 15 | 0.83 | 1.18 | 35 |
| 105-120 | About 12 | 0.84 | 1.38 | 54 |

The overload ended and no search failed, but **the gain is far below the model's**. A node that completes its own top-k scans more lists when it has fewer rows, so half of the shards cost about nine tenths as much.
With a filter of 1%, the small node went down to 9 shards without a clear change of the latency. The weight then falls towards its floor of a quarter. The gain depends on a search's cost following the shard count.
