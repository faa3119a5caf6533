package record

import "crypto/rand"

// mirrorPrefix begins the producer ID of every mirror. A random ID has it with a probability of 2^-64.
const mirrorPrefix = "\xffmirror\xff"

// NewMirrorProducerID returns a random ID for which IsMirror is true.
func NewMirrorProducerID() (id ProducerID) {
	_, _ = rand.Read(id[copy(id[:], mirrorPrefix):]) // Never fails.
	return id
}

// IsMirror reports whether id belongs to a `veclog mirror` process.
func (id ProducerID) IsMirror() bool { return string(id[:len(mirrorPrefix)]) == mirrorPrefix }

// Fence selects the producers whose rows a log group accepts. The zero value is the state of a new log, which equals AllProducers.
type Fence struct {
	// Epoch orders the fences of a collection.
	Epoch uint64
	// Writer is AllProducers for every producer except mirrors, or the ID of one mirror. Any other value admits no producer.
	Writer ProducerID
}

// AdmitsProducer reports whether the producer with id may write rows.
func (f Fence) AdmitsProducer(id ProducerID) bool {
	if id.IsMirror() {
		return id == f.Writer
	}
	return f.Epoch == 0 || f.Writer == AllProducers
}

// NewWriteFence returns a header for the first shard of a log group.
func NewWriteFence(fence Fence) WriteHeader {
	return WriteHeader{Kind: WriteFence, Producer: fence.Writer, PayloadHash: fence.Epoch}
}

// GetFence inverts NewWriteFence.
func (h *WriteHeader) GetFence() Fence { return Fence{Epoch: h.PayloadHash, Writer: h.Producer} }
