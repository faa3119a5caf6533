package logcluster

import (
	"bytes"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// volume is the durable content of a WAL.
type volume struct {
	storeID   uint64
	clusterID string
	freeBytes int64
	data      []byte
	// pageEnds is nil unless data omits the pages of zeros, so that the volume can hold gigabytes of zero vectors.
	// Its elements are the ends of the pages in data, or 0.
	pageEnds []int32
	// frameEnds[i] is the end in data of the frame with sync counter i+1.
	frameEnds []int
	// hasLostFrames is set by rollBack.
	hasLostFrames bool
}

func (c *cluster) createVolume() *volume {
	c.lastStoreID++
	return &volume{storeID: c.lastStoreID, freeBytes: 1 << 40}
}

const (
	pageBytes = 512
	// A sparse volume has a file for each sparseFileBytes, which a frame can overrun.
	sparseFileBytes = 1 << 30
)

func (v *volume) addSparseFrame(payload []byte) wal.Location {
	start := len(v.pageEnds) * pageBytes
	var zeros [pageBytes]byte
	for page := range slices.Chunk(payload, pageBytes) {
		if bytes.Equal(page, zeros[:len(page)]) {
			v.pageEnds = append(v.pageEnds, 0)
		} else {
			v.data = append(append(v.data, page...), zeros[len(page):]...)
			v.pageEnds = append(v.pageEnds, int32(len(v.data)))
		}
	}
	v.frameEnds = append(v.frameEnds, len(v.data))
	return wal.Location{File: uint32(1 + start/sparseFileBytes), Offset: uint32(start % sparseFileBytes)}
}

func (v *volume) readSparseSpan(span wal.Span) []byte {
	start := int(span.File-1)*sparseFileBytes + int(span.Offset)
	data := make([]byte, start%pageBytes+int(span.Size))
	for offset := 0; offset < len(data); offset += pageBytes {
		if end := v.pageEnds[(start+offset)/pageBytes]; end > 0 {
			copy(data[offset:], v.data[end-pageBytes:end])
		}
	}
	return data[start%pageBytes:]
}

func (v *volume) addFrame(payload []byte) wal.Location {
	if v.pageEnds != nil {
		return v.addSparseFrame(payload)
	}
	start := wal.Location{File: 1, Offset: uint32(len(v.data))}
	v.data = append(v.data, payload...)
	v.frameEnds = append(v.frameEnds, len(v.data))
	return start
}

// rollBack keeps only the first frameCount frames. Entries in transit still alias the others.
func (v *volume) rollBack(frameCount int) {
	size := 0
	if frameCount > 0 {
		size = v.frameEnds[frameCount-1]
	}
	v.data, v.frameEnds, v.hasLostFrames = v.data[:size:size], v.frameEnds[:frameCount], true
}

// batch is the appends of one group commit.
type batch struct {
	payload   []byte
	callbacks []func(error)
}

// simulatedWAL is a WAL with group commit on a volume. It implements the part of logstore.Log that the replicas use.
type simulatedWAL struct {
	logstore.Log
	process *process
	volume  *volume
	apply   wal.ApplyFunc
	// syncing is the batch whose write began at syncStart, or nil.
	syncing   *batch
	syncStart time.Duration
	next      batch
	// spareBuffer is the payload of the last completed batch.
	spareBuffer []byte
	// No write that begins before hangEndTime ends before it.
	hangEndTime     time.Duration
	minSyncDuration time.Duration
}

func (w *simulatedWAL) replay(apply wal.ApplyFunc) (logstore.Log, error) {
	w.apply = apply
	start := 0
	for _, end := range w.volume.frameEnds {
		if err := apply(w.volume.data[start:end], wal.Location{File: 1, Offset: uint32(start)}); err != nil {
			return nil, err
		}
		start = end
	}
	return w, nil
}

func (w *simulatedWAL) Append(_ int, encode func([]byte) []byte, done func(error)) {
	w.next.payload = encode(w.next.payload)
	if done != nil {
		w.next.callbacks = append(w.next.callbacks, done)
	}
	w.startSync()
}

func (w *simulatedWAL) startSync() {
	if w.syncing != nil || len(w.next.payload)+len(w.next.callbacks) == 0 {
		return
	}
	p, duration := w.process, time.Duration(0)
	w.syncing, w.syncStart, w.next = new(w.next), p.Now, batch{payload: w.spareBuffer}
	if len(w.syncing.payload) > 0 {
		if duration = p.DrawDuration(p.parameters.maxSyncDuration); p.DrawFault(p.parameters.slowSyncRate) {
			duration = p.DrawDuration(maxFaultDuration)
		}
		duration = max(duration, w.hangEndTime-p.Now, w.minSyncDuration)
	}
	started := w.syncing
	p.scheduleHandler(duration, func() {
		if w.syncing == started {
			w.finishSync()
		}
	})
}

// Sync takes no time, because its callers cannot wait.
func (w *simulatedWAL) Sync() error {
	for w.syncing != nil {
		w.finishSync()
	}
	return nil
}

func (w *simulatedWAL) finishSync() {
	if payload := w.syncing.payload; len(payload) > 0 {
		harness.CheckNoError(w.apply(payload, w.volume.addFrame(payload)))
	}
	for _, done := range w.syncing.callbacks {
		done(nil)
	}
	w.syncing, w.spareBuffer = nil, w.syncing.payload[:0]
	w.startSync()
}

// crash loses the queued appends. The frame that is being written may survive.
func (w *simulatedWAL) crash() {
	if w.syncing == nil || len(w.syncing.payload) == 0 {
		return
	}
	if w.process.Random.IntN(2) == 0 {
		w.volume.addFrame(w.syncing.payload)
	} else {
		w.process.RecordBranch(branchLostSync)
	}
}

func (w *simulatedWAL) Read(span wal.Span) ([]byte, error) {
	if w.volume.pageEnds != nil {
		return w.volume.readSparseSpan(span), nil
	}
	end := span.Offset + span.Size
	return w.volume.data[span.Offset:end:end], nil
}

func (w *simulatedWAL) GetIdentity() logstore.Identity {
	return logstore.Identity{ClusterID: w.volume.clusterID, StoreID: w.volume.storeID, SyncCounter: uint64(len(w.volume.frameEnds))}
}

func (w *simulatedWAL) GetUsage() (usage wal.Usage) {
	if usage.FreeBytes = w.volume.freeBytes; w.syncing != nil {
		usage.WriteDuration = w.process.Now - w.syncStart
	}
	return usage
}

func (w *simulatedWAL) SetClusterID(id string) error {
	w.volume.clusterID = id
	return nil
}

func (*simulatedWAL) Prefetch(int, func(int) wal.Span) {}
func (*simulatedWAL) Err() error                       { return nil }
func (*simulatedWAL) Close() error                     { return nil }
