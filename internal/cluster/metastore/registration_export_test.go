package metastore

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// HoldNodeLease makes one of RegisterNode's attempts, and returns its error.
func (s *Store) HoldNodeLease(ctx context.Context, node *metapb.Node) error {
	registration := &Registration{etcd: &s.etcd}
	registration.record.Store(node)
	return registration.holdLease(ctx)
}

// RegisterNodeWithoutLease keeps a node live however late a renewal would be.
func (s *Store) RegisterNodeWithoutLease(ctx context.Context, node *metapb.Node) error {
	registration := &Registration{etcd: &s.etcd}
	registration.record.Store(node)
	return registration.putNode(ctx, node, clientv3.NoLease)
}

// RepeatRegistration writes the record again, as after the loss of a lease.
func (r *Registration) RepeatRegistration(ctx context.Context) error {
	return r.putNode(ctx, r.buildRecord(), clientv3.NoLease)
}
