package querynode

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

const (
	maxExportMessageSize     = 1 << 20
	maxExportMessageRowCount = 4096
)

// ExportShard implements querypb.QueryServer. It holds one view until the stream ends, so the gateway
// cancels a stream that makes no progress.
func (n *queryNode) ExportShard(request *querypb.ExportShardRequest, stream querypb.Query_ExportShardServer) error {
	if err := n.admitRead(); err != nil {
		return err
	}
	defer n.finishRead()
	if shardCount := len(request.Selection.GetShards()); shardCount != 1 {
		return status.Errorf(codes.InvalidArgument, "selection has %d shards, expected 1", shardCount)
	}
	_, shards, err := n.selectShards(stream.Context(), request.Selection)
	if err != nil {
		return err
	}
	if len(shards) == 1 {
		if view, _, isReadable := shards[0].acquireView(nil); isReadable {
			defer view.Release()
			return convertCorruption(view.GuardRead(func() error { return sendLiveRows(view, stream) }))
		}
	}
	return status.Errorf(codes.Unavailable, "query node %s cannot export shard %d: it %s", n.name, request.Selection.Shards[0], n.describeOmission(request.Selection))
}

// sendLiveRows sends messages that alias view. That is safe because Send encodes before it returns.
func sendLiveRows(view replica.View, stream querypb.Query_ExportShardServer) error {
	if err := stream.Send(&querypb.ExportShardResponse{AppliedPosition: view.Applied()}); err != nil {
		return err
	}
	var verifier replica.RowVerifier
	var list replica.SourceList
	list.Reset([]replica.View{view})
	response, responseSize := &querypb.ExportShardResponse{}, 0
	for sourceIndex, source := range list.Sources {
		rows := &list.Rows[sourceIndex]
		for rowIndex := source.Start; rowIndex < source.End; rowIndex++ {
			// Visibility depends on the row's stored position.
			if err := verifier.VerifyRow(rows.GetStoredRow(rowIndex)); err != nil {
				return err
			}
			if !rows.IsVisible(rowIndex) {
				continue
			}
			stored := rows.GetRow(rowIndex)
			row := &querypb.Row{Key: string(stored.Key), Attributes: stored.Attributes, Version: rows.GetStoredRow(rowIndex).GetVersion()}
			setRowVector(row, stored.Vector, view.GetVectorType())
			response.Rows, responseSize = append(response.Rows, row), responseSize+row.SizeVT()
			if responseSize >= maxExportMessageSize || len(response.Rows) == maxExportMessageRowCount {
				if err := stream.Send(response); err != nil {
					return err
				}
				// Send can wait for long, so the next row's block needs a new verification.
				response, responseSize, verifier = &querypb.ExportShardResponse{}, 0, replica.RowVerifier{}
			}
		}
	}
	return stream.Send(response)
}
