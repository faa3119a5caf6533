package service

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

func (a *administrator) drainNode(ctx context.Context, request *veclogv1.DrainNodeRequest) (*veclogv1.DrainNodeResponse, error) {
	var remainingCount int
	var err error
	switch {
	case request.Cancel && request.HasStopped:
		return nil, apierror.NewInvalid("has_stopped: value is true, which excludes cancel")
	case request.OtherNode != "" && (request.Cancel || request.HasStopped || request.OtherNode == request.Node):
		return nil, apierror.NewInvalid("other_node: value is %.128q, which must differ from node, and excludes cancel and has_stopped", request.OtherNode)
	case request.OtherNode != "":
		err = a.Catalog.DrainMetaNodePair(ctx, request.Node, request.OtherNode)
	case request.Cancel:
		err = a.Catalog.CancelDrain(ctx, request.Node)
	case request.HasStopped:
		err = a.Catalog.DeclareNodeStopped(ctx, request.Node)
	}
	if err == nil && !request.Cancel && request.OtherNode == "" {
		remainingCount, err = a.Catalog.DrainNode(ctx, request.Node)
	}
	switch {
	case errors.Is(err, metastore.ErrNotFound):
		return nil, apierror.New(codes.NotFound, "%v", err)
	case errors.Is(err, metastore.ErrConflict):
		return nil, apierror.New(codes.FailedPrecondition, "%v", err)
	}
	if err == nil && remainingCount > 0 {
		err = a.checkListsCanMove(ctx, request.Node)
	}
	return &veclogv1.DrainNodeResponse{RemainingCount: uint32(remainingCount)}, err
}

// checkListsCanMove fails if the drain of a query node waits for lists that no other node has the memory for. Only the operator can end that wait.
func (a *administrator) checkListsCanMove(ctx context.Context, nodeName string) error {
	ctx, cancel := context.WithTimeout(ctx, indexStatusTimeout)
	defer cancel()
	state := a.Catalog.GetState()
	for collectionID := range state.Indexes {
		statuses := map[string]*querypb.IndexStatus{}
		getStatus := func(name string) *querypb.IndexStatus {
			if _, isKnown := statuses[name]; !isKnown {
				statuses[name] = a.readIndexStatus(ctx, collectionID, name)
			}
			return statuses[name]
		}
		mayGetLists := func(name string) bool {
			return !getStatus(name).GetLacksMemory() || getStatus(name).GetCodebookId() != 0
		}
		for _, shard := range state.Placements[collectionID].GetShards() {
			move := shard.QueryMove
			if move.GetSource() != nodeName || move.Target != "" && !move.HasFailedTarget {
				continue
			}
			successors := []string{move.Target}
			if move.Target == "" {
				successors = slices.DeleteFunc(slices.Clone(shard.QueryNodes), func(name string) bool { return name == nodeName })
			}
			if len(successors) > 0 && !slices.ContainsFunc(successors, mayGetLists) && getStatus(nodeName).GetCodebookId() != 0 {
				return apierror.New(codes.FailedPrecondition, "the drain of %s stays in effect, but cannot finish: %s cannot build the index of collection %q: %s",
					nodeName, successors[0], state.Collections[collectionID].GetName(), getStatus(successors[0]).GetError())
			}
		}
	}
	return nil
}
