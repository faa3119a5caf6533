package client

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

type resolvedName struct {
	collectionID string
	// expiry is zero unless the name is an alias, whose earlier target would keep accepting writes.
	expiry time.Time
}

// runWithCollectionID calls write with the ID of the named collection. Every attempt carries that ID, so one that is
// delayed or retried cannot reach a successor of the collection. If the ID is outdated, the write moves to the
// successor only if outcome shows that no attempt can have written a row (journal/write-identity.md).
func (c *Client) runWithCollectionID(ctx context.Context, name string, options *writeOptions, outcome *writeOutcome, write func(collectionID string) *Error) *Error {
	if options.expectedID != "" {
		return write(options.expectedID)
	}
	collectionID, failure := c.getCollectionID(ctx, name, options)
	for failure == nil {
		writeFailure := write(collectionID)
		if writeFailure == nil || writeFailure.Code != codes.NotFound {
			return writeFailure
		}
		c.collectionIDs.Delete(name)
		if outcome.mayHaveWritten() {
			return writeFailure
		}
		outdatedID := collectionID
		if collectionID, failure = c.fetchCollectionID(ctx, name, false, options); collectionID == outdatedID {
			return writeFailure
		}
	}
	return failure
}

// getCollectionID does not wait for the meta nodes, because writes must continue without them.
func (c *Client) getCollectionID(ctx context.Context, name string, options *writeOptions) (string, *Error) {
	if cached, isCached := c.collectionIDs.Load(name); isCached {
		if resolved := cached.(resolvedName); resolved.expiry.IsZero() || time.Now().Before(resolved.expiry) {
			return resolved.collectionID, nil
		}
	}
	return c.fetchCollectionID(ctx, name, true, options)
}

func (c *Client) fetchCollectionID(ctx context.Context, name string, allowStale bool, options *writeOptions) (string, *Error) {
	resolved, failure := c.resolveName(ctx, name, allowStale, options)
	return resolved.collectionID, failure
}

func (c *Client) resolveName(ctx context.Context, name string, allowStale bool, options *writeOptions) (resolved resolvedName, failure *Error) {
	failure = c.runCall(ctx, call{
		retriesDisabled: options.retriesDisabled,
		isMovable:       true,
		send: func(ctx context.Context, stub veclogv1.VeclogClient) error {
			sendTime := time.Now()
			response, err := stub.DescribeCollection(ctx, &veclogv1.DescribeCollectionRequest{Name: name, AllowStale: allowStale})
			if resolved = (resolvedName{collectionID: response.GetId()}); response.GetName() != name {
				resolved.expiry = sendTime.Add(limits.AliasCacheDuration)
			}
			c.vectorTypes.recordCollection(response)
			return err
		},
		handleFailure: func(failure *Error) bool {
			options.reportFailure(failure)
			return false
		},
	})
	if failure == nil {
		c.collectionIDs.Store(name, resolved)
	}
	return resolved, failure
}
