package querynode

import (
	"context"
	"unsafe"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// newResponseWithoutLists returns the answer to a selection with requires_lists.
func newResponseWithoutLists() *querypb.SearchResponse {
	return &querypb.SearchResponse{Coverage: &querypb.Coverage{LacksLists: true}}
}

// outputOptions selects the content of the hits of a response.
type outputOptions struct {
	// attributeNames ascend. None selects all attributes.
	attributeNames                  []string
	omitsAttributes, includesVector bool
	responseLimit                   int
	// deferred may be nil.
	deferred *deferredRows
}

func parseOutputOptions(ctx context.Context, request *querypb.SearchRequest) outputOptions {
	return outputOptions{request.OutputAttributes, request.OmitAttributes, request.IncludeVector, getResponseLimit(request.Selection), getDeferredRows(ctx)}
}

// fillHit makes message alias hit or *scratch, and returns the size of its variable fields.
func (q *searchQuery) fillHit(message *querypb.Hit, hit replica.Hit, scratch *[]byte) (size int) {
	message.Distance = hit.Distance
	if len(q.output.attributeNames) > 0 {
		*scratch = attributes.AppendSelected((*scratch)[len(*scratch):], hit.GetAttributes(), q.output.attributeNames)
		message.Attributes = *scratch
	} else if !q.output.omitsAttributes {
		message.Attributes = hit.GetAttributes()
	}
	if q.grouping != nil {
		*scratch = q.grouping.appendGroup((*scratch)[len(*scratch):], hit.GetAttributes())
		message.Group = *scratch
	}
	if q.isBackground {
		message.Position = hit.GetPosition()
	}
	if q.output.includesVector {
		message.Vector = hit.GetStoredVector()
	}
	return len(hit.GetKey()) + len(message.Attributes) + len(message.Group) + len(message.Vector)
}

// buildResponse copies or defers the content of the final hits, because the response outlives the views.
func buildResponse(coverage *querypb.Coverage, hits []replica.Hit, query *searchQuery) (*querypb.SearchResponse, error) {
	var verifier replica.RowVerifier
	verifyHits := verifier.VerifyHits
	if query.output.omitsAttributes && len(query.output.attributeNames) == 0 && query.grouping == nil {
		verifyHits = verifier.VerifyKeys
	}
	err := verifyHits(hits)
	// The pages of a vector may have been evicted since its distance was computed.
	for index := 0; query.output.includesVector && err == nil && index < len(hits); index++ {
		err = verifier.VerifyVector(hits[index].StoredRow)
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	messages, size := make([]querypb.Hit, len(hits)), 0
	var scratch []byte
	for index, hit := range hits {
		size += query.fillHit(&messages[index], hit, &scratch)
		if err := checkResponseSize(size, query.output.responseLimit); err != nil {
			return nil, err
		}
		if query.output.deferred.shouldDefer(size) {
			messages[index], scratch = querypb.Hit{Distance: hit.Distance}, nil
		}
	}
	if query.output.deferred.shouldDefer(size) {
		return deferHits(coverage, hits, messages, query), nil
	}
	fields := make([]byte, 0, size)
	copyField := func(field []byte) []byte {
		fields = append(fields[len(fields):], field...)
		return fields
	}
	response := &querypb.SearchResponse{Coverage: coverage, Hits: make([]*querypb.Hit, len(hits))}
	for index, hit := range hits {
		message, key := &messages[index], copyField(hit.GetKey())
		message.Key = unsafe.String(unsafe.SliceData(key), len(key))
		message.Attributes, message.Group, message.Vector = copyField(message.Attributes), copyField(message.Group), copyField(message.Vector)
		response.Hits[index] = message
	}
	return response, nil
}

// deferHits returns a response whose hits are deferred rows. It takes their distances from messages.
func deferHits(coverage *querypb.Coverage, hits []replica.Hit, messages []querypb.Hit, query *searchQuery) *querypb.SearchResponse {
	response, rows := &querypb.SearchResponse{Coverage: coverage}, make([]replica.StoredRow, len(hits))
	for index, hit := range hits {
		rows[index] = hit.StoredRow
	}
	query.output.deferred.addRows(response, rows, query.output.includesVector, func(index int, row replica.StoredRow) responsePart {
		message := &querypb.Hit{Key: string(row.GetKey())}
		query.fillHit(message, replica.Hit{StoredRow: row, Distance: messages[index].Distance}, new([]byte))
		return &querypb.SearchResponse{Hits: []*querypb.Hit{message}}
	})
	return response
}
