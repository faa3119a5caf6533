# Keeping lists available

## Problem

At hundreds of millions of rows an exact search is an outage. Gateways already avoided a replica without lists, and refused the excess where none had any. A review of the other paths found these gaps.

| Gap | Evidence | Change |
|---|---|---|
| Each turn of a build waited up to 2 s for a backlog of reads | By calculation, 7 workers then encode 1,800 rows/s, and 4,400 or more arrive | The pause is removed. The build keeps its half core |
| Without any lists, a build had a quarter of the cores, rounded down, beside exact searches | One core of eight | It takes cores from the read scheduler at the priority of a cheap read, so four fifths of them beside one class of long scans |
| A shard left a node with lists for one that could not build any | `TestShardLeavesItsListsOnlyForOtherLists` failed | The move waits. So does a drain, until the cause is removed or the source stops |
| Only the leader asked for a new codebook after a loss, and it never reads its own again | By reading | Any node asks |
| Mirrors built, swept and evicted at the same moment | They have the same rows and limits | Two locks, below |
| A codebook for 180,000 rows served until the end of a preload of 10 million | A run on a saturated machine | A successor with three times the lists takes a quarter of the cores, and waits for no mirror |

The gain in latency of none of these was measured by itself.

## Taking turns

| Option | Assessment |
|---|---|
| Thresholds that differ by replica | Not built. It separates the first sweep only, and no build |
| Query nodes poll each other | Not built. It needs new connections, and a rule for ties |
| **Advisory locks in the index's metadata** | Chosen. A compare-and-swap exists, and costs two writes per sweep. Nodes without a shared shard do not exclude each other |

Every wait is bounded, so a stuck holder or absent meta nodes cost only the benefit: a build waits for a minute, a sweep until it has half as much garbage again, and an eviction from four fifths of the memory limit to all of it. That range first lay above the limit, where nothing was reserved for it; the cost is a fifth less room for serving lists.
A node without lists can stay so for long, so eviction has its own lock. Extensions take no turns, because searches are slow until both mirrors have them. The cost is that the second mirror switches later: by 1 to 4 s at up to 2.5 million rows.

## A target that cannot build lists

A move waited for its target's lists forever. It then held the shard against repairs, used the target's move limit, and restarted every capacity round.

| Option | Assessment |
|---|---|
| Keep the move, and let repairs displace it | Not built. If the new shards made the target evict its lists, it would stay without any |
| Cancel it while the target reports an error | Not built. The report ends with the move, so the move would start again at once |
| **Cancel it, and remember the report for 5 minutes** | Chosen. Repairs prefer other targets. A drain without one waits with the moves that nothing else needs. A source that has failed too may still release shards, since that is the cure for a lack of memory |
