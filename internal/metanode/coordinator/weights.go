package coordinator

import (
	"cmp"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
)

const (
	capacityPollInterval = 3 * time.Second
	pollsPerRound        = 10
)

// weightTracker holds the measured weights of one role's nodes. They change only after a whole round of polls.
type weightTracker[Poll any] struct {
	nextPollTime time.Time
	polls        []Poll
	// weights may omit the nodes that have placement.FullWeight.
	weights map[string]int
}

// updateWeights polls the nodes if that is due, and sets the Weight of each. evaluateRound returns the next weights, or nil.
func (t *weightTracker[Poll]) updateWeights(c *coordinator, nodes []placement.Node, pollNodes func() Poll, evaluateRound func([]Poll) map[string]int) {
	previous := t.weights
	if now := time.Now(); !now.Before(t.nextPollTime) {
		t.nextPollTime, t.polls = now.Add(capacityPollInterval), append(t.polls, pollNodes())
	}
	if len(t.polls) == pollsPerRound {
		if next := evaluateRound(t.polls); next != nil {
			t.weights = next
		}
		t.polls = nil
	}
	for index, node := range nodes {
		nodes[index].Weight = t.weights[node.Name]
		if weight := cmp.Or(t.weights[node.Name], placement.FullWeight); weight != cmp.Or(previous[node.Name], placement.FullWeight) {
			c.runtime.Logger.Warn("changed the weight of a node", "weighted_node", node.Name, "weight", float64(weight)/placement.FullWeight)
		}
	}
}
