package querynode

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// selectShards returns those selected shards whose every later view qualifies, in the order of the
// selection. It waits for the others until the wait timeout. collection is nil if the node holds none.
func (n *queryNode) selectShards(ctx context.Context, selection *querypb.Selection) (collection *assignedCollection, shards []*servedShard, err error) {
	shardIndexes, minimumPositions := selection.GetShards(), selection.GetMinimumPositions()
	if len(minimumPositions) != len(shardIndexes) {
		return nil, nil, status.Errorf(codes.InvalidArgument, "selection has %d minimum_positions, expected one for each of %d shards",
			len(minimumPositions), len(shardIndexes))
	}
	collection = n.getAssignment()[selection.GetCollectionId()]
	if collection == nil {
		return nil, nil, nil
	}
	freshTime, waitTimeout := n.readClock()-maxStaleness, time.Duration(selection.WaitTimeoutMs)*time.Millisecond
	// Most reads wait for no shard, and need no timer.
	var waitContext context.Context
	shards = make([]*servedShard, 0, min(len(shardIndexes), len(collection.shardIndexes)))
	isSelected := make([]bool, len(collection.loaders))
	for index, shardIndex := range shardIndexes {
		loader := collection.getLoader(shardIndex)
		required := requirement{position: minimumPositions[index], freshTime: freshTime}
		isReady := loader != nil && loader.shard.meetsRequirement(required)
		if !isReady && selection.NoWait {
			return collection, nil, nil
		}
		if loader == nil {
			continue
		}
		if isSelected[shardIndex] {
			return nil, nil, status.Errorf(codes.InvalidArgument, "selection lists shard %d twice", shardIndex)
		}
		isSelected[shardIndex] = true
		if !isReady {
			if loader.shard.isFarBehind(freshTime, waitTimeout) {
				continue
			}
			if waitContext == nil {
				var cancel context.CancelFunc
				waitContext, cancel = context.WithTimeout(ctx, waitTimeout)
				defer cancel()
				defer prometheus.NewTimer(n.metrics.viewWaits).ObserveDuration()
			}
			if !loader.shard.waitForRequirement(waitContext, required) {
				continue
			}
		}
		shards = append(shards, loader.shard)
	}
	return collection, shards, nil
}

// isFarBehind reports whether the shard has missed requiredFreshTime by more than both maxStaleness and waitTimeout.
// Such a shard is replaying a backlog and is unlikely to qualify within waitTimeout, so the read goes to the next replica at once.
func (s *servedShard) isFarBehind(requiredFreshTime, waitTimeout time.Duration) bool {
	freshTime := s.getFreshTime()
	return freshTime != replica.NeverFresh && freshTime < requiredFreshTime-max(maxStaleness, waitTimeout)
}

// startCoverage returns an empty coverage for shards, which selectShards has returned for selection.
func (n *queryNode) startCoverage(selection *querypb.Selection, shards []*servedShard) *querypb.Coverage {
	coverage := newCoverage(len(shards))
	coverage.LagMs = n.lagMs.Load()
	if len(shards) == 0 && len(selection.GetShards()) > 0 && !selection.NoWait {
		coverage.OmissionCause = fmt.Sprintf("shard %d %s", selection.Shards[0], n.describeOmission(selection))
	}
	return coverage
}

// describeOmission returns why the first shard of selection does not qualify.
func (n *queryNode) describeOmission(selection *querypb.Selection) string {
	collection := n.getAssignment()[selection.CollectionId]
	if collection == nil || collection.getLoader(selection.Shards[0]) == nil {
		return "is not assigned to the node"
	}
	served := collection.getLoader(selection.Shards[0]).shard
	applied, freshTime, loadError := served.applied.Load(), served.getFreshTime(), served.loadError.Load()
	switch {
	case freshTime == replica.NeverFresh && loadError != nil:
		return strings.ToValidUTF8(fmt.Sprintf("cannot be loaded: %v", *loadError), "?")
	case freshTime == replica.NeverFresh:
		return fmt.Sprintf("is loading or catching up, at position %d", applied)
	case applied < selection.MinimumPositions[0]:
		return fmt.Sprintf("has applied position %d, expected at least %d", applied, selection.MinimumPositions[0])
	default:
		return fmt.Sprintf("was last known to be current %s ago, expected at most %s", (n.readClock() - freshTime).Round(time.Millisecond), maxStaleness)
	}
}

func newCoverage(capacity int) *querypb.Coverage {
	return &querypb.Coverage{Shards: make([]uint32, 0, capacity), AppliedPositions: make([]uint64, 0, capacity)}
}

func addCoverage(coverage *querypb.Coverage, served *servedShard, applied uint64) {
	coverage.Shards = append(coverage.Shards, served.id.Index)
	coverage.AppliedPositions = append(coverage.AppliedPositions, applied)
}
