package querynode

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/diskcache"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	readinessPollInterval = 20 * time.Millisecond
	// catchUpTimeout lets a node become ready while the log is unavailable.
	catchUpTimeout = 5 * time.Second
)

// checkShardsLoaded fails unless every shard is loaded and has caught up, so that a rolling restart does not stop
// its other replica too early.
func (n *queryNode) checkShardsLoaded(context.Context) (err error) {
	if start := n.placementChangeStart.Load(); start != nil && time.Since(*start) >= catchUpTimeout {
		return errors.New("a change of the placement waits for the disk")
	}
	held := n.getAssignment()
	for loader := range held.iterateLoaders() {
		served := loader.shard
		if err := served.loadError.Load(); err != nil && errors.Is(*err, diskcache.ErrLacksSpace) {
			// The node has refused the move, and serves its own shards.
			continue
		}
		var attachTime time.Time
		served.accessReplica(func(*replica.Replica) { attachTime = served.attachTime })
		isLoaded := !attachTime.IsZero() && !served.isCorrupt.Load()
		// After a failed handoff, the replica still serves.
		hasFailed := served.loadError.Load() != nil && (!isLoaded || !n.isFresh(served))
		if hasFailed || n.memory.isKeyIndexOverrun(served.id.Collection) {
			// The admin address answers without a key, so only status gives the cause.
			return fmt.Errorf("%w: see veclog status", node.ErrLoadFailed)
		}
		if !isLoaded || !n.isFresh(served) && (served.getLag() > 0 || time.Since(attachTime) < catchUpTimeout) {
			err = errors.New("a shard is loading")
		} else if err == nil && served.isRebuildingTextIndex(held[served.id.Collection].indexes) {
			err = errors.New("a shard is building its text index")
		} else if err == nil && held[served.id.Collection].indexes.terms.IsCompletingLoad(served.id.Index, served.applied.Load()) {
			err = errors.New("a shard is indexing the attributes of filters")
		}
	}
	return err
}

// isRebuildingTextIndex reports whether the shard has yet to complete a text index that serves searches. A large shard becomes
// fresh before that, and fails those searches meanwhile. The small gaps that memory pressure leaves later do not count.
func (s *servedShard) isRebuildingTextIndex(indexes *collectionIndexSet) bool {
	index, built := indexes.textIndex.Load(), s.builtTextIndex.Load()
	if !index.GetIsReady() || built.GetId() == index.Id && built.AnalyzerVersion == index.AnalyzerVersion {
		return false
	}
	if indexes.terms.GetBuiltTextIndexID(s.id.Index, s.applied.Load()) != index.Id {
		return true
	}
	s.builtTextIndex.Store(index)
	return false
}

// waitUntilReady waits until each shard has caught up or has failed to load. checkShardsLoaded decides from then on.
func (n *queryNode) waitUntilReady(ctx context.Context) bool {
	n.waitForShards(ctx, func(served *servedShard) (isLoaded bool) {
		served.accessReplica(func(*replica.Replica) { isLoaded = true })
		return isLoaded
	})
	catchUpContext, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	n.waitForShards(catchUpContext, n.isFresh)
	return ctx.Err() == nil
}

func (n *queryNode) waitForShards(ctx context.Context, condition func(*servedShard) bool) {
	for loader := range n.getAssignment().iterateLoaders() {
		served := loader.shard
		for ctx.Err() == nil && !condition(served) && served.loadError.Load() == nil && n.getAssignment().getLoader(served.id) == loader {
			wait.Sleep(ctx, readinessPollInterval)
		}
	}
}

