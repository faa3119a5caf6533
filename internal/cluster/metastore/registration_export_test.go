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
	_, err := s.CreateRegistration(ctx, node)
	return err
}

// CreateRegistration writes the node's record once, without a lease.
func (s *Store) CreateRegistration(ctx context.Context, node *metapb.Node) (*Registration, error) {
	registration := &Registration{etcd: &s.etcd}
	registration.record.Store(node)
	return registration, registration.putNode(ctx, node, clientv3.NoLease)
}

// DeleteNodeKeys has the effect of a lease's expiry and of DeleteNode.
func (s *Store) DeleteNodeKeys(ctx context.Context, name string) error {
	_, err := s.etcd.commitTransaction(ctx, transaction{onSuccess: []clientv3.Op{clientv3.OpDelete(livenessPrefix + name), clientv3.OpDelete(nodePrefix + name)}})
	return err
}

// RepeatRegistration writes the record again, as after the loss of a lease.
func (r *Registration) RepeatRegistration(ctx context.Context) error {
	return r.putNode(ctx, r.buildRecord(), clientv3.NoLease)
}
