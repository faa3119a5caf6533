package fanout

import (
	"context"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
)

const (
	// minRowEstimate is the least that is reserved for the key and attributes of each row that a read may return.
	minRowEstimate = 512
	// rowEstimateDecayDivisor makes about one read in 700 repeat while the rows stay large.
	rowEstimateDecayDivisor = 1024
	// responseSizeTolerance is the factor by which a query node's response may exceed the reservation.
	responseSizeTolerance = 2
	// minAllowedResponseSize holds the largest response of a search with the default top_k.
	minAllowedResponseSize = 192 << 10
)

// RowReservation holds memory for the rows of one read. Their size is unknown in advance, so a query
// node refuses to build a response that exceeds the reservation, and the read repeats with a larger one.
type RowReservation struct {
	memory                              *admission.Reservation
	requestBytes, rowCount, vectorBytes int
	// sharedRowEstimate starts the collection's next reads at the estimate that this one needed.
	sharedRowEstimate          *atomic.Int64
	rowEstimate, reservedBytes int
	// isDivided is set by DivideByKeys.
	isDivided bool
}

// ReserveRows grows the reservation of the call of ctx by the estimated size of rowCount rows.
func ReserveRows(ctx context.Context, route *ReadRoute, request interface{ SizeVT() int }, rowCount, vectorBytes int) (*RowReservation, error) {
	reservation := &RowReservation{
		memory: admission.GetReservation(ctx), requestBytes: admission.RequestOverheadBytes + request.SizeVT(), rowCount: rowCount, vectorBytes: vectorBytes,
		sharedRowEstimate: &route.RowEstimate,
	}
	estimate := route.RowEstimate.Load()
	if estimate >= rowEstimateDecayDivisor {
		route.RowEstimate.CompareAndSwap(estimate, estimate-estimate/rowEstimateDecayDivisor)
	}
	return reservation, reservation.resize(max(int(estimate), minRowEstimate))
}

// DivideByKeys makes GetRows allow each query node only the share of its keys. The reservation then covers the responses
// of all nodes, whose sum can exceed the limit of one response.
func (r *RowReservation) DivideByKeys() error {
	r.isDivided = true
	return r.resize(r.rowEstimate)
}

func (r *RowReservation) resize(rowEstimate int) error {
	r.rowEstimate, r.reservedBytes = rowEstimate, r.rowCount*(rowEstimate+r.vectorBytes)
	if !r.isDivided {
		r.reservedBytes = min(r.reservedBytes, limits.MaxMessageSize)
	}
	return r.memory.GrowTo(r.requestBytes + r.reservedBytes)
}

// growEstimate doubles the reservation after a query node has found it too small.
func (r *RowReservation) growEstimate() error {
	r.sharedRowEstimate.Store(2 * int64(r.rowEstimate))
	return r.resize(2 * r.rowEstimate)
}

// getAllowedSize returns the largest response that a query node may build, or 0 for no limit if r is nil.
func (r *RowReservation) getAllowedSize() uint32 {
	if r == nil {
		return 0
	}
	return uint32(max(responseSizeTolerance*r.reservedBytes, minAllowedResponseSize))
}

// getAllowedShare is getAllowedSize for a query node that reads keyCount of the rows.
func (r *RowReservation) getAllowedShare(keyCount int) uint32 {
	if r == nil || !r.isDivided {
		return r.getAllowedSize()
	}
	return uint32(max(responseSizeTolerance*keyCount*(r.rowEstimate+r.vectorBytes), minAllowedResponseSize))
}

// HoldRows takes the results of encode.NewRows. Query nodes tolerate rows above the estimate, which may not fit. The
// read is then refused after all, and the next ones before they run.
func (r *RowReservation) HoldRows(response *encode.Rows, err error) (*encode.Rows, error) {
	if err != nil {
		return nil, err
	}
	if err := r.memory.GrowTo(admission.RequestOverheadBytes + response.GetMemorySize()); err != nil {
		r.sharedRowEstimate.Store(int64(response.GetMemorySize()/r.rowCount - r.vectorBytes))
		return nil, err
	}
	return response, nil
}
