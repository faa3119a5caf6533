package metamember

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/metastore"
	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
)

// peerSet holds one client per meta endpoint.
type peerSet []*clientv3.Client

func dialPeers(endpoints []string, dialOptions []grpc.DialOption) (peerSet, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("the list of meta endpoints is empty")
	}
	var peers peerSet
	for _, endpoint := range endpoints {
		client, err := metastore.NewEtcdClient(endpoint, dialOptions)
		if err != nil {
			peers.close()
			return nil, err
		}
		peers = append(peers, client)
	}
	return peers, nil
}

func (p peerSet) close() {
	for _, client := range p {
		client.Close()
	}
}

// getStatuses returns one status per peer, with nil for each peer that the error names.
func (p peerSet) getStatuses(ctx context.Context) ([]*metapb.MemberStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	statuses := make([]*metapb.MemberStatus, len(p))
	failures := make([]error, len(p))
	var requests sync.WaitGroup
	for i, client := range p {
		requests.Go(func() {
			var err error
			statuses[i], err = metapb.NewMembershipClient(client.ActiveConnection()).GetMemberStatus(ctx, &metapb.GetMemberStatusRequest{})
			if err != nil {
				failures[i] = fmt.Errorf("meta endpoint %s: %w", client.Endpoints()[0], err)
			}
		})
	}
	requests.Wait()
	return statuses, errors.Join(failures...)
}

// listMembers returns the first peer that answers a linearizable read of the member list, and that list.
func (p peerSet) listMembers(ctx context.Context) (*clientv3.Client, []*etcdserverpb.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	type result struct {
		client  *clientv3.Client
		members []*etcdserverpb.Member
		err     error
	}
	results := make(chan result, len(p))
	for _, client := range p {
		go func() {
			// client.MemberList would wait for a connection to a stopped peer.
			response, err := etcdserverpb.NewClusterClient(client.ActiveConnection()).
				MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true})
			results <- result{client, response.GetMembers(), err}
		}()
	}
	var last result
	for range p {
		if last = <-results; last.err == nil {
			return last.client, last.members, nil
		}
	}
	return nil, nil, fmt.Errorf("no meta endpoint has an etcd quorum: %w", last.err)
}
