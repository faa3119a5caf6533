package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

// WriteResult describes a write whose rows are all durable.
type WriteResult struct {
	// Position is an opaque token. A read that passes it to WithPositions sees the write.
	Position string
	// ShardPositions holds the position of the write's last row in each shard that it wrote, in shard order.
	ShardPositions []*veclogv1.ShardPosition
	// SkippedKeys holds the key of each row that was skipped, as absent or for its condition or version, in request order.
	SkippedKeys []string
	// DeletedCount is the number of rows that the last attempt of a DeleteByFilter removed.
	DeletedCount uint64
}

// Insert inserts rows, replacing those with the same keys. It succeeds only if every row is durable;
// otherwise the *Error lists the rows that are not. If rows repeats a key, the last occurrence wins.
func (c *Client) Insert(ctx context.Context, collection string, rows []Row, optionList ...WriteOption) (WriteResult, error) {
	encoder := insertEncoders.Get(len(rows))
	defer encoder.release()
	request, failure := encoder.encodeRequest(collection, rows)
	if failure != nil {
		return WriteResult{}, (&writeOutcome{rowCount: len(rows)}).annotateError(failure)
	}
	keys := keyList{len(rows), func(rowIndex int) string { return rows[rowIndex].Key }}
	options := applyWriteOptions(optionList)
	options.maySkipRows = options.maySkipRows || slices.ContainsFunc(rows, func(row Row) bool { return row.Version != 0 })
	if options.versions != nil {
		return WriteResult{}, (&writeOutcome{rowCount: len(rows)}).annotateError(newVersionsOptionError())
	}
	return c.runWrite(ctx, collection, keys, c.newWindowSlot(collection, request.SizeVT()), options, func(ctx context.Context, attempt writeAttempt) (*veclogv1.WriteResponse, error) {
		encoder.packVectors(request, rows, c.vectorTypes.getType(attempt.collectionID))
		request.ExpectedId, request.RequestId, request.Producer = attempt.collectionID, attempt.requestID, attempt.producer
		request.Condition, request.MustExist, request.WriteTicket = attempt.options.condition, attempt.options.mustExist, attempt.ticket
		return attempt.stub.Insert(ctx, request, attempt.callOption)
	})
}

func newVersionsOptionError() *Error {
	return newInvalidArgumentError("WithVersions applies only to Delete; set the Version of each row")
}

// Delete deletes rows by key, with the guarantees of Insert. Deleting a missing key succeeds.
func (c *Client) Delete(ctx context.Context, collection string, keys []string, options ...WriteOption) (WriteResult, error) {
	return c.deleteKeys(ctx, collection, keys, applyWriteOptions(options))
}

func (c *Client) deleteKeys(ctx context.Context, collection string, keys []string, options writeOptions) (WriteResult, error) {
	options.isDelete = true
	return c.runWrite(ctx, collection, keyList{len(keys), func(rowIndex int) string { return keys[rowIndex] }}, nil, options, func(ctx context.Context, attempt writeAttempt) (*veclogv1.WriteResponse, error) {
		request := &veclogv1.DeleteRequest{
			Collection: collection, Keys: keys, Versions: attempt.options.versions, Condition: attempt.options.condition,
			ExpectedId: attempt.collectionID, RequestId: attempt.requestID, Producer: attempt.producer, WriteTicket: attempt.ticket,
		}
		return attempt.stub.Delete(ctx, request, attempt.callOption)
	})
}

// Flush returns a position token once every write acknowledged before the call is in object storage.
func (c *Client) Flush(ctx context.Context, collection string) (position string, err error) {
	response, err := invokeMethod(ctx, c, veclogv1.VeclogClient.Flush, &veclogv1.FlushRequest{Collection: collection})
	if err != nil {
		return "", err
	}
	c.session.addPosition(collection, response.Position)
	return response.Position, nil
}

// writeAttempt holds what one attempt sends. At least one of requestID and producer is set.
type writeAttempt struct {
	// stub sends a small write through a stream; see streamingConnection.
	stub         veclogv1.VeclogClient
	collectionID string
	requestID    string
	producer     *veclogv1.Producer
	ticket       *veclogv1.WriteTicket
	callOption   grpc.CallOption
	options      *writeOptions
}

