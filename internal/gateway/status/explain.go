package status

import (
	"context"
	"errors"

	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// ExplainKey reports the shard of a key, and where each query replica holds its row.
func (i *Inspector) ExplainKey(ctx context.Context, request *veclogv1.ExplainRequest) (*veclogv1.ExplainResponse, error) {
	target, err := i.Collections.ResolveName(ctx, request.Collection)
	if err != nil {
		return nil, err
	}
	if err := shard.ValidateKey(request.Key); err != nil {
		return nil, apierror.NewInvalid("key: %v", err)
	}
	report := i.inspectShards(ctx, target.Schema, []uint32{shard.RouteKey(request.Key, target.Schema.ShardCount)})[0]
	response := &veclogv1.ExplainResponse{}
	for _, nodeName := range report.status.QueryNodes {
		location, err := i.locateKey(ctx, nodeName, &querypb.LocateKeyRequest{CollectionId: target.Schema.Id, Key: request.Key})
		report.addReplica(nodeName, location.GetStatus())
		response.Replicas = append(response.Replicas, &veclogv1.KeyReplica{
			Node: nodeName, Error: status.Convert(err).Message(),
			IsFresh: location.GetStatus().GetIsFresh(), Applied: location.GetStatus().GetApplied(),
			RowPosition: location.GetPosition(), DeletePosition: location.GetDeletePosition(), Copy: describeCopy(location), Segment: location.GetSegmentKey(),
		})
	}
	response.Shard = report.describe()
	return response, nil
}

func (i *Inspector) locateKey(ctx context.Context, nodeName string, request *querypb.LocateKeyRequest) (*querypb.LocateKeyResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	connection, err := i.Connect(nodeName)
	if err != nil {
		return nil, err
	}
	location, err := querypb.NewQueryClient(connection).LocateKey(ctx, request)
	if err == nil && location.Status == nil {
		return nil, errors.New("the node does not hold the shard")
	}
	return location, err
}

func describeCopy(location *querypb.LocateKeyResponse) string {
	switch {
	case location.GetPosition() == 0:
		return ""
	case location.SegmentKey != "":
		return "sealed"
	case location.IsSpilled:
		return "spilled"
	default:
		return "growing"
	}
}
