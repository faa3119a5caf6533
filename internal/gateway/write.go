package gateway

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// writeRequest is an InsertRequest or a DeleteRequest.
type writeRequest interface {
	sizedMessage
	GetCollection() string
	GetExpectedId() string
	GetRequestId() string
	GetProducer() *veclogv1.Producer
}

// preparedWrite is a validated and admitted request. It holds resources until finishWrite.
type preparedWrite struct {
	target    *collection
	startTime time.Time
	// hasExpectedID means that a retry cannot reach a successor of target.
	hasExpectedID bool
	// insertBytes is the size acquired from the collection's insert limiter, or 0 for a delete.
	insertBytes int
	// ownSequence is the sequence of the gateway's producer, or 0 if the request has its own ID.
	ownSequence uint64
	rows        []record.Row
	writes      []logclient.Write
}

// writeRows serves an insert or delete, and blocks until it has a result.
func (s *service) writeRows(ctx context.Context, request writeRequest) (*veclogv1.WriteResponse, error) {
	target, err := s.collections.resolveExpectedID(ctx, request.GetCollection(), request.GetExpectedId())
	if err != nil {
		return nil, refuseAllRows(err, countWrittenRows(request))
	}
	prepared, err := s.prepareWrite(target, request, time.Now())
	if err != nil {
		return nil, err
	}
	if requestID := request.GetRequestId(); requestID != "" {
		if err := s.claimRequestID(ctx, &prepared, requestID); err != nil {
			s.releaseWrite(&prepared, false)
			return nil, refuseAllRows(err, countWrittenRows(request))
		}
	}
	return s.finishWrite(&prepared, s.log.Append(ctx, target.schema, prepared.writes))
}

// prepareWrite does everything that precedes the append, without blocking.
func (s *service) prepareWrite(target *collection, request writeRequest, now time.Time) (prepared preparedWrite, err error) {
	if err := s.collections.checkNotFrozen(target); err != nil {
		return preparedWrite{}, refuseAllRows(err, countWrittenRows(request))
	}
	prepared = preparedWrite{target: target, startTime: now, hasExpectedID: request.GetExpectedId() != ""}
	switch typed := request.(type) {
	case *veclogv1.InsertRequest:
		prepared.insertBytes = getRequestBytes(request)
		if err := target.admitInsert(now, typed.Rows, prepared.insertBytes); err != nil {
			return preparedWrite{}, err
		}
		if prepared.rows, err = buildInsertRows(typed, target.space); err == nil {
			err = checkAttributeFormat(s.catalog.Snapshot(), prepared.rows)
		}
	case *veclogv1.DeleteRequest:
		prepared.rows, err = buildDeleteRows(typed.Keys)
	}
	var header record.WriteHeader
	if err == nil {
		header, err = s.buildWriteHeader(&prepared, request.GetRequestId(), request.GetProducer())
	}
	if err != nil {
		s.releaseWrite(&prepared, false)
		return preparedWrite{}, err
	}
	prepared.writes = partitionRows(prepared.rows, target.schema.ShardCount, header)
	return prepared, nil
}

// buildWriteHeader identifies the write for deduplication. It sets ownSequence if the request has no ID.
func (s *service) buildWriteHeader(prepared *preparedWrite, requestID string, clientProducer *veclogv1.Producer) (header record.WriteHeader, _ error) {
	if err := validateWriteID(requestID, clientProducer); err != nil {
		return header, err
	}
	payloadHash := hashRows(prepared.rows)
	switch {
	case clientProducer != nil:
		header = record.WriteHeader{
			Producer: record.ProducerID(clientProducer.Id), Sequence: clientProducer.Sequence,
			LowestPendingSequence: clientProducer.LowestPendingSequence, RetryAgeMillis: clientProducer.RetryAgeMs,
		}
	case requestID != "":
		header.Producer = hashRequestID(requestID)
	default:
		prepared.ownSequence = s.producer.BeginWrite()
		header = record.WriteHeader{Producer: s.producer.ID, Sequence: prepared.ownSequence, LowestPendingSequence: s.producer.GetLowestPendingSequence()}
	}
	header.PayloadHash = payloadHash
	return header, nil
}

func (s *service) releaseWrite(prepared *preparedWrite, succeeded bool) {
	if prepared.insertBytes > 0 {
		prepared.target.insertLimiter.Release(prepared.startTime, time.Now(), prepared.insertBytes, succeeded)
	}
	if prepared.ownSequence > 0 {
		s.producer.FinishWrite(prepared.ownSequence)
	}
}

// finishWrite converts the results of prepared.writes and releases the write's resources, without blocking.
func (s *service) finishWrite(prepared *preparedWrite, results []logclient.AppendResult) (*veclogv1.WriteResponse, error) {
	target, writes := prepared.target, prepared.writes
	// Log nodes that a recovery took for lost may have committed the write, which its copy would lack.
	if err := s.collections.checkNotFrozen(target); err != nil {
		s.releaseWrite(prepared, false)
		return nil, err
	}
	acknowledged := token.Token{CollectionID: target.schema.Id, Entries: make([]token.Entry, 0, len(writes))}
	acknowledgedRowCount := 0
	for index, result := range results {
		if result.Err == nil {
			acknowledged.Entries = append(acknowledged.Entries, token.Entry{Shard: writes[index].Shard, Position: result.Position})
			acknowledgedRowCount += len(writes[index].Rows)
		}
	}
	s.metrics.acknowledgedRows.Add(float64(acknowledgedRowCount))
	succeeded := acknowledgedRowCount == len(prepared.rows)
	s.releaseWrite(prepared, succeeded)
	if succeeded {
		return buildWriteResponse(acknowledged), nil
	}
	target.recordRefusals(writes, results)
	failure := buildWriteError(target.schema, prepared.rows, writes, results, s.isTargetDropped(prepared))
	failure.position = acknowledged.Encode()
	return nil, failure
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