func (c *Client) runWrite(ctx context.Context, collection string, keys keyList, slot *windowSlot, options writeOptions,
	send func(context.Context, writeAttempt) (*veclogv1.WriteResponse, error),
) (WriteResult, error) {
	startTime, callerDone := c.readClocks(), ctx.Done()
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	if deadline, _ := ctx.Deadline(); time.Until(deadline) > limits.MaxRetryAge {
		ctx, cancel = context.WithTimeout(ctx, limits.MaxRetryAge)
		defer cancel()
	}

	var response *veclogv1.WriteResponse
	// gRPC sets gateway only if it opened a stream, so an attempt without an address sent nothing.
	var gateway peer.Peer
	outcome := writeOutcome{rowCount: keys.count}
	var collectionID string
	// producer and target belong to the collection with collectionID.
	var producer *veclogv1.Producer
	var target *producerTarget
	// canBeFenced is false while no attempt has carried producer.
	canBeFenced := false
	// requiresProducer is set if only the header of each attempt fences the abandoned writes.
	var requiresProducer bool
	handleFailure := func(failure *Error) bool {
		options.reportFailure(failure)
		if gateway.Addr != nil {
			outcome.addFailure(failure)
		}
		gateway = peer.Peer{}
		c.session.addPosition(collection, failure.Position)
		// Only a successful attempt lists the skipped keys.
		return outcome.isComplete() && !options.maySkipRows
	}
	attempts := call{
		retriesDisabled: options.retriesDisabled,
		isMovable:       true,
		slot:            slot,
		rowCount:        keys.count,
		send: func(ctx context.Context, stub veclogv1.VeclogClient) error {
			return c.sendWithTicket(ctx, stub, startTime, handleFailure, func(ticket *veclogv1.WriteTicket, retryAgeMillis uint32) (err error) {
				sent := writeAttempt{stub, collectionID, options.requestID, nil, ticket, grpc.Peer(&gateway), &options}
				if requiresProducer || c.maySendProducer(options.requestID) {
					sent.producer, producer.RetryAgeMs, canBeFenced = producer, retryAgeMillis, true
					c.producer.fillHeader(producer, target, &options)
					defer func() { target.recordAttempt(producer, err) }()
				}
				response, err = send(ctx, sent)
				return err
			})
		},
		handleFailure: handleFailure,
	}
	writeWithSequence := func(resolvedID string) *Error {
		requiresProducer = c.maySendProducer(options.requestID)
		collectionID, target = resolvedID, c.producer.addTarget(collection, resolvedID)
		running, failure := target.runningCalls.beginCall(ctx, callerDone, keys)
		defer running.finishCall()
		if failure == nil {
			failure = c.endAbandonedCalls(ctx, collection, collectionID, keys, requiresProducer, &options)
		}
		if failure == nil {
			producer = &veclogv1.Producer{Id: c.producer.ID[:], Sequence: c.producer.BeginWrite()}
			defer c.producer.FinishWrite(producer.Sequence)
			failure = c.producer.waitUntilKeysAreFenceable(ctx, target, producer.Sequence, keys, !options.retriesDisabled)
		}
		if failure != nil {
			options.reportFailure(failure)
			return failure
		}
		if failure = c.runCall(ctx, attempts); failure != nil {
			if failure = outcome.annotateError(failure); canBeFenced && len(failure.UnknownRows) > 0 {
				c.producer.recordAbandonedWrite(target, producer.Sequence, keys, failure.UnknownRows)
			}
		}
		return failure
	}
	failure := c.runWithCollectionID(ctx, collection, &options, &outcome, func(resolvedID string) *Error {
		failure := writeWithSequence(resolvedID)
		if isProducerRefusal(failure) {
			c.acceptsProducerWithRequestID.Store(false)
			failure = writeWithSequence(resolvedID)
		}
		return failure
	})
	if failure != nil {
		return WriteResult{}, outcome.annotateError(failure)
	}
	if response == nil {
		return outcome.getResult(), nil
	}
	c.session.addPosition(collection, response.Position)
	return WriteResult{Position: response.Position, ShardPositions: response.ShardPositions, SkippedKeys: response.SkippedKeys}, nil
}
