package quorumrecovery

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// verifyCopy precedes the publication of a copy, which deletes the source. It reads the committed manifests again.
func (c Cluster) verifyCopy(ctx context.Context, collectionID uint64) error {
	manifests, err := c.Meta.ListManifests(ctx, collectionID)
	if err != nil {
		return err
	}
	if err := shardcopy.CheckCollectionStored(ctx, c.Objects, collectionID, manifests); err != nil {
		return err
	}
	if err := c.checkBucket(ctx); err != nil || c.Catalog.GetState().FeatureVersion < feature.Version4 {
		return err
	}
	return c.verifyOnFlushNode(ctx, collectionID)
}

// verifyOnFlushNode detects that c.Objects is only a copy of the cluster's store, which has the same identity. A recovery
// does not require a flush node, so it succeeds if none is usable.
func (c Cluster) verifyOnFlushNode(ctx context.Context, collectionID uint64) error {
	policy := objectstore.NewRetryPolicy(objectstore.CommandRetryTimeout, func(err error) bool { return status.Code(err) == codes.NotFound })
	policy.AttemptTimeout = nodeTimeout
	attemptCount := 0
	return policy.Run(ctx, func(ctx context.Context) error {
		nodes := c.Catalog.GetState().ListUsableFlushNodes()
		if attemptCount++; len(nodes) == 0 {
			return nil
		}
		name := nodes[attemptCount%len(nodes)]
		connection, err := c.connectNode(name)
		if err == nil {
			_, err = flushpb.NewRecoveryClient(connection).VerifyCopy(ctx, &flushpb.VerifyCopyRequest{CollectionId: collectionID})
		}
		if err != nil {
			return fmt.Errorf("flush node %s did not find the copy in its object store, which --object-store must name: %w", name, err)
		}
		return nil
	})
}
