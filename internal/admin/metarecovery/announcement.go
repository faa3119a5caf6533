package metarecovery

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// prepareInstallation ends the former generation, and then reads the copies and the manifests again, which can no longer change.
//
// Invariant: before a generation is installed, every log node that is not declared stopped has stored it, and ignores the earlier ones. Otherwise:
//
//  1. The command installs the metadata on A, which fails before a log node has heard of it.
//  2. B and C return, and commit a collection, whose logs acknowledge rows.
//  3. A returns and supersedes them. Nothing reads those logs again.
func (c *Cluster) prepareInstallation(ctx context.Context, plan *Plan) error {
	if err := bucket.ReserveGeneration(ctx, c.Objects, plan.lineage.Generation); err != nil {
		return fmt.Errorf("reserve the generation in the object store: %w", err)
	}
	current := &survey{}
	err := wait.RetryPolicy{
		Backoff: wait.NewConstantBackoff(pollInterval), IsPermanent: func(err error) bool { return status.Code(err) == codes.FailedPrecondition },
	}.Run(ctx, func(ctx context.Context) error {
		if err := c.announceGeneration(ctx, plan); err != nil {
			return err
		}
		current.descriptions, _ = callMetaNodes(ctx, c, plan.answeringEndpoints, describeTimeout, describeMetadata)
		return checkAnnouncementIsStored(current, plan)
	})
	if err == nil {
		err = c.planRebuild(ctx, current, plan)
	}
	if err != nil {
		return fmt.Errorf("the rebuild is not installed; run this command again: %w", err)
	}
	return nil
}

// announceGeneration succeeds once the target has no restart pending. The others follow, so that a refusal by the target changes nothing.
func (c *Cluster) announceGeneration(ctx context.Context, plan *Plan) error {
	announce := func(ctx context.Context, connection *grpc.ClientConn) (*metapb.AnnounceGenerationResponse, error) {
		return metapb.NewMembershipClient(connection).AnnounceGeneration(ctx, plan.lineage)
	}
	if _, failures := callMetaNodes(ctx, c, []string{plan.targetEndpoint}, describeTimeout, announce); len(failures) > 0 {
		return fmt.Errorf("announce the generation to %s: %w", plan.TargetName, failures[plan.targetEndpoint])
	}
	// A log node may reach only these. If they miss it, they learn the generation from the target.
	callMetaNodes(ctx, c, plan.answeringEndpoints, callTimeout, announce)
	return nil
}

// checkAnnouncementIsStored also fails while a meta node of plan restarts, because its disk may have the latest copy.
func checkAnnouncementIsStored(current *survey, plan *Plan) error {
	for _, endpoint := range plan.answeringEndpoints {
		if current.descriptions[endpoint] == nil {
			return fmt.Errorf("the meta node at %s does not answer", endpoint)
		}
	}
	state, err := current.decodeLatestCatalog()
	if err != nil {
		return err
	} else if state == nil {
		return fmt.Errorf("no node offers the metadata of cluster %s", plan.lineage.ClusterId)
	}
	names := slices.DeleteFunc(current.listSilentLogNodes(state, plan.lineage.Generation), func(name string) bool { return slices.Contains(plan.declaredNodes, name) })
	if len(names) > 0 {
		return fmt.Errorf("the log nodes %s have not stored generation %d", strings.Join(names, " "), plan.lineage.Generation)
	}
	return nil
}
