package shardowner

import (
	"fmt"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// sealingState tracks the rows past the checkpoint. They move from buffer to an upload, then to
// uncommitted, then into the manifest. At most one seal is between the buffer and the manifest, so
// every seal in the bucket starts at a past or present checkpoint.
type sealingState struct {
	// reading is set once adoption has determined where buffer starts.
	reading       bool
	buffer        writeBuffer
	uploadingSize int64
	uncommitted   *manifest.Segment
	// uncommittedEntry is the Raft entry that holds the last position of uncommitted.
	uncommittedEntry shard.EntryID
	// adopted is a seal of an earlier owner. It becomes uncommitted only once Append has received the same rows. skippedPosition
	// is the last position that Append has discarded meanwhile, and unmatchedHashSum is the seal's sum of row hashes minus theirs.
	adopted                           *manifest.Segment
	skippedPosition, unmatchedHashSum uint64
	// pendingSequence is nonzero while the rows go, or have gone uncommitted, to a name with the epoch.
	pendingSequence uint64

	// sealTime is when a nonempty buffer seals on age. It moves in steps of the seal interval.
	sealTime time.Time
	// nextRequest is the requested position that triggers the next seal, if it is past buffer.start.
	// It lags highestRequest so that a series of rising requests cannot postpone the first.
	nextRequest, highestRequest uint64
}

// newSealingState spreads the seals of a collection's shards evenly over the interval.
func newSealingState(config Config, now time.Time) sealingState {
	offset := config.SealInterval / time.Duration(config.ShardCount) * time.Duration(config.Shard.Index+1)
	return sealingState{sealTime: now.Add(offset)}
}

// GetReadPosition returns the position after which Append expects the next record. It is not ready
// until adoption has finished.
func (m *Machine) GetReadPosition() (position uint64, ready bool) {
	if m.sealing.adopted != nil {
		return m.sealing.skippedPosition, true
	}
	return m.sealing.buffer.end, m.sealing.reading
}

// GetFlushedPosition returns the position through which a flush call may report success.
func (m *Machine) GetFlushedPosition() uint64 { return m.manifest.Checkpoint }

// GetMemoryUsage returns the bytes of all buffered records, and of those that no upload has taken yet.
func (m *Machine) GetMemoryUsage() (total, unsealed int64) {
	return m.sealing.buffer.size + m.sealing.uploadingSize, m.sealing.buffer.size
}

// IsFull reports whether the driver must withhold records until Poll has started the next upload.
func (m *Machine) IsFull() bool { return m.sealing.buffer.getSealSize() >= m.config.SealSize }

// Append copies the next record of the log, which the Raft entry entry holds, and reports whether Poll needs to be called.
// It panics unless the record follows GetReadPosition.
func (m *Machine) Append(now time.Time, firstPosition uint64, entry shard.EntryID, r record.Record) (needsPoll bool) {
	s := &m.sealing
	if position, ready := m.GetReadPosition(); !ready || firstPosition != position+1 {
		panic(fmt.Sprintf("shard %s: record starts at position %d, expected %d (reading: %t)", m.config.Shard, firstPosition, position+1, ready))
	}
	if s.adopted != nil {
		return m.skipAdoptedRecord(entry, r)
	}
	wasEmpty := s.buffer.isEmpty()
	if wasEmpty && !now.Before(s.sealTime) {
		s.sealTime = now.Add(m.config.SealInterval - now.Sub(s.sealTime)%m.config.SealInterval)
	}
	s.buffer.appendRecord(r, m.config.GetFeatureVersion())
	s.buffer.lastEntry = entry
	return m.canSeal() && (wasEmpty || m.IsFull() || s.isRequestBuffered())
}

// RequestSeal makes the machine seal as soon as it has received position.
func (m *Machine) RequestSeal(position uint64) {
	s := &m.sealing
	s.highestRequest = max(s.highestRequest, position)
	if position > s.buffer.start && (s.nextRequest <= s.buffer.start || position < s.nextRequest) {
		s.nextRequest = position
	}
}

// SealBuffer makes the machine seal the records that it has received.
func (m *Machine) SealBuffer() { m.RequestSeal(m.sealing.buffer.end) }

func (s *sealingState) isRequestBuffered() bool {
	return s.buffer.start < s.nextRequest && s.nextRequest <= s.buffer.end
}

func (s *sealingState) startBuffer(position uint64) {
	s.reading, s.buffer = true, writeBuffer{start: position, end: position}
	if s.nextRequest <= position {
		s.nextRequest = s.highestRequest
	}
}

func (m *Machine) canSeal() bool {
	return m.slots[sealSlot] == nil && m.sealing.uncommitted == nil && !m.sealing.buffer.isEmpty()
}

func (m *Machine) planSeal(now time.Time) {
	s := &m.sealing
	if m.canSeal() && (m.IsFull() || s.isRequestBuffered() || m.isDue(now, s.sealTime)) {
		action := m.startAction(Upload, &upload{id: manifest.SegmentID{Start: s.buffer.start, End: s.buffer.end}, buffer: s.buffer, keys: m.keys})
		action.Size, s.uploadingSize = s.buffer.getSealSize(), s.buffer.size
		s.startBuffer(s.buffer.end)
	}
}