// GetStatus implements querypb.QueryServer.
func (n *queryNode) GetStatus(_ context.Context, request *querypb.GetStatusRequest) (*querypb.GetStatusResponse, error) {
	response := &querypb.GetStatusResponse{KernelName: vector.GetKernelName(), TermIndexErrors: map[uint64]string{}}
	held := n.getAssignment()
	// The indexes precede the shards, as GetAdoptedUseTimeSum requires.
	for collectionID, collection := range held {
		if request.CollectionId == 0 || request.CollectionId == collectionID {
			if err := collection.indexes.terms.GetError(); err != nil {
				response.TermIndexErrors[collectionID] = strings.ToValidUTF8(err.Error(), "?")
			}
			if indexStatus := collection.indexes.vectors.GetStatus(); indexStatus != nil {
				indexStatus.TrainingRowCount = uint64(n.config.IndexTrainingRowCount)
				indexStatus.TermUseTimeSum = new(collection.indexes.terms.GetAdoptedUseTimeSum())
				response.Indexes = append(response.Indexes, indexStatus)
			}
		}
	}
	for loader := range held.iterateLoaders() {
		if request.CollectionId == 0 || request.CollectionId == loader.schema.Id {
			shardStatus := n.newShardStatus(loader.shard)
			isLoaded := false
			loader.shard.accessReplica(func(r *replica.Replica) {
				setReplicaStatus(shardStatus, r)
				isLoaded = true
			})
			if isLoaded {
				terms := held[loader.schema.Id].indexes.terms
				shardStatus.TextIndexId = terms.GetBuiltTextIndexID(shardStatus.Shard, shardStatus.Applied)
				shardStatus.LacksTerms = terms.LacksTerms(shardStatus.Shard, shardStatus.Applied)
				shardStatus.HasLatestTextAnalyzer = terms.HasLatestTextColumn(shardStatus.TextIndexId, shardStatus.Shard, shardStatus.Applied)
			}
			response.Shards = append(response.Shards, shardStatus)
		}
	}
	return response, nil
}

// GetLoad implements querypb.QueryServer.
func (n *queryNode) GetLoad(context.Context, *querypb.GetLoadRequest) (*querypb.GetLoadResponse, error) {
	held := n.getAssignment()
	response := &querypb.GetLoadResponse{
		CoreTimeNs:        int64(n.readClock()) * int64(n.cores.GetCoreCount()),
		RunTimesNs:        n.cores.CollectRunTimes(func(collectionID uint64) bool { return held[collectionID] != nil }),
		MemoryUtilization: n.memory.computeUtilization(held.estimatePeakIndexByteCount()),
	}
	for _, collection := range held {
		response.IsBuildingLists = response.IsBuildingLists || slices.ContainsFunc(collection.indexes.all, CollectionIndex.IsBuilding)
	}
	return response, nil
}

// LocateKey implements querypb.QueryServer.
func (n *queryNode) LocateKey(_ context.Context, request *querypb.LocateKeyRequest) (*querypb.LocateKeyResponse, error) {
	response := &querypb.LocateKeyResponse{}
	collection := n.getAssignment()[request.CollectionId]
	if collection == nil {
		return response, nil
	}
	loader := collection.getLoader(shard.RouteKey(request.Key, collection.schema.ShardCount))
	if loader == nil {
		return response, nil
	}
	response.Status = n.newShardStatus(loader.shard)
	loader.shard.accessReplica(func(r *replica.Replica) {
		setReplicaStatus(response.Status, r)
		response.Position = r.FindPosition([]byte(request.Key))
		response.IsSpilled = r.IsSpilled(response.Position)
		for _, entry := range r.Manifest().Segments {
			if entry.Start < response.Position && response.Position <= entry.End {
				response.SegmentKey = entry.GetObjectKey(loader.shard.id)
			}
		}
	})
	if response.Position > 0 {
		return response, nil
	}
	if view, isReadable := loader.shard.acquireViewWith(func(*replica.Replica) {}); isReadable {
		defer view.Release()
		if err := view.GuardRead(func() error {
			response.DeletePosition = view.FindLastDelete([]byte(request.Key))
			return nil
		}); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
	}
	return response, nil
}

func (n *queryNode) newShardStatus(served *servedShard) *querypb.ShardStatus {
	shardStatus := &querypb.ShardStatus{CollectionId: served.id.Collection, Shard: served.id.Index, IsFresh: n.isFresh(served), Head: served.getHead()}
	if freshTime := served.getFreshTime(); freshTime != replica.NeverFresh {
		shardStatus.StalenessNs = new(int64(n.readClock() - freshTime))
	}
	if err := served.loadError.Load(); err != nil {
		shardStatus.LoadError, shardStatus.LacksSpace = strings.ToValidUTF8((*err).Error(), "?"), errors.Is(*err, diskcache.ErrLacksSpace)
	} else if err := n.memory.checkKeyIndexLimit(served.id.Collection); err != nil {
		shardStatus.LoadError = err.Error()
	}
	return shardStatus
}

func setReplicaStatus(shardStatus *querypb.ShardStatus, r *replica.Replica) {
	statistics := r.GetStatistics()
	shardStatus.Applied = r.Applied()
	shardStatus.Checkpoint = r.Manifest().Checkpoint
	shardStatus.ManifestVersion = r.Manifest().Version
	shardStatus.LiveRowCount = uint64(statistics.LiveRowCount)
	shardStatus.ResidentBytes = uint64(statistics.ResidentBytes)
	shardStatus.SpilledBytes = uint64(statistics.SpilledBytes)
}
