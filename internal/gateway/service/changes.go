package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/format/changecursor"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

const (
	maxChangeWait = time.Minute
	// A wait ends changeReadTime before the call's deadline, or after half of the call's time if that is later.
	changeReadTime = 2 * time.Second
	// maxChangeVectorBytes limits the vectors of a page as float32.
	maxChangeVectorBytes = 32 << 20
)

// getRequestedWait returns for how long request may wait on purpose.
func getRequestedWait(request any) time.Duration {
	if changes, isChanges := request.(*veclogv1.ChangesRequest); isChanges {
		return min(max(changes.Wait.AsDuration(), 0), maxChangeWait)
	}
	return 0
}

func newCursorExpiredError(cause string) *apierror.Error {
	failure := apierror.New(codes.OutOfRange, "cursor: %s; start again with an empty cursor, and remove the keys that are not returned", cause)
	failure.HTTPStatus = http.StatusGone
	return failure
}

// confirmHistory returns readErr, the result of the reads of a page, unless its cursor belongs to another history.
func confirmHistory(ctx context.Context, feed *fanout.ChangeFeed, readErr error) error {
	expiry, isExpired := errors.AsType[*fanout.ExpiredCursorError](readErr)
	if isExpired {
		readErr = newCursorExpiredError(expiry.Error())
	} else if readErr != nil && apierror.Convert(readErr).Code != codes.InvalidArgument {
		// A position past the head of a log is an invalid argument.
		return readErr
	}
	err := feed.ConfirmHistory(ctx)
	if other, isOther := errors.AsType[*fanout.OtherHistoryError](err); isOther {
		failure := newCursorExpiredError(other.Error())
		failure.Reason = changecursor.OtherHistoryReason
		return failure
	}
	return cmp.Or(err, readErr)
}

// startFeed resolves the collection of request, and validates its other fields.
func (r *reader) startFeed(ctx context.Context, request *veclogv1.ChangesRequest) (_ *fanout.ChangeFeed, err error) {
	feed := &fanout.ChangeFeed{Reader: r.Reader}
	if request.Cursor != "" {
		if feed.Cursor, err = changecursor.Decode(request.Cursor); err != nil {
			return nil, apierror.NewInvalid("cursor: value is %.64q, %v", request.Cursor, err)
		}
		// Another gateway may have issued the cursor for a collection that this one has not seen yet.
		if _, err := r.GetCatalogStateForID(ctx, request.Collection, feed.Cursor.CollectionID); err != nil {
			return nil, err
		}
	}
	if feed.Route, err = r.RouteRead(ctx, request); err != nil {
		return nil, err
	}
	schema := feed.Route.Schema
	if feed.Cursor != nil && feed.Cursor.CollectionID != schema.Id {
		return nil, newCursorExpiredError(fmt.Sprintf("it belongs to the collection with ID %s, and the ID of %q is %s",
			shard.FormatCollectionID(feed.Cursor.CollectionID), request.Collection, shard.FormatCollectionID(schema.Id)))
	}
	if err := validateChangesRequest(request, schema); err != nil {
		return nil, err
	}
	first := changecursor.New(schema.Id, request.Part, cmp.Or(request.GetPartCount(), 1), schema.ShardCount)
	if feed.Cursor = cmp.Or(feed.Cursor, first); feed.Cursor.Part != first.Part || feed.Cursor.PartCount != first.PartCount {
		return nil, apierror.NewInvalid("cursor: it belongs to part %d of %d, but the request selects part %d of %d", feed.Cursor.Part, feed.Cursor.PartCount, first.Part, first.PartCount)
	} else if len(feed.Cursor.Positions) != len(first.Positions) {
		return nil, apierror.NewInvalid("cursor: value is %.64q, %v", request.Cursor, changecursor.ErrMalformed)
	}
	return feed, r.RequireTombstoneRetention(ctx, feed.Route.Collection, "changes")
}

func validateChangesRequest(request *veclogv1.ChangesRequest, schema *metapb.Collection) error {
	switch wait := request.Wait.AsDuration(); {
	case request.Limit != nil && (*request.Limit < 1 || *request.Limit > limits.MaxRowCount):
		return apierror.NewInvalid("limit: value is %d, expected 1 to %d", *request.Limit, limits.MaxRowCount)
	case wait < 0 || wait > maxChangeWait:
		return apierror.NewInvalid("wait: value is %v, expected 0s to %v", wait, maxChangeWait)
	case request.PartCount != nil && (*request.PartCount < 1 || *request.PartCount > schema.ShardCount):
		return apierror.NewInvalid("part_count: value is %d, expected 1 to the shard_count %d", *request.PartCount, schema.ShardCount)
	case request.Part >= cmp.Or(request.GetPartCount(), 1):
		return apierror.NewInvalid("part: value is %d, expected less than the part_count %d", request.Part, cmp.Or(request.GetPartCount(), 1))
	}
	return nil
}

