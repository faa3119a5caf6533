package quorumrecovery

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

var errNoVerifyingNode = errors.New("no live flush node reaches the object store; " +
	"start one, because it must confirm that --object-store is the cluster's store and not a copy")

// verifyCopy precedes the publication of a copy, which deletes the source. It reads the committed manifests again.
func (c Cluster) verifyCopy(ctx context.Context, collectionID uint64) error {
	manifests, err := c.Meta.ListManifests(ctx, collectionID)
	if err != nil {
		return err
	}
	if err := shardcopy.CheckCollectionStored(ctx, c.Objects, collectionID, manifests); err != nil {
		return err
	}
	if err := c.checkBucket(ctx); err != nil {
		return err
	}
	return c.verifyOnFlushNode(ctx, collectionID)
}

// verifyOnFlushNode detects that c.Objects is only a copy of the cluster's store, which has the same identity.
func (c Cluster) verifyOnFlushNode(ctx context.Context, collectionID uint64) error {
	policy := objectstore.NewRetryPolicy(objectstore.CommandRetryTimeout, func(err error) bool { return status.Code(err) == codes.NotFound })
	policy.AttemptTimeout = nodeTimeout
	attemptCount := 0
	return policy.Run(ctx, func(ctx context.Context) error {
		nodes := c.Catalog.GetState().ListUsableFlushNodes()
		if attemptCount++; len(nodes) == 0 {
			return errNoVerifyingNode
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
