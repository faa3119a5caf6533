// Package metastore reads and writes the cluster metadata in etcd: nodes, schemas, placements and manifests.
//
// Every call retries until it has a definite outcome or its context ends.
package metastore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	// The timeout of an attempt doubles on each expiry, so that a large listing can finish.
	attemptTimeout    = 5 * time.Second
	maxAttemptTimeout = time.Minute
	retryDelay        = 50 * time.Millisecond
)

var (
	// ErrConflict means that the stored metadata contradicts the request.
	ErrConflict = errors.New("conflict")
	// ErrNotFound means that the named collection or node does not exist.
	ErrNotFound = errors.New("not found")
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
}

// Store is a client of the meta nodes. It is safe for concurrent use.
type Store struct {
	logger    *slog.Logger
	endpoints *endpointSelector
	history   historyGuard

	// lifetime ends when Close is called; Close then waits for background.
	lifetime   context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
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
	store := &Store{logger: config.Logger, endpoints: endpoints, history: historyGuard{logger: config.Logger}}
	store.lifetime, store.cancel = context.WithCancel(context.WithoutCancel(ctx))
	store.background.Go(func() { endpoints.monitorHealth(store.lifetime, store.probeClient) })
	return store, nil
}

// Close revokes the leases of RegisterNode and stops all watches.
func (s *Store) Close() {
	s.cancel()
	s.background.Wait()
	s.endpoints.close()
}

// callWithRetry repeats call, on the endpoint selected at the time, until it succeeds.
func (s *Store) callWithRetry(ctx context.Context, call func(context.Context, *clientv3.Client) error) error {
	for timeout := attemptTimeout; ; {
		selectionCtx, client, release := s.endpoints.acquireClient(ctx)
		attemptCtx, cancel := context.WithTimeout(selectionCtx, timeout)
		err := call(attemptCtx, client)
		cancel()
		release()
		if err == nil || isPermanent(err) {
			return err
		}
		if errors.Is(attemptCtx.Err(), context.DeadlineExceeded) {
			timeout = min(2*timeout, maxAttemptTimeout)
		}
		if s.lifetime.Err() != nil {
			return ErrClosed
		}
		if wait.Sleep(ctx, retryDelay) != nil {
			return fmt.Errorf("meta nodes did not answer (last error: %s): %w", err.Error(), ctx.Err())
		}
	}
}

func isPermanent(err error) bool {
	etcdError, ok := errors.AsType[rpctypes.EtcdError](err)
	return ok && (etcdError.Code() == codes.InvalidArgument || etcdError.Code() == codes.NotFound)
}

// transaction runs onSuccess if all conditions hold, and onFailure otherwise.
type transaction struct {
	conditions           []clientv3.Cmp
	onSuccess, onFailure []clientv3.Op
}

// commitTransaction is linearizable. An abandoned attempt can be applied at any later time, so the
// conditions must make a repetition harmless, and they may fail because an earlier attempt succeeded.
func (s *Store) commitTransaction(ctx context.Context, txn transaction) (*clientv3.TxnResponse, error) {
	var response *clientv3.TxnResponse
	err := s.callWithRetry(ctx, func(ctx context.Context, client *clientv3.Client) (err error) {
		response, err = s.attemptTransaction(ctx, client, txn)
		return err
	})
	return response, err
}

// attemptTransaction adds a check of the cluster ID to txn, so that it has no effect on another cluster.
func (s *Store) attemptTransaction(ctx context.Context, client *clientv3.Client, txn transaction) (*clientv3.TxnResponse, error) {
	before, err := s.history.getHistory()
	if err != nil {
		return nil, err
	}
	if before.clusterID != "" {
		txn.conditions = slices.Concat(txn.conditions, requireCluster(before.clusterID, maxFeatureVersion))
	}
	getCluster := []clientv3.Op{clientv3.OpGet(clusterKey)}
	response, err := client.Txn(ctx).If(txn.conditions...).
		Then(slices.Concat(getCluster, txn.onSuccess)...).Else(slices.Concat(getCluster, txn.onFailure)...).Commit()
	if err != nil {
		return nil, err
	}
	clusterID, err := decodeClusterID(getFirstValue(response))
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", clusterKey, err)
	}
	if err := s.history.checkAnswer(before, history{clusterID, response.Header.Revision}); err != nil {
		// etcd's client resumes a watch on whichever server answers at the address. The answer to a request
		// from before the cluster ID was known may only be late, which is no reason to end other calls.
		if before.clusterID != "" {
			s.endpoints.cancelCalls(client)
		}
		return nil, err
	}
	response.Responses = response.Responses[1:]
	return response, nil
}

func (s *Store) probeClient(ctx context.Context, client *clientv3.Client) error {
	_, err := s.attemptTransaction(clientv3.WithRequireLeader(ctx), client, transaction{})
	return err
}

// readRange is a linearizable read.
func (s *Store) readRange(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	response, err := s.commitTransaction(ctx, transaction{onSuccess: []clientv3.Op{clientv3.OpGet(key, options...)}})
	if err != nil {
		return nil, err
	}
	result := response.Responses[0].GetResponseRange()
	// The header of a nested response lacks the cluster ID.
	result.Header = response.Header
	return (*clientv3.GetResponse)(result), nil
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
