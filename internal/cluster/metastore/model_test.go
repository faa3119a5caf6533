package metastore_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// A seed fixes each node's calls, faults and clock errors. The interleaving is that of the scheduler and a real etcd.
var (
	modelFirstSeed = flag.Uint64("model-first-seed", 1, "first seed of TestCatalogModel")
	modelSeedCount = flag.Uint64("model-seeds", 4, "number of seeds of TestCatalogModel")
)

const (
	modelNodeCount = 4
	modelCallCount = 150
	modelRetention = time.Hour
)

// Few names and request IDs make calls collide.
var (
	modelNames         = []string{"a", "b", "c"}
	modelSnapshotNames = []string{"x", "y"}
	modelRequestIDs    = []string{"1", "2", "3", "4", "5", "6"}
)

// modelCall is one attempt of a call. Its effects have revisions in (startRevision, endRevision].
type modelCall struct {
	operation                  string
	name                       string
	startRevision, endRevision int64
	err                        error
	// resultID is the ID of the collection or snapshot that the call returned or deleted.
	resultID uint64
	snapshot *metapb.CollectionSnapshot
	restore  metastore.RestoreRequest
}

// clockStep is an advance of the true time to now. It happened after startRevision and before any revision above endRevision.
type clockStep struct {
	now                        time.Duration
	startRevision, endRevision int64
}

type modelCluster struct {
	t      *testing.T
	server *metatest.Server
	etcd   *clientv3.Client
	now    atomic.Int64

	mutex sync.Mutex
	calls []modelCall
	steps []clockStep
}

func (c *modelCluster) readRevision() int64 {
	response, err := c.etcd.Get(c.t.Context(), "/")
	if err != nil {
		c.t.Errorf("read the revision: %v", err)
		return 0
	}
	return response.Header.Revision
}

func (c *modelCluster) advanceTime(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.steps = append(c.steps, clockStep{startRevision: c.readRevision(), now: time.Duration(c.now.Add(int64(duration))), endRevision: c.readRevision()})
}

// modelNode acts as a gateway, a flush node and the coordinator.
type modelNode struct {
	*modelCluster
	random        *rand.Rand
	store         *metastore.Store
	snapshotStore metastore.SnapshotStore
	expirer       *metastore.Expirer
	// wallClockError is the offset of the node's wall clock from the true time.
	wallClockError atomic.Int64
}

// faultPlan is attached to the context of an attempt, and strikes one of its requests to etcd.
type faultPlan struct {
	remainingCount atomic.Int64
	isApplied      bool
	// crash is nil if the node survives, so that only the response is lost.
	crash context.CancelFunc
}

type faultPlanKey struct{}

func injectFault(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	plan, hasPlan := ctx.Value(faultPlanKey{}).(*faultPlan)
	if !hasPlan {
		return invoke(ctx, method, request, reply, connection, options...)
	}
	// No request is abandoned in transit, so that its revision precedes the end of the attempt.
	ctx = context.WithoutCancel(ctx)
	if plan.remainingCount.Add(-1) != 0 {
		return invoke(ctx, method, request, reply, connection, options...)
	}
	if plan.isApplied {
		_ = invoke(ctx, method, request, reply, connection, options...)
	}
	if plan.crash != nil {
		plan.crash()
	}
	return status.Error(codes.Unknown, "injected fault")
}

