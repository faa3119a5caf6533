package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// sealAttemptTimeout bounds the wait on a flush node that may have lost its shards. Repeating a seal call is harmless.
const sealAttemptTimeout = time.Second

// sealRetryInterval separates the first two attempts, and doubles up to maxSealRetryInterval.
const sealRetryInterval, maxSealRetryInterval = 25 * time.Millisecond, 500 * time.Millisecond

// flusher serves the flush call.
type flusher struct{ *backend.Cluster }

func (f *flusher) flushCollection(ctx context.Context, request *veclogv1.FlushRequest) (*veclogv1.FlushResponse, error) {
	target, err := f.Collections.ResolveName(ctx, request.Collection)
	if err != nil {
		return nil, err
	}
	headsTime := time.Now()
	heads, err := f.ReadHeads(ctx, target, target.AllShards)
	if err != nil {
		return nil, err
	}
	pending := slices.DeleteFunc(slices.Clone(target.AllShards), func(shardIndex uint32) bool { return heads[shardIndex] == 0 })
	manifestChecks := rate.Sometimes{Interval: sealAttemptTimeout}
	err = f.retryStep(ctx, target, wait.RetryPolicy{}, func(ctx context.Context) (err error) {
		if pending, err = f.sealShards(ctx, target, pending, heads); len(pending) > 0 {
			manifestChecks.Do(func() { pending = f.removeFlushedShards(ctx, target, pending, heads) })
		}
		if len(pending) > 0 {
			return fmt.Errorf("%d shards, including shard %d, are not yet in object storage: %w", len(pending), pending[0], err)
		}
		return nil
	})
	if err == nil {
		err = f.recordCheckpoints(ctx, target, heads, headsTime)
	}
	if err != nil {
		return nil, err
	}
	return &veclogv1.FlushResponse{Position: token.FromPositions(target.Schema.Id, heads).Encode()}, nil
}

// retryStep repeats step, with the timeouts of policy, until it succeeds, target is dropped or ctx ends.
func (f *flusher) retryStep(ctx context.Context, target *backend.Collection, policy wait.RetryPolicy, step func(context.Context) error) error {
	var dropErr error
	policy.Backoff = wait.Backoff{Initial: sealRetryInterval, Max: maxSealRetryInterval}
	policy.IsPermanent = func(error) bool {
		dropErr = f.Collections.CheckNotDropped(target)
		return dropErr != nil
	}
	err := policy.Run(ctx, step)
	return cmp.Or(dropErr, err)
}

// removeFlushedShards removes the shards whose checkpoint has reached heads. An owner that this gateway cannot reach
// still seals at the collection's interval.
func (f *flusher) removeFlushedShards(ctx context.Context, target *backend.Collection, shards []uint32, heads []uint64) []uint32 {
	ctx, cancel := context.WithTimeout(ctx, sealAttemptTimeout)
	defer cancel()
	manifests, err := f.Store.ListManifests(ctx, target.Schema.Id)
	if err != nil {
		return shards
	}
	return slices.DeleteFunc(shards, func(shardIndex uint32) bool { return manifests[shardIndex].Checkpoint >= heads[shardIndex] })
}

// sealShards asks the owners of shards to seal them through heads. It returns the shards that are not sealed, and why.
func (f *flusher) sealShards(ctx context.Context, target *backend.Collection, shards []uint32, heads []uint64) ([]uint32, error) {
	ctx, cancel := context.WithTimeout(ctx, sealAttemptTimeout)
	defer cancel()
	placement := f.Catalog.GetState().Placements[target.Schema.Id]
	shardsByOwner := map[string][]uint32{}
	for _, shardIndex := range shards {
		owner := backend.GetShardPlacement(placement, shardIndex).GetFlushNode()
		shardsByOwner[owner] = append(shardsByOwner[owner], shardIndex)
	}
	isSealed := make([]atomic.Bool, len(heads))
	var calls errgroup.Group
	for owner, ownedShards := range shardsByOwner {
		calls.Go(func() error {
			if owner == "" {
				return errors.New("no flush node is assigned")
			}
			return f.CallNode(ctx, owner, func(ctx context.Context, connection grpc.ClientConnInterface) error {
				response, err := flushpb.NewFlushClient(connection).Seal(ctx, &flushpb.SealRequest{
					CollectionId: target.Schema.Id, Shards: ownedShards, Positions: backend.SelectPositions(heads, ownedShards),
				})
				if err != nil {
					return fmt.Errorf("flush node %q: %w", owner, err)
				}
				for _, shardIndex := range response.SealedShards {
					isSealed[shardIndex].Store(true)
				}
				if len(response.SealedShards) < len(ownedShards) {
					return fmt.Errorf("flush node %q sealed %d of %d assigned shards", owner, len(response.SealedShards), len(ownedShards))
				}
				return nil
			})
		})
	}
	err := calls.Wait()
	return slices.DeleteFunc(shards, func(shardIndex uint32) bool { return isSealed[shardIndex].Load() }), err
}

// recordCheckpoints returns once the bucket records that heads, which were requested at headsTime, are sealed.
func (f *flusher) recordCheckpoints(ctx context.Context, target *backend.Collection, heads []uint64, headsTime time.Time) error {
	request := &flushpb.RecordCheckpointsRequest{CollectionId: target.Schema.Id, Checkpoints: heads, CompleteUnixMs: headsTime.UnixMilli()}
	attempt := 0
	return f.retryStep(ctx, target, wait.RetryPolicy{AttemptTimeout: sealAttemptTimeout, MaxAttemptTimeout: maxTimeout}, func(attemptContext context.Context) error {
		err := f.requestRecord(attemptContext, request, attempt)
		if attempt++; err == nil || f.isRecorded(ctx, target, heads) {
			return nil
		}
		return fmt.Errorf("the rows are in object storage, but the record of their checkpoints is not: %w", err)
	})
}

// requestRecord asks another flush node in each attempt, starting with the owner of shard 0.
func (f *flusher) requestRecord(ctx context.Context, request *flushpb.RecordCheckpointsRequest, attempt int) error {
	var owners []string
	for _, placement := range f.Catalog.GetState().Placements[request.CollectionId].GetShards() {
		if placement.FlushNode != "" && !slices.Contains(owners, placement.FlushNode) {
			owners = append(owners, placement.FlushNode)
		}
	}
	if len(owners) == 0 {
		return errors.New("no flush node is assigned")
	}
	owner := owners[attempt%len(owners)]
	connection, err := f.Connect(owner)
	if err != nil {
		return err
	}
	if _, err := flushpb.NewFlushClient(connection).RecordCheckpoints(ctx, request); err != nil {
		return fmt.Errorf("flush node %q: %w", owner, err)
	}
	return nil
}

// isRecorded reports whether a periodic record covers heads and the current settings. Flush nodes write those records even if this
// gateway cannot reach them.
func (f *flusher) isRecorded(ctx context.Context, target *backend.Collection, heads []uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, sealAttemptTimeout)
	defer cancel()
	recorded, err := f.Store.GetRecordedCheckpoints(ctx, target.Schema.Id)
	if err != nil || !shard.CoversPositions(recorded.Checkpoints, heads) {
		return false
	}
	state, err := f.Collections.SyncCatalog(ctx)
	return err == nil && (state.FeatureVersion < feature.Version6 || recorded.SettingsRevision >= state.SettingsRevisions[target.Schema.Id])
}
