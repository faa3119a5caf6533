package record

import "math"

// A claim has sequence 0, which leaves its LowestPendingSequence field free to hold its kind.
const (
	deleteClaimKind   = 0
	insertClaimKind   = 1
	producerCloseKind = math.MaxUint64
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
