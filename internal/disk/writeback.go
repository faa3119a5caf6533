package disk

import "os"

// A process has at most writebackDepth requests of WritebackStepSize bytes in the device's queue. A WAL sync
// on the same device then waits for those bytes, and not for whole files. See journal/disk-writeback.md.
const (
	WritebackStepSize = 512 << 10
	writebackDepth    = 2
)

var writebackSlots = make(chan struct{}, writebackDepth)

// WriteBackRange writes the dirty pages in [start, end) of file to the device, and waits for them. Durability
// still requires a sync, which does not repeat an error that WriteBackRange has returned.
func WriteBackRange(file *os.File, start, end int64) error {
	for ; start < end; start += WritebackStepSize {
		writebackSlots <- struct{}{}
		err := syncFileRange(file, start, min(end-start, WritebackStepSize))
		<-writebackSlots
		if err != nil {
			return err
		}
	}
	return nil
}
