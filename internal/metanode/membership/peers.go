package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// peerPool holds one client per meta endpoint. Calls use the clients' connections directly, because the
// clients' own methods wait for a stopped peer.
type peerPool struct {
	dialOptions []grpc.DialOption

	mutex   sync.Mutex
	clients map[string]*clientv3.Client
}

func newPeerPool(dialOptions []grpc.DialOption) *peerPool {
	return &peerPool{dialOptions: dialOptions, clients: map[string]*clientv3.Client{}}
}

func (p *peerPool) getClient(endpoint string) (*clientv3.Client, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if client := p.clients[endpoint]; client != nil {
		return client, nil
	}
	client, err := metastore.NewEtcdClient(endpoint, p.dialOptions)
	if err == nil {
		p.clients[endpoint] = client
	}
	return client, err
}

func (p *peerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, client := range p.clients {
		client.Close()
	}
}

// callPeers calls all endpoints concurrently. It returns one result per endpoint, with nil for each
// endpoint that the error names.
func callPeers[T any](ctx context.Context, pool *peerPool, endpoints []string, call func(context.Context, *clientv3.Client) (*T, error)) ([]*T, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	results := make([]*T, len(endpoints))
	failures := make([]error, len(endpoints))
	var calls sync.WaitGroup
	for i, endpoint := range endpoints {
		client, err := pool.getClient(endpoint)
		calls.Go(func() {
			if err == nil {
				results[i], err = call(ctx, client)
			}
			if err != nil {
				failures[i] = fmt.Errorf("meta endpoint %s: %w", endpoint, err)
			}
		})
	}
	calls.Wait()
	return results, errors.Join(failures...)
}

func (p *peerPool) getStatuses(ctx context.Context, endpoints []string) ([]*metapb.MemberStatus, error) {
	return callPeers(ctx, p, endpoints, func(ctx context.Context, client *clientv3.Client) (*metapb.MemberStatus, error) {
		return metapb.NewMembershipClient(client.ActiveConnection()).GetMemberStatus(ctx, &metapb.GetMemberStatusRequest{})
	})
}

// exchangeCounter announces counter and returns the value that each peer holds, with the result of callPeers.
func (p *peerPool) exchangeCounter(ctx context.Context, endpoints []string, counter *metapb.SyncCounter) ([]*metapb.SyncCounter, error) {
	return callPeers(ctx, p, endpoints, func(ctx context.Context, client *clientv3.Client) (*metapb.SyncCounter, error) {
		stored, err := metapb.NewMembershipClient(client.ActiveConnection()).ExchangeSyncCounter(ctx, counter)
		if isLearnerRefusal(err) {
			return &metapb.SyncCounter{}, nil
		}
		return stored, err
	})
}

// isLearnerRefusal reports whether err comes from a running learner, which etcd lets answer no call of the Membership service.
func isLearnerRefusal(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCNotSupportedForLearner)
}

// quorum is a linearizable member list and the client that returned it.
type quorum struct {
	*etcdserverpb.MemberListResponse
	client *clientv3.Client
}

// findQuorum returns as soon as one endpoint answers.
func (p *peerPool) findQuorum(ctx context.Context, endpoints []string) (*quorum, error) {
	ctx, cancelOthers := context.WithCancel(ctx)
	defer cancelOthers()
	results, err := callPeers(ctx, p, endpoints, func(ctx context.Context, client *clientv3.Client) (*quorum, error) {
		list, err := readMemberList(ctx, client)
		if err != nil {
			return nil, err
		}
		cancelOthers()
		return &quorum{list, client}, nil
	})
	if found := cmp.Or(results...); found != nil {
		return found, nil
	}
	return nil, fmt.Errorf("the other meta nodes have no etcd quorum: %w", err)
}

func readMemberList(ctx context.Context, client *clientv3.Client) (*etcdserverpb.MemberListResponse, error) {
	return etcdserverpb.NewClusterClient(client.ActiveConnection()).
		MemberList(clientv3.WithRequireLeader(ctx), &etcdserverpb.MemberListRequest{Linearizable: true})
}
