package record

import "math"

// Kind tells a write of rows from the control writes. A control write has no rows and takes no position. It changes only the
// log's retry tables or its Fence, and so decides which later attempts the log accepts. Package gateway/identity explains the protocol.
type Kind uint8

const (
	// RowWrite is the part of an insert, update or delete that belongs to one shard. With a Condition, it may have skipped every row.
	RowWrite Kind = iota
	// InsertBinding binds a request ID to the payload hash of an insert or update.
	InsertBinding
	// DeleteBinding is the InsertBinding of a delete. It may use the retry table entries that are reserved for deletes.
	DeleteBinding
	// Renewal restarts the retry window of a write without a sequence.
	Renewal
	// SequenceFence makes a log group reject a producer's sequences below LowestPendingSequence.
	SequenceFence
	// ProducerClose makes a log group free a producer's entries and reject all of its sequences.
	ProducerClose
	// OptionalProducerClose is the ProducerClose of a producer without abandoned writes. A log group that holds
	// no entry of the producer does not record it, because no attempt of the producer can still commit there.
	OptionalProducerClose
	// LogClose makes a log group refuse every new write, permanently.
	LogClose
	// WriteFence replaces the Fence of a log group, unless that has a higher epoch. It needs feature version 5.
	WriteFence
)

// IsClose reports whether k closes one producer or all of them.
func (k Kind) IsClose() bool {
	return k == ProducerClose || k == OptionalProducerClose || k == LogClose
}

// AllProducers is the reserved producer ID of a LogClose.
var AllProducers = ProducerID([]byte("\xffall producers\xff\xff"))

// NewBinding returns the header that binds id to payloadHash.
func NewBinding(id ProducerID, payloadHash uint64, isInsert bool) WriteHeader {
	if isInsert {
		return WriteHeader{Kind: InsertBinding, Producer: id, PayloadHash: payloadHash}
	}
	return WriteHeader{Kind: DeleteBinding, Producer: id, PayloadHash: payloadHash}
}

// NewRenewal returns the Renewal of original, which has position and skippedRows in the retry table.
func NewRenewal(original *WriteHeader, position uint64, skippedRows RowSet) Write {
	renewal := Write{WriteHeader: WriteHeader{Kind: Renewal, Producer: original.Producer, PayloadHash: original.PayloadHash, RenewedPosition: position}}
	if len(skippedRows) > 0 {
		renewal.Condition = &Condition{SkippedRows: skippedRows}
	}
	return renewal
}

// NewSequenceFence returns a header for the first shard of a log group. lowestPending must be at least 2. The payload hash
// differs from that of every close, so the log answers with a mismatch if the producer is closed.
func NewSequenceFence(id ProducerID, lowestPending uint64) WriteHeader {
	return WriteHeader{Kind: SequenceFence, Producer: id, Sequence: lowestPending - 1, LowestPendingSequence: lowestPending, PayloadHash: math.MaxUint64}
}

// NewProducerClose returns a header for the first shard of a log group. For AllProducers, it is a LogClose.
func NewProducerClose(id ProducerID) WriteHeader {
	if id == AllProducers {
		return WriteHeader{Kind: LogClose, Producer: id}
	}
	return WriteHeader{Kind: ProducerClose, Producer: id}
}

// NewOptionalProducerClose returns a header for the first shard of a log group.
func NewOptionalProducerClose(id ProducerID) WriteHeader {
	return WriteHeader{Kind: OptionalProducerClose, Producer: id, PayloadHash: optionalCloseHash}
}

// The format has no field for the kind. A write without a sequence has no lowest pending sequence either,
// so a control write stores one of these tags in that field. A DeleteBinding stores 0.
const (
	insertBindingTag = 1
	writeFenceTag    = 2
	// A Renewal stores renewalTag plus its position, which is less than renewalTag.
	renewalTag = 1 << 62
	closeTag   = math.MaxUint64
	// optionalCloseHash is the payload hash that marks an OptionalProducerClose.
	optionalCloseHash = 1
)

// encodeTag returns the stored value of the field for the lowest pending sequence.
func (h *WriteHeader) encodeTag() uint64 {
	switch {
	case h.Kind == InsertBinding:
		return insertBindingTag
	case h.Kind == WriteFence:
		return writeFenceTag
	case h.Kind == Renewal:
		return renewalTag + h.RenewedPosition
	case h.Kind.IsClose():
		return closeTag
	default:
		return h.LowestPendingSequence
	}
}

// decodeKind inverts encodeTag for a write without rows, whose LowestPendingSequence holds the stored value.
func (h *WriteHeader) decodeKind(hasCondition bool) {
	tag := h.LowestPendingSequence
	if h.Sequence != 0 {
		if h.Sequence < tag {
			h.Kind = SequenceFence
		}
		return
	}
	switch h.LowestPendingSequence = 0; {
	case tag == closeTag && h.Producer == AllProducers:
		h.Kind = LogClose
	case tag == closeTag && h.PayloadHash == optionalCloseHash:
		h.Kind = OptionalProducerClose
	case tag == closeTag:
		h.Kind = ProducerClose
	case tag/renewalTag == 1:
		h.Kind, h.RenewedPosition = Renewal, tag-renewalTag
	case hasCondition:
		h.Kind = RowWrite
	case tag == writeFenceTag:
		h.Kind = WriteFence
	case tag == insertBindingTag:
		h.Kind = InsertBinding
	default:
		h.Kind = DeleteBinding
	}
}
