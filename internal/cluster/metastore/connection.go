package metastore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	// The timeout of an attempt doubles on each expiry, so that a large listing can finish.
	attemptTimeout    = 5 * time.Second
	maxAttemptTimeout = time.Minute
	retryDelay        = 50 * time.Millisecond
)

// etcdConnection runs transactions and watches on whichever meta node answers. It knows only the keys that identify a history.
type etcdConnection struct {
	// gatewayProcessID is the metapb.Node.ProcessId of the last registration that a gateway has attempted.
	gatewayProcessID atomic.Uint64

	logger    *slog.Logger
	endpoints *endpointSelector
	history   historyGuard
	// confirmation is nil without Config.ReadLogHistory.
	confirmation *termConfirmation

	// lifetime ends when Store.Close is called, which then waits for background.
	lifetime   context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// callWithRetry repeats call, on the endpoint selected at the time, until it succeeds.
func (c *etcdConnection) callWithRetry(ctx context.Context, call func(context.Context, *clientv3.Client) error) error {
	err := wait.RetryPolicy{
		Backoff: wait.NewConstantBackoff(retryDelay), AttemptTimeout: attemptTimeout, MaxAttemptTimeout: maxAttemptTimeout, IsPermanent: isPermanent,
	}.Run(ctx, func(ctx context.Context) error {
		ctx, client, release := c.endpoints.acquireClient(ctx)
		defer release()
		if err := call(ctx, client); err == nil || isPermanent(err) || c.lifetime.Err() == nil {
			return err
		}
		return ErrClosed
	})
	if err != nil && !isPermanent(err) {
		return fmt.Errorf("meta nodes did not answer: %w", err)
	}
	return err
}

func isPermanent(err error) bool {
	etcdError, ok := errors.AsType[rpctypes.EtcdError](err)
	return errors.Is(err, ErrClosed) || ok && (etcdError.Code() == codes.InvalidArgument || etcdError.Code() == codes.NotFound)
}

// transaction runs onSuccess if all conditions hold, and onFailure otherwise.
type transaction struct {
	conditions           []clientv3.Cmp
	onSuccess, onFailure []clientv3.Op
}

// commitTransaction is linearizable. An abandoned attempt can be applied at any later time, so the
// conditions must make a repetition harmless, and they may fail because an earlier attempt succeeded.
func (c *etcdConnection) commitTransaction(ctx context.Context, txn transaction) (*clientv3.TxnResponse, error) {
	var response *clientv3.TxnResponse
	err := c.callWithRetry(ctx, func(ctx context.Context, client *clientv3.Client) (err error) {
		response, err = c.attemptTransaction(ctx, client, txn)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := c.confirmTerm(ctx, response.Header.RaftTerm); err != nil {
		return nil, err
	}
	return response, nil
}

// attemptTransaction adds a check of the cluster ID and generation to txn, so that it has no effect on other metadata.
func (c *etcdConnection) attemptTransaction(ctx context.Context, client *clientv3.Client, txn transaction) (*clientv3.TxnResponse, error) {
	before, err := c.history.getHistory()
	if err != nil {
		return nil, err
	}
	if before.clusterID != "" {
		txn.conditions = slices.Concat(txn.conditions, requireCluster(before.clusterID, maxFeatureVersion),
			[]clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(clusterKey), "=", before.generation)})
	}
	identityReads := []clientv3.Op{clientv3.OpGet(clusterKey)}
	marker, _ := c.history.getMarker()
	if marker != nil {
		identityReads = append(identityReads, clientv3.OpGet(HistoryMarkerPrefix+marker.LogNode))
	}
	response, err := client.Txn(ctx).If(txn.conditions...).
		Then(slices.Concat(identityReads, txn.onSuccess)...).Else(slices.Concat(identityReads, txn.onFailure)...).Commit()
	if err != nil {
		return nil, err
	}
	answer := history{revision: response.Header.Revision}
	for _, pair := range response.Responses[0].GetResponseRange().Kvs {
		answer.generation = pair.CreateRevision
		if answer.clusterID, err = decodeClusterID(pair.Value); err != nil {
			return nil, fmt.Errorf("decode %s: %w", clusterKey, err)
		}
	}
	response.Responses = response.Responses[1:]
	if marker != nil {
		err = c.history.checkMarker(marker, answer, getFirstValue(response))
		response.Responses = response.Responses[1:]
	}
	if err == nil {
		err = c.history.checkAnswer(before, answer)
	}
	if err != nil {
		// etcd's client resumes a watch on whichever server answers at the address. The answer to a request
		// from before the cluster ID was known may only be late, which is no reason to end other calls.
		if before.clusterID != "" {
			c.endpoints.cancelCalls(client)
		}
		return nil, err
	}
	return response, nil
}

func (c *etcdConnection) probeClient(ctx context.Context, client *clientv3.Client) error {
	_, err := c.attemptTransaction(clientv3.WithRequireLeader(ctx), client, transaction{})
	return err
}

// readRange is a linearizable read.
func (c *etcdConnection) readRange(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	response, err := c.commitTransaction(ctx, transaction{onSuccess: []clientv3.Op{clientv3.OpGet(key, options...)}})
	if err != nil {
		return nil, err
	}
	result := response.Responses[0].GetResponseRange()
	// The header of a nested response lacks the cluster ID.
	result.Header = response.Header
	return (*clientv3.GetResponse)(result), nil
}
