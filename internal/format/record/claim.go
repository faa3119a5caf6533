package record

import "math"

// A claim has sequence 0, which leaves its LowestPendingSequence field free to hold its kind.
const (
	deleteClaimKind   = 0
	insertClaimKind   = 1
	producerCloseKind = math.MaxUint64
	// The kind of a renewal is renewalKind plus a position, which is less than renewalKind.
	renewalKind = 1 << 62
)

// NewClaim returns the header of a write without rows that binds id to the payload hash of an insert or a delete.
func NewClaim(id ProducerID, payloadHash uint64, isInsert bool) WriteHeader {
	header := WriteHeader{Producer: id, PayloadHash: payloadHash, LowestPendingSequence: deleteClaimKind}
	if isInsert {
		header.LowestPendingSequence = insertClaimKind
	}
	return header
}

// NewProducerClose returns the header of a claim that ends a producer in one log group. It belongs in the
// group's first shard, and needs feature version 2.
func NewProducerClose(id ProducerID) WriteHeader {
	return WriteHeader{Producer: id, LowestPendingSequence: producerCloseKind}
}

// optionalCloseHash is the PayloadHash of an optional close.
const optionalCloseHash = 1

// NewOptionalProducerClose is NewProducerClose for a producer without abandoned writes. A log group that holds none of
// its entries does not record it, because no attempt of that producer can still commit there.
func NewOptionalProducerClose(id ProducerID) WriteHeader {
	header := NewProducerClose(id)
	header.PayloadHash = optionalCloseHash
	return header
}

// IsOptionalProducerClose reports whether h is a result of NewOptionalProducerClose.
func (h *WriteHeader) IsOptionalProducerClose() bool {
	return h.IsProducerClose() && h.PayloadHash == optionalCloseHash
}

// NewSequenceFence returns the header of a claim that makes all shards of one log group reject a producer's sequences
// below lowestPending, which must be at least 2. It belongs in the group's first shard. Its payload hash differs
// from that of every close, so the log answers with a mismatch if the producer is closed.
func NewSequenceFence(id ProducerID, lowestPending uint64) WriteHeader {
	return WriteHeader{Producer: id, Sequence: lowestPending - 1, LowestPendingSequence: lowestPending, PayloadHash: math.MaxUint64}
}

// IsSequenceFence reports whether h is a result of NewSequenceFence.
func (h *WriteHeader) IsSequenceFence() bool {
	return h.Sequence != 0 && h.Sequence < h.LowestPendingSequence
}

// NewRenewal returns a claim that restarts the retry window of original, a write without a sequence that has position and
// skippedRows in the retry table. It needs feature version 4.
func NewRenewal(original *WriteHeader, position uint64, skippedRows RowSet) Write {
	renewal := Write{WriteHeader: WriteHeader{Producer: original.Producer, PayloadHash: original.PayloadHash, LowestPendingSequence: renewalKind + position}}
	if len(skippedRows) > 0 {
		renewal.Condition = &Condition{SkippedRows: skippedRows}
	}
	return renewal
}

// GetRenewedPosition returns the position that was passed to NewRenewal, if h is the header of its result.
func (h *WriteHeader) GetRenewedPosition() (position uint64, isRenewal bool) {
	return h.LowestPendingSequence % renewalKind, h.Sequence == 0 && h.LowestPendingSequence/renewalKind == 1
}

// AllProducers is a reserved ID. After its close, which needs feature version 3, a log group refuses every new write.
var AllProducers = ProducerID([]byte("\xffall producers\xff\xff"))

// IsInsertClaim reports whether h is the claim of an insert.
func (h *WriteHeader) IsInsertClaim() bool {
	return h.Sequence == 0 && h.LowestPendingSequence == insertClaimKind
}

// IsProducerClose reports whether h is a result of NewProducerClose.
func (h *WriteHeader) IsProducerClose() bool {
	return h.Sequence == 0 && h.LowestPendingSequence == producerCloseKind
}

// IsLogClose reports whether h is the close of AllProducers.
func (h *WriteHeader) IsLogClose() bool { return h.IsProducerClose() && h.Producer == AllProducers }
