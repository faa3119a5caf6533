package client

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// GetResult holds the rows that exist, in request order, and the position token of the state that was read.
type GetResult struct {
	Rows     []Row  `json:"rows"`
	Position string `json:"position"`
}

// Get returns the rows that exist among keys, with their vectors as stored.
func (c *Client) Get(ctx context.Context, collection string, keys []string, options ...ReadOption) (GetResult, error) {
	return c.getRows(ctx, collection, keys, false, options)
}

func (c *Client) getRows(ctx context.Context, collection string, keys []string, omitsVectors bool, options []ReadOption) (GetResult, error) {
	response, err := runRead(accept16BitVectors(ctx), c, collection, options, veclogv1.VeclogClient.Get, func(positions []string, consistency string) *veclogv1.GetRequest {
		return &veclogv1.GetRequest{Collection: collection, Keys: keys, Positions: positions, Consistency: consistency, OmitVectors: omitsVectors}
	})
	if err != nil {
		return GetResult{}, err
	}
	return GetResult{Rows: convertSlice(response.Rows, decodeRow), Position: response.Position}, nil
}

// runRead calls method with the session's positions and adds the response's position to the session.
func runRead[Request proto.Message, Response interface{ GetPosition() string }](ctx context.Context, c *Client, collection string, optionList []ReadOption,
	method unaryMethod[Request, Response], buildRequest func(positions []string, consistency string) Request,
) (Response, error) {
	var options readOptions
	for _, option := range optionList {
		option.applyToRead(&options)
	}
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	for {
		var collectionIDs, positions []string
		if !options.sessionDisabled {
			collectionIDs, positions = c.session.getPositions(collection)
		}
		request := buildRequest(append(positions, options.positions...), options.consistency)
		if options.expectedID != "" {
			message := request.ProtoReflect()
			message.Set(message.Descriptor().Fields().ByName("expected_id"), protoreflect.ValueOfString(options.expectedID))
		}
		var response Response
		failure := c.runCall(ctx, call{retriesDisabled: options.retriesDisabled, isMovable: true, readCollection: collection, send: func(ctx context.Context, stub veclogv1.VeclogClient) (err error) {
			response, err = method(stub, ctx, request)
			return err
		}})
		if failure == nil {
			answered := c.session.addPosition(collection, response.GetPosition())
			if options.sessionDisabled || !c.session.hasUnsentPositions(answered, collectionIDs) {
				return response, nil
			}
			if stream, isStream := any(response).(*exportStream); isStream {
				stream.cancel()
			}
			continue
		}
		if failure.Position != "" {
			answered := c.session.addPosition(collection, failure.Position)
			if !options.sessionDisabled && c.session.hasUnsentPositions(answered, collectionIDs) {
				continue
			}
		}
		if failure.Code != codes.InvalidArgument || len(collectionIDs) == 0 {
			return response, failure
		}
		if removed, err := c.removeDroppedPositions(ctx, collection, collectionIDs); err != nil {
			return response, err
		} else if !removed {
			return response, failure
		}
	}
}

// removeDroppedPositions removes from the session those of collectionIDs that the name no longer
// refers to. They were all observed before this call, so none can be newer than the ID that it reads.
func (c *Client) removeDroppedPositions(ctx context.Context, name string, collectionIDs []string) (removed bool, err error) {
	current, err := c.DescribeCollection(ctx, name)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return false, err
	}
	for _, collectionID := range collectionIDs {
		if collectionID != current.ID {
			c.session.removeCollection(name, collectionID)
			removed = true
		}
	}
	return removed, nil
}
