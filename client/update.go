package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/producer"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// minFilterDeleteTimeout is the gateway's default timeout of a delete by filter.
const minFilterDeleteTimeout = time.Minute

// RowUpdate changes attributes of one row. A name such as "camera.make" leads into a nested object.
type RowUpdate struct {
	Key string
	// Set holds the attributes to add or replace, with the types of Row.Attributes. An untyped nil or a nil pointer
	// removes one; a nil slice or map stores an empty one.
	Set map[string]any
	// Remove holds the names of the attributes to remove.
	Remove []string
	// Version has the meaning of Row.Version. An absent key is skipped even with one.
	Version uint64
}

// Update changes attributes of existing rows, atomically for each key, with the guarantees of Insert. It keeps
// their vectors, and lists absent keys in SkippedKeys. Rows with the same key apply in order.
func (c *Client) Update(ctx context.Context, collection string, rows []RowUpdate, optionList ...WriteOption) (WriteResult, error) {
	request := &veclogv1.UpdateRequest{Collection: collection, Rows: make([]*veclogv1.RowUpdate, len(rows))}
	for index, row := range rows {
		object, err := attributes.FromMap(row.Set)
		if err != nil {
			return WriteResult{}, (&writeOutcome{rowCount: len(rows)}).annotateError(newInvalidArgumentError("rows[%d].set: %v", index, err))
		}
		message := &veclogv1.RowUpdate{Key: row.Key, Set: object.Values, ExactIntegers: object.ExactIntegers, Remove: slices.Clip(row.Remove), Version: encodeVersion(&rows[index].Version)}
		for name := range row.Set {
			if object.Values.GetFields()[name] == nil {
				message.Remove = append(message.Remove, name)
			}
		}
		request.Rows[index] = message
	}
	options, keys := applyWriteOptions(optionList), keyList{len(rows), func(rowIndex int) string { return rows[rowIndex].Key }}
	if options.maySkipRows = true; options.versions != nil {
		return WriteResult{}, (&writeOutcome{rowCount: len(rows)}).annotateError(newVersionsOptionError())
	}
	return c.runWrite(ctx, collection, keys, nil, options, func(ctx context.Context, attempt writeAttempt) (*veclogv1.WriteResponse, error) {
		request.ExpectedId, request.RequestId, request.Producer, request.Condition = attempt.collectionID, attempt.requestID, attempt.producer, attempt.options.condition
		request.WriteTicket = attempt.ticket
		return attempt.stub.Update(ctx, request, attempt.callOption)
	})
}

// DeleteByFilter deletes every row that matches the CEL expression throughout the call, and none that does not match
// when it is deleted. Each attempt is a new evaluation, and none deletes a row after the call has succeeded.
// Nor does an attempt of a failed call, once a later Insert, Update or DeleteByFilter of the collection has succeeded,
// or Close has returned nil.
// If collection is an alias whose target is retired or dropped during the call, the call continues on the new target.
// Unless ctx has a deadline, the timeout is at least 60 s.
func (c *Client) DeleteByFilter(ctx context.Context, collection, filter string, optionList ...WriteOption) (WriteResult, error) {
	options := applyWriteOptions(optionList)
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, max(c.timeout, minFilterDeleteTimeout))
		defer cancel()
	}
	if options.expectedID != "" {
		return c.deleteMatches(ctx, collection, options.expectedID, filter, options)
	}
	var outdatedID string
	var notFoundErr error
	for {
		resolved, failure := c.resolveName(ctx, collection, false, &options)
		if failure != nil {
			return WriteResult{}, failure
		} else if notFoundErr != nil && (resolved.collectionID == outdatedID || resolved.expiry.IsZero()) {
			return WriteResult{}, notFoundErr
		}
		result, err := c.deleteMatches(ctx, collection, resolved.collectionID, filter, options)
		if !errors.Is(err, ErrNotFound) {
			return result, err
		}
		outdatedID, notFoundErr = resolved.collectionID, err
	}
}

// deleteMatches is DeleteByFilter for the collection with collectionID.
func (c *Client) deleteMatches(ctx context.Context, collection, collectionID, filter string, options writeOptions) (WriteResult, error) {
	request := &veclogv1.DeleteRequest{Collection: collection, Filter: filter, Condition: options.condition, Versions: options.versions, ExpectedId: collectionID, RequestId: options.requestID}
	registered, failure := c.producer.addTarget(collection, collectionID).runningCalls.beginCall(ctx, ctx.Done(), keyList{})
	defer registered.finishCall()
	if failure != nil {
		return WriteResult{}, failure
	}
	if failure = c.closeAbandonedDeletes(ctx, collection, collectionID, &options); failure != nil {
		return WriteResult{}, failure
	}
	if failure = c.fenceAllAbandonedWrites(ctx, collection, collectionID, &options); failure != nil {
		return WriteResult{}, failure
	}
	caller := &veclogv1.Producer{Id: producer.New().ID[:], Sequence: 1}
	running := &filterDelete{closeRequest: &veclogv1.CloseProducerRequest{Collection: collection, ExpectedId: collectionID, ProducerId: caller.Id}}
	var response *veclogv1.WriteResponse
	// gRPC sets gateway only if it opened a stream, so an attempt without an address sent nothing.
	var gateway peer.Peer
	mayHaveDeleted := false
	handleFailure := func(failure *Error) bool {
		options.reportFailure(failure)
		mayHaveDeleted, gateway = mayHaveDeleted || gateway.Addr != nil && !isRejection(failure.Code), peer.Peer{}
		c.session.addPosition(collection, failure.Position)
		return false
	}
	failure = c.runCall(ctx, call{
		retriesDisabled: options.retriesDisabled,
		send: func(ctx context.Context, stub veclogv1.VeclogClient) error {
			return c.sendWithTicket(ctx, stub, c.readClocks(), handleFailure, func(ticket *veclogv1.WriteTicket, _ uint32) (err error) {
				request.WriteTicket, request.Producer = ticket, nil
				if c.maySendProducer(request.RequestId) {
					request.Producer = caller
					c.filterDeletes.Store(running, nil)
				}
				response, err = stub.Delete(ctx, request, grpc.Peer(&gateway))
				if err != nil && isProducerRefusal(convertError(err)) {
					c.acceptsProducerWithRequestID.Store(false)
					request.Producer = nil
					response, err = stub.Delete(ctx, request, grpc.Peer(&gateway))
				}
				return err
			})
		},
		handleFailure: handleFailure,
	})
	if failure == nil || !mayHaveDeleted {
		c.filterDeletes.Delete(running)
	}
	if failure != nil {
		if mayHaveDeleted {
			running.isAbandoned.Store(true)
			failure.Code = producer.GetPartialWriteCode(failure.Code)
		}
		return WriteResult{}, failure
	}
	c.session.addPosition(collection, response.Position)
	return WriteResult{Position: response.Position, ShardPositions: response.ShardPositions, DeletedCount: response.DeletedCount}, nil
}
