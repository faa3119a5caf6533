package service

import (
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

const (
	// flushPingTimeout is the time after which another flush node is preferred.
	flushPingTimeout = 250 * time.Millisecond
	// initialFlushHedgeDelay is the time after which a call is also sent to a second flush node. It doubles for each further one.
	initialFlushHedgeDelay = 2 * time.Second
	// slowNodePenalty is the time for which other nodes are preferred to one that a hedged attempt has overtaken.
	slowNodePenalty = time.Minute
)

var errNoFlushNode = errors.New("no live flush node can reach the object store")

// selectFlushNode prefers a node that answers this gateway, because a call over a broken link would hang until its deadline.
func (r *SnapshotService) selectFlushNode(ctx context.Context, nodes []string) string {
	rand.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	var preferred, slow []string
	for _, name := range nodes {
		if since, isSlow := r.slowFlushNodes.Load(name); isSlow && time.Since(since.(time.Time)) < slowNodePenalty {
			slow = append(slow, name)
		} else {
			preferred = append(preferred, name)
		}
	}
	nodes = slices.Concat(preferred, slow)
	return nodes[max(0, slices.IndexFunc(nodes, func(name string) bool {
		ctx, cancel := context.WithTimeout(ctx, flushPingTimeout)
		defer cancel()
		connection, err := r.Connect(name)
		return err == nil && rpc.PingNode(ctx, connection)
	}))]
}

// callFlushNode runs call with a random flush node, and ends it when that node becomes unusable.
func (r *SnapshotService) callFlushNode(ctx context.Context, call func(context.Context, flushpb.RecoveryClient) error) error {
	nodes := r.Catalog.GetState().ListUsableFlushNodes()
	if len(nodes) == 0 {
		return errNoFlushNode
	}
	return r.callNamedFlushNode(ctx, r.selectFlushNode(ctx, nodes), call)
}

func (r *SnapshotService) callNamedFlushNode(ctx context.Context, name string, call func(context.Context, flushpb.RecoveryClient) error) error {
	connection, err := r.Connect(name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		_, _ = r.SnapshotStore.WaitUntil(ctx, func(catalog *metastore.CatalogState) bool {
			return !slices.Contains(catalog.ListUsableFlushNodes(), name)
		})
	}()
	err = call(ctx, flushpb.NewRecoveryClient(connection))
	switch failure := status.Convert(err); {
	case err == nil:
		return nil
	case isDefiniteRefusal(failure.Code()):
		return apierror.New(failure.Code(), "%s", failure.Message())
	default:
		return apierror.New(codes.Unavailable, "flush node %q: %s", name, failure.Message())
	}
}

func forwardCall[Request, Response any](
	ctx context.Context, r *SnapshotService, method func(flushpb.RecoveryClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	err = r.callFlushNode(ctx, func(ctx context.Context, client flushpb.RecoveryClient) (err error) {
		response, err = method(client, ctx, request)
		return err
	})
	return response, err
}

// forwardHedgedCall is forwardCall for an idempotent method. A node that answers pings can still hang in its object store, so
// the call goes to further nodes while it has no result. No attempt has a timeout, because the work has no upper bound.
func forwardHedgedCall[Request, Response any](
	ctx context.Context, r *SnapshotService, method func(flushpb.RecoveryClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, _ error) {
	nodes := r.Catalog.GetState().ListUsableFlushNodes()
	if len(nodes) == 0 {
		return response, errNoFlushNode
	}
	type attemptResult struct {
		earlierNodes []string
		response     Response
		err          error
	}
	results := make(chan attemptResult, len(nodes))
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calledNodes []string
	var hedgeTimer <-chan time.Time
	startAttempt := func() {
		name, result := r.selectFlushNode(ctx, nodes), attemptResult{earlierNodes: calledNodes}
		nodes, hedgeTimer = slices.DeleteFunc(nodes, func(other string) bool { return other == name }), nil
		if len(nodes) > 0 {
			hedgeTimer = time.After(initialFlushHedgeDelay << len(calledNodes))
		}
		calledNodes = append(calledNodes, name)
		attempts.Go(func() {
			result.err = r.callNamedFlushNode(ctx, name, func(ctx context.Context, client flushpb.RecoveryClient) (err error) {
				result.response, err = method(client, ctx, request)
				return err
			})
			results <- result
		})
	}
	startAttempt()
	for resultCount := 0; ; {
		select {
		case <-hedgeTimer:
			startAttempt()
		case result := <-results:
			if result.err == nil {
				for _, name := range result.earlierNodes {
					r.slowFlushNodes.Store(name, time.Now())
				}
				return result.response, nil
			}
			if resultCount++; resultCount == len(calledNodes) || isDefiniteRefusal(status.Code(result.err)) {
				return response, result.err
			}
		}
	}
}

// isDefiniteRefusal reports whether code is a flush node's answer to the request, instead of a failure of that node.
func isDefiniteRefusal(code codes.Code) bool {
	return slices.Contains([]codes.Code{codes.InvalidArgument, codes.NotFound, codes.AlreadyExists, codes.FailedPrecondition, codes.ResourceExhausted}, code)
}

func (r *SnapshotService) readSnapshotObject(ctx context.Context, request *veclogv1.ReadSnapshotObjectRequest) (*veclogv1.ReadSnapshotObjectResponse, error) {
	if err := admission.GetReservation(ctx).GrowTo(int(min(request.Size, limits.MaxObjectReadSize))); err != nil {
		return nil, err
	}
	return forwardHedgedCall(ctx, r, flushpb.RecoveryClient.ReadSnapshotObject, request)
}

// WriteRestoreObject forwards the parts of one upload, up to the last.
func (r *SnapshotService) WriteRestoreObject(ctx context.Context, receivePart func() (*veclogv1.WriteRestoreObjectRequest, error)) error {
	if err := CheckScope(ctx, &veclogv1.WriteRestoreObjectRequest{}); err != nil {
		return err
	}
	return r.callFlushNode(ctx, func(ctx context.Context, client flushpb.RecoveryClient) error {
		upload, err := client.WriteRestoreObject(ctx)
		for isLast := false; err == nil && !isLast; {
			part, receiveErr := receivePart()
			if errors.Is(receiveErr, io.EOF) {
				return apierror.NewInvalid("is_last: no message of the stream has it")
			} else if receiveErr != nil {
				return receiveErr
			}
			isLast, err = part.IsLast, upload.Send(part)
		}
		if err == nil || errors.Is(err, io.EOF) {
			_, err = upload.CloseAndRecv()
		}
		return err
	})
}

func (r *SnapshotService) commitRestoreShard(ctx context.Context, request *veclogv1.CommitRestoreShardRequest) (*veclogv1.CommitRestoreShardResponse, error) {
	return forwardHedgedCall(ctx, r, flushpb.RecoveryClient.CommitRestoreShard, request)
}

func (r *SnapshotService) completeRestore(ctx context.Context, request *veclogv1.CompleteRestoreRequest) (*veclogv1.CompleteRestoreResponse, error) {
	return forwardHedgedCall(ctx, r, flushpb.RecoveryClient.CompleteRestore, request)
}

func (r *SnapshotService) recordBackupTarget(ctx context.Context, request *veclogv1.RecordBackupTargetRequest) (*veclogv1.RecordBackupTargetResponse, error) {
	// This fails fast without meta nodes.
	if _, err := r.Collections.SyncCatalog(ctx); err != nil {
		return nil, err
	}
	wasRecorded, err := r.SnapshotStore.HasBackupTarget(ctx, request.Location)
	if err == nil && !request.CheckOnly {
		err = r.SnapshotStore.RecordBackupTarget(ctx, request.Location)
	}
	return &veclogv1.RecordBackupTargetResponse{WasRecorded: wasRecorded}, err
}

func (r *SnapshotService) getRestoreState(ctx context.Context, request *veclogv1.GetRestoreStateRequest) (*veclogv1.RestoreState, error) {
	catalog, err := r.Collections.SyncCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkNotAlias(catalog, request.Name); err != nil {
		return nil, err
	}
	state := &veclogv1.RestoreState{UnfinishedSource: catalog.FindRestoreByName(request.Name).GetSource()}
	for _, restore := range catalog.Restores {
		if request.Name == "" && restore.Error == "" {
			state.UnfinishedNames = append(state.UnfinishedNames, restore.GetSchema().Name)
		}
	}
	slices.Sort(state.UnfinishedNames)
	if live := catalog.CollectionsByName[request.Name]; live != nil {
		state.CompletedSource, err = r.SnapshotStore.GetRestoreSource(ctx, live.Id)
	}
	return state, err
}

func (r *SnapshotService) beginRestore(ctx context.Context, request *veclogv1.BeginRestoreRequest) (*veclogv1.BeginRestoreResponse, error) {
	if len(request.Source) < 1 || len(request.Source) > maxSourceSize {
		return nil, apierror.NewInvalid("source: value has %d bytes, expected 1 to %d", len(request.Source), maxSourceSize)
	}
	settings, err := decodeSettings(request.Settings)
	if err != nil {
		return nil, err
	}
	catalog, err := r.Collections.SyncCatalog(ctx)
	if err != nil {
		return nil, err
	}
	// The command reads the source, and an earlier one silently omits the settings that it does not know.
	if version := catalog.FeatureVersion; version >= feature.Version6 && feature.Version(request.FeatureVersion) < version {
		return nil, apierror.New(codes.FailedPrecondition, "feature_version: value is %d, expected at least the cluster's %d; "+
			"run `veclog restore` of the cluster's release, because an earlier one omits settings", request.FeatureVersion, version)
	}
	collectionID, err := r.SnapshotStore.BeginUpload(ctx, settings, request.Source, admitCollection)
	if err != nil {
		return nil, convertMetadataError(err)
	}
	manifests, err := r.Store.ListManifests(ctx, collectionID)
	return &veclogv1.BeginRestoreResponse{CollectionId: collectionID, CommittedShards: slices.Sorted(maps.Keys(manifests))}, err
}

// maxSettingsSize is far above what a schema with the initial positions of every shard, and an import history, need.
const maxSettingsSize = 512 << 10

// decodeSettings applies the limits of the calls that create a collection, its index and its schedule.
func decodeSettings(encoded []byte) (*metapb.CollectionSettings, error) {
	settings := &metapb.CollectionSettings{}
	if len(encoded) > maxSettingsSize || settings.UnmarshalVT(encoded) != nil || settings.Schema == nil {
		return nil, apierror.NewInvalid("settings: value of %d bytes is not a CollectionSettings message with a schema, of at most %d", len(encoded), maxSettingsSize)
	}
	described := backend.DescribeSchema(settings.Schema)
	request := &veclogv1.CreateCollectionRequest{
		Name: described.Name, Dimension: described.Dimension, Metric: described.Metric, ShardCount: &described.ShardCount,
		SealInterval: described.SealInterval, VectorType: described.VectorType, AttributeTypes: described.AttributeTypes, TombstoneRetention: described.TombstoneRetention,
	}
	if described.LogGroupCount != 0 {
		request.LogGroupCount = &described.LogGroupCount
	}
	if _, err := buildSchema(request); err != nil {
		return nil, err
	}
	if index := settings.Index; index != nil && !(index.TargetRecall > 0 && index.TargetRecall <= 1) {
		return nil, apierror.NewInvalid("settings: target_recall is %v, expected above 0 and at most 1", index.TargetRecall)
	}
	if index := settings.TextIndex; index != nil {
		if err := validateTextIndex(index.Attributes, index.Language, nil); err != nil {
			return nil, err
		}
	}
	if settings.Schedule == nil {
		return settings, nil
	}
	_, err := buildSchedule(describeSchedule(settings.Schedule))
	return settings, err
}
