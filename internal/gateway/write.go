package gateway

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/logclient"
	"github.com/gunnarsen-visual/veclog/internal/record"
	"github.com/gunnarsen-visual/veclog/internal/shard"
	"github.com/gunnarsen-visual/veclog/internal/token"
)

func (s *service) insertRows(ctx context.Context, target *collection, request *veclogv1.InsertRequest) (*veclogv1.WriteResponse, error) {
	rows, err := buildInsertRows(request, target.space)
	if err != nil {
		return nil, err
	}
	return s.writeRows(ctx, target, rows, request.RequestId, request.Producer)
}

func (s *service) deleteRows(ctx context.Context, request *veclogv1.DeleteRequest) (*veclogv1.WriteResponse, error) {
	target, err := s.collections.resolveName(ctx, request.Collection)
	if err != nil {
		return nil, refuseAllRows(err, len(request.Keys))
	}
	rows, err := buildDeleteRows(request.Keys)
	if err != nil {
		return nil, err
	}
	return s.writeRows(ctx, target, rows, request.RequestId, request.Producer)
}

// writeRows appends validated rows to the logs of their shards.
func (s *service) writeRows(
	ctx context.Context, target *collection, rows []record.Row, requestID string, clientProducer *veclogv1.Producer,
) (*veclogv1.WriteResponse, error) {
	if err := validateWriteID(requestID, clientProducer); err != nil {
		return nil, err
	}
	payloadHash := hashRows(rows)
	var header record.WriteHeader
	switch {
	case clientProducer != nil:
		header = record.WriteHeader{
			Producer: record.ProducerID(clientProducer.Id), Sequence: clientProducer.Sequence,
			LowestPendingSequence: clientProducer.LowestPendingSequence, RetryAgeMillis: clientProducer.RetryAgeMs,
		}
	case requestID != "":
		header.Producer = hashRequestID(requestID)
		if !s.requestIDs.recordUse(requestIDKey{target.schema.Id, header.Producer}, payloadHash, time.Now()) {
			return nil, newInvalidError("request_id: value %.64q was already used for a request with other rows", requestID)
		}
	default:
		header = s.producer.beginWrite()
		defer s.producer.finishWrite(header.Sequence)
	}
	header.PayloadHash = payloadHash

	writes := partitionRows(rows, target.schema.ShardCount, header)
	results := s.log.Append(ctx, target.schema, writes)
	acknowledged := token.Token{CollectionID: target.schema.Id, Entries: make([]token.Entry, 0, len(writes))}
	acknowledgedRowCount := 0
	for index, result := range results {
		if result.Err == nil {
			acknowledged.Entries = append(acknowledged.Entries, token.Entry{Shard: writes[index].Shard, Position: result.Position})
			acknowledgedRowCount += len(writes[index].Rows)
		}
	}
	s.metrics.acknowledgedRows.Add(float64(acknowledgedRowCount))
	if acknowledgedRowCount < len(rows) {
		target.recordRefusals(writes, results)
		failure := buildWriteError(target.schema, rows, writes, results)
		failure.position = acknowledged.Encode()
		return nil, failure
	}
	return buildWriteResponse(acknowledged), nil
}

// hashRows returns a hash of rows that does not depend on the transport or on the form of the vectors.
func hashRows(rows []record.Row) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	for index := range rows {
		row := &rows[index]
		// Only a delete has an empty vector, so the sizes also encode the operation.
		var sizes [8]byte
		binary.LittleEndian.PutUint64(sizes[:], uint64(len(row.Key))|uint64(len(row.Attributes))<<16|uint64(len(row.Vector))<<32)
		for _, part := range [...][]byte{sizes[:], row.Key, row.Attributes, row.Vector} {
			_, _ = digest.Write(part) // Never fails.
		}
	}
	return digest.Sum64()
}

// partitionRows returns one write for each shard that has rows, in shard order. Within a write, rows
// keep their request order, so the last occurrence of a key gets the highest position.
func partitionRows(rows []record.Row, shardCount uint32, header record.WriteHeader) []logclient.Write {
	// A sort key holds the shard index in its high half and the row index in its low half.
	sortKeys := make([]uint64, len(rows))
	for index := range rows {
		sortKeys[index] = uint64(shard.RouteKey(string(rows[index].Key), shardCount))<<32 | uint64(index)
	}
	slices.Sort(sortKeys)
	sortedRows := make([]record.Row, len(rows))
	writes := make([]logclient.Write, 0, min(len(rows), int(shardCount)))
	start := 0
	for index, sortKey := range sortKeys {
		sortedRows[index] = rows[uint32(sortKey)]
		if end := index + 1; end == len(rows) || sortKeys[end]>>32 != sortKey>>32 {
			writes = append(writes, logclient.Write{Shard: uint32(sortKey >> 32), Write: record.Write{WriteHeader: header, Rows: sortedRows[start:end]}})
			start = end
		}
	}
	return writes
}

func buildWriteResponse(acknowledged token.Token) *veclogv1.WriteResponse {
	storage := make([]veclogv1.ShardPosition, len(acknowledged.Entries))
	shardPositions := make([]*veclogv1.ShardPosition, len(storage))
	for index, entry := range acknowledged.Entries {
		storage[index].Shard, storage[index].Position = entry.Shard, entry.Position
		shardPositions[index] = &storage[index]
	}
	return &veclogv1.WriteResponse{Position: acknowledged.Encode(), ShardPositions: shardPositions}
}