// isFeedCurrent repeats the checks of the call's start: the API key, and which collection the name means.
func (r *reader) isFeedCurrent(ctx context.Context, request *veclogv1.ChangesRequest, feed *fanout.ChangeFeed) (bool, error) {
	grant, isValid := security.GetGrant(ctx).Refresh()
	if !isValid {
		return false, apierror.New(codes.Unauthenticated, "the API key was revoked during the wait")
	}
	if err := CheckScope(security.AttachGrant(ctx, grant), request); err != nil {
		return false, err
	}
	route, err := r.RouteRead(ctx, request)
	return err == nil && route.Schema.Id == feed.Route.Schema.Id, err
}

// waitForFeed returns a feed that has read its heads. A wait can last a minute, so the page belongs to the time at which the wait ends.
// It must hold no write that follows a revocation of the key, and must not call a collection caught up that an alias has left.
func (r *reader) waitForFeed(ctx context.Context, request *veclogv1.ChangesRequest) (*fanout.ChangeFeed, error) {
	wait := getRequestedWait(request)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		wait = min(wait, max(time.Until(deadline)-changeReadTime, time.Until(deadline)/2))
	}
	for waitEndTime := time.Now().Add(wait); ; {
		feed, err := r.startFeed(ctx, request)
		if err != nil {
			return nil, err
		}
		if err := admission.GetReservation(ctx).GrowTo(admission.RequestOverheadBytes + request.SizeVT() + feed.EstimateMemorySize()); err != nil {
			return nil, err
		}
		feed.IsOutdated = func() bool {
			isCurrent, _ := r.isFeedCurrent(ctx, request, feed) // The check after the wait returns the error.
			return !isCurrent
		}
		if err := feed.ReadHeads(ctx, request.Cursor == "", waitEndTime); err != nil {
			return nil, confirmHistory(ctx, feed, err)
		} else if wait == 0 {
			return feed, nil
		}
		if isCurrent, err := r.isFeedCurrent(ctx, request, feed); isCurrent || err != nil {
			return feed, err
		}
	}
}

func (r *reader) readChanges(ctx context.Context, request *veclogv1.ChangesRequest) (*encode.Rows, error) {
	feed, err := r.waitForFeed(ctx, request)
	if err != nil {
		return nil, err
	}
	// A page reserves memory for its rows only after its wait, and only for twice its backlog.
	space, limit, vectorSize := feed.Route.Space, int(cmp.Or(request.GetLimit(), defaultScanLimit)), 0
	if limit = min(limit, 2*int(min(feed.GetRemainingCount(), uint64(limit)))+len(feed.Cursor.Positions)); !request.OmitVectors {
		limit, vectorSize = min(limit, maxChangeVectorBytes/(4*space.Dimension)), space.GetVectorSize()
	}
	reservation, err := fanout.ReserveRows(ctx, feed.Route, request, limit, vectorSize)
	if err == nil {
		err = reservation.DivideByKeys()
	}
	if err != nil {
		return nil, err
	}
	page, err := feed.ReadPage(ctx, reservation, request.OmitVectors)
	if err := confirmHistory(ctx, feed, err); err != nil {
		return nil, err
	}
	remainingCount := feed.GetRemainingCount()
	response := &veclogv1.ChangesResponse{NextCursor: feed.Cursor.Encode(), Position: page.Position.Encode(), IsCaughtUp: remainingCount == 0, RemainingCount: remainingCount}
	if response.IsCaughtUp && r.Collections.IsSuperseded(feed.Route.Collection) {
		// The feed of a retired collection delivers its last changes and then fails, because the later ones are in its successor.
		if response.IsCaughtUp = false; len(page.Changes) == 0 {
			return nil, cmp.Or(r.Collections.CheckNotRetired(request.Collection, feed.Route.Collection, request.ExpectedId != ""),
				backend.NewRetiredError(feed.Route.Collection))
		}
	}
	if request.UseStoredVectors {
		response.StoredVectorType = space.Type.String()
	}
	if request.UseAttributesJson {
		if response.AttributesJson, err = encode.ExtractChangedAttributesJSON(page.Changes); err != nil {
			return nil, err
		}
	}
	return reservation.HoldRows(encode.NewRows(response, "changes", encode.ConvertChanges(page.Shards, page.Changes, space.Type, request.UseStoredVectors)))
}
