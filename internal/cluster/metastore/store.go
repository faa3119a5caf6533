// Package metastore reads and writes the cluster metadata in etcd: nodes, schemas, placements and manifests.
//
// Every call retries until it has a definite outcome or its context ends.
package metastore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
)

var (
	// ErrConflict means that the stored metadata contradicts the request.
	ErrConflict = errors.New("conflict")
	// ErrNotFound means that the named collection or node does not exist.
	ErrNotFound = errors.New("not found")
	// ErrRequestReused is the ErrConflict of a request ID that belongs to another request.
	ErrRequestReused = fmt.Errorf("%w: request_id", ErrConflict)
	// ErrInUse means that an alias, a restore or a recovery prevents a drop or a purge.
	ErrInUse = errors.New("in use")
	// ErrFenced means that the caller does not own the shard, or that its collection was dropped.
	ErrFenced = errors.New("fenced")
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("metadata store is closed")
)

// Config configures a Store.
type Config struct {
	// Endpoints are the etcd client addresses of the meta nodes, as host:port.
	Endpoints   []string
	DialOptions []grpc.DialOption
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// OnRecovery, if set, is called once if the meta nodes serve recovered metadata that this Store has not started with.
	// The Store then fails every call. OnRecovery must not block or use the Store.
	OnRecovery func(reason error)
	// LocalCopyPath and LogNodeName are set by a log node, which keeps a copy of the catalog in that file.
	LocalCopyPath, LogNodeName string
	// ReadLogHistory, if set, returns what the log nodes know of the metadata, or fails if none answers.
	// Calls then return only once it has confirmed their Raft term, unless their context comes from SkipConfirmation.
	ReadLogHistory func(context.Context) (LogHistory, error)
}

// Store is a client of the meta nodes. It is safe for concurrent use.
type Store struct {
	etcd etcdConnection
	// readWallClock gives the times that records display. No deletion and no order depends on it.
	readWallClock func() time.Time
	// localCopy is nil without Config.LocalCopyPath.
	localCopy           *localCopy
	manifestReadPermits *semaphore.Weighted
	// Reads have batches of their own, because a transaction without a write needs no disk.
	keyReader, fenceWriter *operationBatcher
}

// Open returns a Store without waiting for a connection. The Store outlives ctx, until Close.
func Open(ctx context.Context, config Config) (*Store, error) {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	endpoints, err := newEndpointSelector(config)
	if err != nil {
		return nil, err
	}
	store := &Store{
		etcd:                etcdConnection{logger: config.Logger, endpoints: endpoints, history: historyGuard{logger: config.Logger, onRecovery: config.OnRecovery}},
		readWallClock:       time.Now,
		manifestReadPermits: semaphore.NewWeighted(maxManifestReads),
	}
	store.keyReader, store.fenceWriter = newOperationBatcher(&store.etcd, maxRunningReadBatches), newOperationBatcher(&store.etcd, maxRunningFenceBatches)
	store.etcd.lifetime, store.etcd.cancel = context.WithCancel(SkipConfirmation(context.WithoutCancel(ctx)))
	if config.ReadLogHistory != nil {
		store.etcd.confirmation = &termConfirmation{readLogHistory: config.ReadLogHistory, lock: semaphore.NewWeighted(1)}
	}
	if config.LocalCopyPath != "" {
		store.localCopy = openLocalCopy(config.LocalCopyPath, config.LogNodeName, &store.etcd)
		stored := store.localCopy.stored
		store.etcd.history.floor = history{stored.GetClusterId(), stored.GetMinGeneration(), stored.GetRevision()}
		store.etcd.history.marker = stored.GetMarker()
		store.etcd.background.Go(func() { store.localCopy.offerWithoutQuorum(store.etcd.lifetime) })
	}
	store.etcd.background.Go(func() {
		endpoints.monitorHealth(store.etcd.lifetime, store.etcd.probeClient, store.etcd.resetConfirmation)
	})
	return store, nil
}

// Close revokes the leases of RegisterNode and stops all watches.
func (s *Store) Close() {
	s.etcd.cancel()
	s.etcd.background.Wait()
	s.etcd.endpoints.close()
}

// getFirstValue returns the value that the first operation of a transaction read, or nil if the key is absent.
func getFirstValue(response *clientv3.TxnResponse) []byte {
	if pairs := response.Responses[0].GetResponseRange().Kvs; len(pairs) > 0 {
		return pairs[0].Value
	}
	return nil
}

func requireAbsent(key string) clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
}

// requireNoWriteAfter holds if key is absent or was last written at or before revision.
func requireNoWriteAfter(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "<", revision+1)
}
