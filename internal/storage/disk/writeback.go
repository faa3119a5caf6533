package disk

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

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

// WritebackState describes the machine's dirty pages. The kernel writes them once either maximum is exceeded.
type WritebackState struct {
	DirtyPageCount, MaxDirtyPageCount int64
	MaxDirtyAge                       time.Duration
	// WrittenPageCount counts the pages written back since boot.
	WrittenPageCount int64
}

// ReadWritebackState fails on systems other than Linux.
func ReadWritebackState() (state WritebackState, err error) {
	statistics, statisticsErr := os.ReadFile("/proc/vmstat")
	expiry, expiryErr := os.ReadFile("/proc/sys/vm/dirty_expire_centisecs")
	if err := cmp.Or(statisticsErr, expiryErr); err != nil {
		return state, err
	}
	centiseconds, err := strconv.Atoi(strings.TrimSpace(string(expiry)))
	state.MaxDirtyAge = time.Duration(centiseconds) * 10 * time.Millisecond
	err = cmp.Or(err,
		parseStatistic(statistics, "nr_written", &state.WrittenPageCount),
		parseStatistic(statistics, "nr_dirty", &state.DirtyPageCount),
		parseStatistic(statistics, "nr_dirty_background_threshold", &state.MaxDirtyPageCount))
	return state, err
}

func parseStatistic(statistics []byte, name string, value *int64) error {
	_, rest, _ := bytes.Cut(statistics, []byte("\n"+name+" "))
	if _, err := fmt.Fscan(bytes.NewReader(rest), value); err != nil {
		return fmt.Errorf("parse %s in /proc/vmstat: %w", name, err)
	}
	return nil
}
