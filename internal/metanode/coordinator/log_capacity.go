package coordinator

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// A resignation moves a slow log node's leaderships, but its replicas may never catch up, and no other node may resign
// meanwhile. The coordinator therefore lowers its weight until it keeps up, which measures its capacity whatever the
// bottleneck is. Each step needs a whole round in which the others had capacity to spare (journal/slow-log-node.md).

// recoveryRoundCount is the number of healthy rounds after which a weight rises by one step.
const recoveryRoundCount = 20

// logWeights is indexed by the number of steps down. The last leaves a node only what no other can take.
var logWeights = [...]int{placement.FullWeight, placement.FullWeight / 2, placement.FullWeight / 4, placement.FullWeight / 256}

// logPoll has a condition for each log node that is not dead. A node that does not answer counts as busy.
type logPoll struct {
	conditions map[string]metapb.LogCondition
	hasMoves   bool
}

// logRound counts the polls of a round by node.
type logRound struct {
	resignedCounts, busyCounts map[string]int
	hasSeenMove                bool
}

type weightReduction struct{ stepCount, healthyRoundCount int }

// weightReductions is keyed by the name of a log node.
type weightReductions map[string]weightReduction

func (c *coordinator) measureLogCapacities(ctx context.Context, state *metastore.CatalogState, nodes []placement.Node) {
	c.term.logWeights.updateWeights(c, nodes, func() logPoll {
		reports, poll := c.pollLogNodes(ctx, state), logPoll{conditions: map[string]metapb.LogCondition{}}
		for _, node := range nodes {
			if node.Liveness != placement.Dead {
				poll.conditions[node.Name] = reports[node.Name].GetLogCondition()
			}
		}
		for _, current := range state.Placements {
			logMoveCount, _ := placement.CountMoves(current)
			poll.hasMoves = poll.hasMoves || logMoveCount > 0
		}
		return poll
	}, c.term.logReductions.evaluateRound)
}

func (r *weightReductions) evaluateRound(polls []logPoll) (weights map[string]int) {
	round := logRound{resignedCounts: map[string]int{}, busyCounts: map[string]int{}}
	for _, poll := range polls {
		round.hasSeenMove = round.hasSeenMove || poll.hasMoves
		for name, condition := range poll.conditions {
			if condition == metapb.LogCondition_LOG_CONDITION_RESIGNED {
				round.resignedCounts[name]++
			} else if condition != metapb.LogCondition_LOG_CONDITION_HEALTHY {
				round.busyCounts[name]++
			}
		}
	}
	weights, next := map[string]int{}, weightReductions{}
	for name := range polls[len(polls)-1].conditions {
		next[name] = round.chooseReduction(name, (*r)[name])
		weights[name] = logWeights[next[name].stepCount]
	}
	*r = next
	return weights
}

func (t logRound) chooseReduction(name string, current weightReduction) weightReduction {
	// otherTroubleCount is the highest number of polls in which another node had no spare capacity.
	otherTroubleCount := 0
	for _, counts := range []map[string]int{t.busyCounts, t.resignedCounts} {
		for other, count := range counts {
			if other != name {
				otherTroubleCount = max(otherTroubleCount, count)
			}
		}
	}
	switch {
	case 2*otherTroubleCount > pollsPerRound:
		// The moved replicas may be the cause.
		return weightReduction{stepCount: max(current.stepCount-1, 0)}
	case t.resignedCounts[name] >= pollsPerRound-1 && otherTroubleCount <= 1 && !t.hasSeenMove:
		return weightReduction{stepCount: min(current.stepCount+1, len(logWeights)-1)}
	case t.resignedCounts[name]+t.busyCounts[name] > 1:
		return weightReduction{stepCount: current.stepCount}
	case current.healthyRoundCount+1 == recoveryRoundCount:
		return weightReduction{stepCount: max(current.stepCount-1, 0)}
	default:
		return weightReduction{stepCount: current.stepCount, healthyRoundCount: current.healthyRoundCount + 1}
	}
}
