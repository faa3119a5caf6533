package metastore

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// HoldNodeLease makes one of RegisterNode's attempts, and returns its error.
func (s *Store) HoldNodeLease(ctx context.Context, node *metapb.Node) error {
	registration := &Registration{etcd: &s.etcd}
	registration.record.Store(node)
	return registration.holdLease(ctx)
}