func (c *modelCluster) startNode(random *rand.Rand) *modelNode {
	store, err := metastore.Open(c.t.Context(), metastore.Config{
		Endpoints: c.server.Endpoints, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(injectFault)}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(c.t, err)
	c.t.Cleanup(store.Close)
	node := &modelNode{modelCluster: c, random: random, store: store}
	store.SetWallClock(node.readWallClock)
	node.snapshotStore.Catalog, err = store.OpenCatalog(c.t.Context())
	require.NoError(c.t, err)
	node.restartExpirer()
	return node
}

func (n *modelNode) readWallClock() time.Time {
	return time.Unix(2e9, n.now.Load()+n.wallClockError.Load())
}

// restartExpirer discards the state in memory. A monotonic clock has an arbitrary origin.
func (n *modelNode) restartExpirer() {
	origin := time.Duration(n.random.Int64N(int64(1000 * time.Hour)))
	n.expirer = metastore.NewExpirerWithClock(n.snapshotStore, func() time.Duration { return origin + time.Duration(n.now.Load()) })
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// runCall repeats a call after each crash, as a client does.
func (n *modelNode) runCall(call modelCall, send func(context.Context, *modelCall) error) {
	for hasCrashed := true; hasCrashed; {
		// The timeout ends a wait for a name that only this node would free.
		ctx, cancel := context.WithTimeout(n.t.Context(), 250*time.Millisecond)
		plan := &faultPlan{isApplied: n.random.IntN(4) > 0}
		if plan.remainingCount.Store(1 + n.random.Int64N(16)); n.random.IntN(2) == 0 {
			plan.crash = cancel
		}
		attempt := call
		attempt.startRevision = n.readRevision()
		attempt.err = send(context.WithValue(ctx, faultPlanKey{}, plan), &attempt)
		attempt.endRevision, hasCrashed = n.readRevision(), errors.Is(attempt.err, context.Canceled) && n.t.Context().Err() == nil
		cancel()
		n.mutex.Lock()
		n.calls = append(n.calls, attempt)
		n.mutex.Unlock()
	}
}

func (n *modelNode) sendRandomCall() {
	name, otherName := drawElement(n.random, modelNames), drawElement(n.random, modelNames)
	snapshotName, requestID := drawElement(n.random, modelSnapshotNames), drawElement(n.random, modelRequestIDs)
	drop := metastore.DropRequest{Name: name}
	if n.random.IntN(2) == 0 {
		drop.ExpectedID = n.snapshotStore.GetState().CollectionsByName[name].GetId()
	}
	retention := time.Duration(n.random.IntN(2)) * modelRetention
	run := func(operation string, send func(context.Context, *modelCall) error) {
		n.runCall(modelCall{operation: operation, name: name}, send)
	}
	switch choice := n.random.IntN(100); {
	case choice < 14:
		run("create", func(ctx context.Context, call *modelCall) error {
			created, err := n.snapshotStore.CreateCollection(ctx, &metapb.Collection{Name: name, ShardCount: 1}, nil)
			call.resultID = created.GetId()
			return err
		})
	case choice < 26:
		run("drop", func(ctx context.Context, call *modelCall) error {
			softDeleted, err := n.snapshotStore.SoftDeleteCollection(ctx, drop, modelRetention)
			if call.resultID = softDeleted.GetId(); err == nil && softDeleted != nil {
				_ = n.snapshotStore.ReleaseName(ctx, softDeleted) // Otherwise the coordinator frees it.
			}
			return err
		})
	case choice < 29:
		run("purge", func(ctx context.Context, _ *modelCall) error { return n.snapshotStore.PurgeCollection(ctx, drop) })
	case choice < 39:
		run("set alias", func(ctx context.Context, _ *modelCall) error {
			for {
				if _, err := n.snapshotStore.SetAlias(ctx, name, otherName, skipPublication); !errors.Is(err, metastore.ErrAnnouncementEnded) {
					return err
				}
			}
		})
	case choice < 51:
		run("delete alias", func(ctx context.Context, _ *modelCall) error {
			for {
				if err := n.snapshotStore.DeleteAlias(ctx, name, skipPublication); !errors.Is(err, metastore.ErrAnnouncementEnded) {
					return err
				}
			}
		})
	case choice < 64:
		live := n.snapshotStore.GetState().CollectionsByName[name]
		run("snapshot", func(ctx context.Context, call *modelCall) error {
			call.snapshot = &metapb.CollectionSnapshot{
				Name: snapshotName, RequestId: requestID, RetentionMs: retention.Milliseconds(),
				CreateUnixMs: n.readWallClock().UnixMilli(), Settings: &metapb.CollectionSettings{Schema: live},
			}
			return n.createSnapshot(ctx, call)
		})
	case choice < 66:
		if record, err := n.snapshotStore.GetState().FindCollectionSnapshot(name, snapshotName); err == nil {
			run("delete snapshot", func(ctx context.Context, call *modelCall) error {
				call.resultID = record.Id
				return n.snapshotStore.DeleteSnapshot(ctx, record.Id)
			})
		}
	case choice < 82:
		request := metastore.RestoreRequest{RequestID: requestID, CollectionName: name, TargetName: otherName, SnapshotName: snapshotName}
		if choice < 74 {
			request = metastore.RestoreRequest{RequestID: requestID, CollectionName: name, TargetName: name, IsUndrop: true}
		}
		n.runCall(modelCall{operation: "restore", name: name, restore: request}, func(ctx context.Context, call *modelCall) (err error) {
			call.resultID, err = n.snapshotStore.BeginRestore(ctx, request, nil)
			return err
		})
	case choice < 94:
		run("background", func(ctx context.Context, _ *modelCall) error { return n.runBackgroundWork(ctx) })
	case choice < 99:
		n.advanceTime(time.Duration(n.random.Int64N(int64(modelRetention / 2))))
	default:
		n.restartExpirer()
	}
}

func (n *modelNode) createSnapshot(ctx context.Context, call *modelCall) error {
	record, err := n.snapshotStore.BeginSnapshot(ctx, call.snapshot.GetSchema().GetId(), call.snapshot)
	if err != nil {
		return err
	}
	record = record.CloneVT()
	if call.resultID, record.ExpireUnixMs = record.Id, 0; call.snapshot.RetentionMs > 0 {
		record.ExpireUnixMs = n.readWallClock().UnixMilli() + call.snapshot.RetentionMs
	}
	return n.snapshotStore.CompleteSnapshot(ctx, record)
}

// runBackgroundWork acts on a catalog that may be outdated, so each step can be refused.
func (n *modelNode) runBackgroundWork(ctx context.Context) error {
	catalog := n.snapshotStore.GetState()
	for _, drop := range catalog.PendingDrops {
		_ = n.store.CompleteDrop(ctx, catalog, drop.Collection)
	}
	for id := range catalog.SoftDeleted {
		_ = n.snapshotStore.CompleteSnapshot(ctx, catalog.CollectionSnapshots[id])
	}
	err := n.expirer.DeleteExpired(ctx)
	for id, restore := range catalog.Restores {
		if catalog.CollectionSnapshots[restore.SnapshotId].GetIsComplete() && n.random.IntN(2) == 0 {
			if err := n.snapshotStore.PublishRestore(ctx, restore.Settings); errors.Is(err, metastore.ErrConflict) {
				_ = n.snapshotStore.FailRestore(ctx, id, err)
			}
		}
	}
	return err
}

// readHistory returns every state of the catalog. The watch must have started before the first call.
func (c *modelCluster) readHistory(watch clientv3.WatchChan) []*metastore.CatalogState {
	end, err := c.etcd.Put(c.t.Context(), "/veclog/catalog/end", "")
	require.NoError(c.t, err)
	var events []*clientv3.Event
	for len(events) == 0 || events[len(events)-1].Kv.ModRevision < end.Header.Revision {
		response, isOpen := <-watch
		require.True(c.t, isOpen)
		require.NoError(c.t, response.Err())
		events = append(events, response.Events...)
	}
	return c.server.Store.ReplayEvents(events)
}

func TestCatalogModel(t *testing.T) {
	t.Parallel()
	for seed := *modelFirstSeed; seed < *modelFirstSeed+*modelSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			cluster := &modelCluster{t: t, server: metatest.Start(t)}
			cluster.etcd = openEtcdClient(t, cluster.server)
			watch := cluster.etcd.Watch(t.Context(), "/veclog/catalog/", clientv3.WithPrefix(), clientv3.WithRev(1))
			var nodes sync.WaitGroup
			for index := range uint64(modelNodeCount) {
				node := cluster.startNode(rand.New(rand.NewPCG(seed, index)))
				nodes.Go(func() {
					for range modelCallCount {
						if index == 0 && node.random.IntN(5) == 0 {
							node.wallClockError.Store(int64(drawElement(node.random, []time.Duration{-1e4, -2, 2, 1e4}) * time.Hour))
						}
						node.sendRandomCall()
					}
				})
			}
			nodes.Wait()

			// Whichever clock stamped a record, it expires: first a restore, and then the snapshot that it held.
			last := cluster.startNode(rand.New(rand.NewPCG(seed, modelNodeCount)))
			require.NoError(t, last.expirer.DeleteExpired(t.Context()))
			cluster.advanceTime(24 * time.Hour)
			require.NoError(t, last.expirer.DeleteExpired(t.Context()))
			require.Empty(t, last.snapshotStore.GetState().Restores)
			require.False(t, slices.ContainsFunc(slices.Collect(maps.Values(last.snapshotStore.GetState().CollectionSnapshots)),
				func(record *metapb.CollectionSnapshot) bool { return record.ExpireUnixMs != 0 }), "an expiring snapshot remains")

			newModelChecker(cluster, cluster.readHistory(watch)).checkHistory()
		})
	}
}
