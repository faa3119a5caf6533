package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// A resignation moves a slow log node's leaderships, but its replicas may never catch up, and no other node may resign
// meanwhile. The coordinator therefore lowers its weight until it keeps up, which measures its capacity whatever the
// bottleneck is. Each step needs a whole round in which the others had capacity to spare (journal/slow-log-node.md).

const (
	conditionPollInterval = 3 * time.Second
	pollsPerRound         = 10
	// recoveryRoundCount is the number of healthy rounds after which a weight rises by one step.
	recoveryRoundCount = 20
)

// weightFactors is indexed by the number of steps down. The last leaves a node only what no other can take.
var weightFactors = [...]int{256, 128, 64, 1}

// capacityTracker holds the measured weights of the log nodes. The zero value is ready.
type capacityTracker struct {
	nextPollTime time.Time
	// The counts cover the polls of the current round. A node that does not answer counts as busy.
	pollCount                  int
	resignedCounts, busyCounts map[string]int
	hasSeenMove                bool
	// reductions holds the nodes whose weight is lowered.
	reductions map[string]weightReduction
}

type weightReduction struct{ stepCount, healthyRoundCount int }

// measureLogCapacities multiplies the capacity of each element of nodes by its weight factor.
func (c *coordinator) measureLogCapacities(ctx context.Context, state *metastore.CatalogState, nodes []placement.Node) {
	tracker := &c.term.capacities
	if now := time.Now(); !now.Before(tracker.nextPollTime) {
		tracker.nextPollTime = now.Add(conditionPollInterval)
		reports, conditions, hasMoves := c.pollLogNodes(ctx, state), map[string]metapb.LogCondition{}, false
		for _, node := range nodes {
			if node.Liveness != placement.Dead {
				conditions[node.Name] = reports[node.Name].GetLogCondition()
			}
		}
		for _, current := range state.Placements {
			logMoveCount, _ := placement.CountMoves(current)
			hasMoves = hasMoves || logMoveCount > 0
		}
		for _, name := range tracker.recordPoll(conditions, hasMoves) {
			c.runtime.Logger.Warn("changed the weight of a log node", "log_node", name, "weight", float64(tracker.getWeightFactor(name))/float64(weightFactors[0]))
		}
	}
	for index, node := range nodes {
		nodes[index].Capacity = max(node.Capacity, 1) * tracker.getWeightFactor(node.Name)
	}
}

func (t *capacityTracker) getWeightFactor(name string) int {
	return weightFactors[t.reductions[name].stepCount]
}

// recordPoll returns the nodes whose weight it has changed.
func (t *capacityTracker) recordPoll(conditions map[string]metapb.LogCondition, hasMoves bool) (changedNames []string) {
	if t.pollCount == 0 {
		t.resignedCounts, t.busyCounts, t.hasSeenMove = map[string]int{}, map[string]int{}, false
	}
	for name, condition := range conditions {
		if condition == metapb.LogCondition_LOG_CONDITION_RESIGNED {
			t.resignedCounts[name]++
		} else if condition != metapb.LogCondition_LOG_CONDITION_HEALTHY {
			t.busyCounts[name]++
		}
	}
	t.hasSeenMove = t.hasSeenMove || hasMoves
	if t.pollCount = (t.pollCount + 1) % pollsPerRound; t.pollCount > 0 {
		return nil
	}
	reductions := map[string]weightReduction{}
	for _, name := range slices.Sorted(maps.Keys(conditions)) {
		next := t.judgeRound(name)
		if next.stepCount != t.reductions[name].stepCount {
			changedNames = append(changedNames, name)
		}
		reductions[name] = next
	}
	t.reductions = reductions
	return changedNames
}

// judgeRound returns the node's reduction after a complete round.
func (t *capacityTracker) judgeRound(name string) weightReduction {
	// otherTroubleCount is the highest number of polls in which another node had no spare capacity.
	current, otherTroubleCount := t.reductions[name], 0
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
		return weightReduction{stepCount: min(current.stepCount+1, len(weightFactors)-1)}
	case t.resignedCounts[name]+t.busyCounts[name] > 1:
		return weightReduction{stepCount: current.stepCount}
	case current.healthyRoundCount+1 == recoveryRoundCount:
		return weightReduction{stepCount: max(current.stepCount-1, 0)}
	default:
		return weightReduction{stepCount: current.stepCount, healthyRoundCount: current.healthyRoundCount + 1}
	}
}
