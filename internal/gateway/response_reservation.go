package gateway

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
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

var errReservationTooSmall = errors.New("the response exceeds its reservation")

// responseReservation holds memory for the rows of one read. Their size is unknown in advance, so a query
// node refuses to build a response that exceeds the reservation, and the read repeats with a larger one.
type responseReservation struct {
	memory                              *reservation
	requestBytes, rowCount, vectorBytes int
	// sharedRowEstimate starts the collection's next reads at the estimate that this one needed.
	sharedRowEstimate          *atomic.Int64
	rowEstimate, reservedBytes int
}

// reserveResponse grows the reservation of the call of ctx by the estimated size of rowCount rows.
func reserveResponse(ctx context.Context, plan *readPlan, request sizedMessage, rowCount, vectorBytes int) (*responseReservation, error) {
	reservation := &responseReservation{
		memory: getReservation(ctx), requestBytes: getRequestBytes(request), rowCount: rowCount, vectorBytes: vectorBytes,
		sharedRowEstimate: &plan.rowEstimate,
	}
	estimate := plan.rowEstimate.Load()
	if estimate >= rowEstimateDecayDivisor {
		plan.rowEstimate.CompareAndSwap(estimate, estimate-estimate/rowEstimateDecayDivisor)
	}
	return reservation, reservation.resize(max(int(estimate), minRowEstimate))
}

func (r *responseReservation) resize(rowEstimate int) error {
	r.rowEstimate, r.reservedBytes = rowEstimate, min(r.rowCount*(rowEstimate+r.vectorBytes), limits.MaxMessageSize)
	return r.memory.growTo(r.requestBytes + r.reservedBytes)
}

// holdRows takes the results of newRowResponse. Query nodes tolerate rows above the estimate, which may not fit. The
// read is then refused after all, and the next ones before they run.
func (r *responseReservation) holdRows(response *rowResponse, err error) (*rowResponse, error) {
	if err != nil {
		return nil, err
	}
	if err := r.memory.growTo(requestOverheadBytes + response.memorySize); err != nil {
		r.sharedRowEstimate.Store(int64(response.memorySize/r.rowCount - r.vectorBytes))
		return nil, err
	}
	return response, nil
}

// readReservedShards is readShards for a read that returns rows.
func readReservedShards[Response queryResponse](
	ctx context.Context, s *service, plan *readPlan, shards []uint32, reservation *responseReservation, query queryFunc[Response],
) (responses []Response, position string, err error) {
	for err == nil {
		allowedSize := uint32(max(responseSizeTolerance*reservation.reservedBytes, minAllowedResponseSize))
		responses, position, err = readShards(ctx, s, plan, shards,
			func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (Response, error) {
				selection.ReservedResponseSize = allowedSize
				return query(ctx, client, selection)
			})
		if !errors.Is(err, errReservationTooSmall) {
			break
		}
		reservation.sharedRowEstimate.Store(2 * int64(reservation.rowEstimate))
		err = reservation.resize(2 * reservation.rowEstimate)
	}
	return responses, position, err
}
