package logclient

import (
	"cmp"
	"slices"
)

// inFlightTable holds the sent and unanswered writes of one stream. The writes of a frame have consecutive IDs,
// so a lookup is an index operation. The zero value is empty.
type inFlightTable struct {
	// frames ascends by firstWriteID. Between calls, every frame has a positive remainingCount.
	frames      []sentFrame
	nextWriteID uint64
}

type sentFrame struct {
	firstWriteID uint64
	// writes has remainingCount elements that are not nil.
	writes         []*pendingWrite
	remainingCount int
}

func (t *inFlightTable) isEmpty() bool { return len(t.frames) == 0 }

// addFrame assigns consecutive IDs to writes, of which there is at least one.
func (t *inFlightTable) addFrame(writes []*pendingWrite) (firstWriteID uint64) {
	firstWriteID = t.nextWriteID
	t.frames = append(t.frames, sentFrame{firstWriteID, slices.Clone(writes), len(writes)})
	t.nextWriteID += uint64(len(writes))
	return firstWriteID
}

// takeWrites removes the write of each ID and appends it to writes, or nil if the table does not hold it.
func (t *inFlightTable) takeWrites(writes []*pendingWrite, writeIDs []uint64) []*pendingWrite {
	var frame *sentFrame
	for _, writeID := range writeIDs {
		if frame == nil || !frame.containsID(writeID) {
			frame = t.findFrame(writeID)
		}
		var write *pendingWrite
		if frame != nil {
			write = frame.takeWrite(int(writeID - frame.firstWriteID))
		}
		writes = append(writes, write)
	}
	t.removeEmptyFrames()
	return writes
}

// removeWrites removes the writes for which shouldRemove returns true.
func (t *inFlightTable) removeWrites(shouldRemove func(*pendingWrite) bool) {
	for frameIndex := range t.frames {
		frame := &t.frames[frameIndex]
		for index, write := range frame.writes {
			if write != nil && shouldRemove(write) {
				frame.takeWrite(index)
			}
		}
	}
	t.removeEmptyFrames()
}

// findFrame returns nil if no frame contains writeID.
func (t *inFlightTable) findFrame(writeID uint64) *sentFrame {
	index, found := slices.BinarySearchFunc(t.frames, writeID, func(frame sentFrame, writeID uint64) int {
		if frame.containsID(writeID) {
			return 0
		}
		return cmp.Compare(frame.firstWriteID, writeID)
	})
	if !found {
		return nil
	}
	return &t.frames[index]
}

func (t *inFlightTable) removeEmptyFrames() {
	t.frames = slices.DeleteFunc(t.frames, func(frame sentFrame) bool { return frame.remainingCount == 0 })
}

func (f *sentFrame) containsID(writeID uint64) bool {
	return writeID-f.firstWriteID < uint64(len(f.writes))
}

func (f *sentFrame) takeWrite(index int) *pendingWrite {
	write := f.writes[index]
	if write != nil {
		f.writes[index] = nil
		f.remainingCount--
	}
	return write
}
