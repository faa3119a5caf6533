package wal

import (
	"fmt"
	"time"
)

// confirmInterval is the idle time after which an empty frame confirms the last one.
const confirmInterval = 100 * time.Millisecond

// writer is the state of the goroutine that writes frames.
type writer struct {
	log *Log
	// end is the location after the last frame, in the active file.
	end       Location
	firstFile uint32
	// isUnconfirmed is true if the last frame has a payload and was written by this process.
	isUnconfirmed  bool
	lastWriteStart time.Time
}

func (w *writer) run() {
	l := w.log
	idleTimer := time.NewTimer(confirmInterval)
	defer idleTimer.Stop()
	for {
		select {
		case <-l.queued:
			time.Sleep(l.config.CommitInterval - time.Since(w.lastWriteStart))
			w.commitBatch()
		case task := <-l.tasks:
			task(w)
		case <-idleTimer.C:
			_ = l.failOnError(w.confirmLastFrame())
		case <-l.ctx.Done():
			l.queue.closeWithError(l.Err())
			return
		}
		if w.isUnconfirmed {
			idleTimer.Reset(confirmInterval)
		}
	}
}

// commitBatch makes the queued appends durable, applies them and runs their callbacks.
func (w *writer) commitBatch() {
	next := w.log.queue.takeBatch()
	err := w.log.Err()
	if len(next.frame) > 0 {
		err = w.log.failOnError(w.writeBatch(next))
	}
	for _, done := range next.callbacks {
		done(err)
	}
}

func (w *writer) writeBatch(next batch) error {
	start, err := w.writeFrame(next.frame)
	if err != nil {
		return err
	}
	w.log.cache.addFrame(start, next.frame[:alignToBlock(len(next.frame))], next.allocatedBytes)
	return w.log.apply(next.frame[frameHeaderSize:], start.Add(frameHeaderSize))
}

// confirmLastFrame gives the last payload a successor, so that recovery reports a change to it as
// corruption and does not discard it as a torn write.
func (w *writer) confirmLastFrame() error {
	if !w.isUnconfirmed {
		return nil
	}
	return w.writeEmptyFrame()
}

func (w *writer) writeEmptyFrame() error {
	_, err := w.writeFrame(allocateBlocks(frameHeaderSize)[:frameHeaderSize])
	return err
}

// writeFrame fills in the header of frame, pads it within its capacity and makes it durable.
func (w *writer) writeFrame(frame []byte) (start Location, err error) {
	l := w.log
	if err := l.Err(); err != nil {
		return Location{}, err
	}
	w.lastWriteStart = time.Now()
	l.writeStart.Store(new(w.lastWriteStart))
	defer l.writeStart.Store(nil)
	payload := frame[frameHeaderSize:]
	frame = frame[:alignToBlock(len(frame))]
	if w.end.Offset > 0 && int64(w.end.Offset)+int64(len(frame)) > l.config.FileSize {
		if err := w.rollFile(); err != nil {
			return Location{}, err
		}
	}
	frameHeader{
		syncCounter:     l.syncCounter.Load() + 1,
		file:            w.end.File,
		firstFile:       w.firstFile,
		payloadSize:     uint32(len(payload)),
		payloadChecksum: ComputeChecksum(payload),
	}.encode(frame, l.identity.Load().salt)
	start = w.end
	if err := l.writeDurably(frame, start); err != nil {
		return Location{}, err
	}
	w.end, w.isUnconfirmed = start.Add(len(frame)), len(payload) > 0
	l.activeOffset.Store(w.end.Offset)
	l.syncCounter.Add(1)
	return start, nil
}

func (w *writer) rollFile() error {
	if err := w.log.files.activateNextFile(w.log.ctx); err != nil {
		return err
	}
	w.end = Location{File: w.end.File + 1}
	return nil
}

// writeDurably writes to the active file and syncs it.
func (l *Log) writeDurably(blocks []byte, start Location) error {
	file, _ := l.files.getFile(start.File)
	write := file.WriteDirect
	if l.config.BufferedWrites {
		write = file.WriteAt
	}
	err := l.config.Faults.Inject(l.ctx, FaultPointWrite, l.config.Directory)
	if err == nil {
		_, err = write(blocks, int64(start.Offset))
	}
	if err != nil {
		return fmt.Errorf("write %d bytes at offset %d of WAL file %d: %w", len(blocks), start.Offset, start.File, err)
	}
	if size := int64(start.Offset) + int64(len(blocks)); size > file.size {
		l.files.recordGrowth(size)
	}
	if err = l.config.Faults.Inject(l.ctx, FaultPointSync, l.config.Directory); err == nil {
		err = file.Sync()
	}
	if err != nil {
		return fmt.Errorf("sync WAL file %d: %w", start.File, err)
	}
	return nil
}
