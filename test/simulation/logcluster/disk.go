package logcluster

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// volume is the durable content of a WAL.
type volume struct {
	storeID   uint64
	clusterID string
	data      []byte
	// frameEnds[i] is the end in data of the frame with sync counter i+1.
	frameEnds []int
	// announcedCounter is the highest sync counter that has accompanied a message.
	announcedCounter uint64
	// hasLed is set once a replica on the volume has sent entries.
	hasLed bool
}

func (c *cluster) createVolume() *volume {
	c.lastStoreID++
	return &volume{storeID: c.lastStoreID}
}

func (v *volume) addFrame(payload []byte) wal.Location {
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
	v.data, v.frameEnds = v.data[:size:size], v.frameEnds[:frameCount]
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
	w.next.payload = append(w.next.payload, encode(nil)...)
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
	w.syncing, w.syncStart, w.next = new(w.next), p.Now, batch{}
	if len(w.syncing.payload) > 0 {
		if duration = p.DrawDuration(p.parameters.maxSyncDuration); p.DrawFault(p.parameters.slowSyncRate) {
			duration = p.DrawDuration(maxFaultDuration)
		}
	}
	p.scheduleHandler(duration, w.finishSync)
}

func (w *simulatedWAL) finishSync() {
	if payload := w.syncing.payload; len(payload) > 0 {
		harness.CheckNoError(w.apply(payload, w.volume.addFrame(payload)))
	}
	for _, done := range w.syncing.callbacks {
		done(nil)
	}
	w.syncing = nil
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
	end := span.Offset + span.Size
	return w.volume.data[span.Offset:end:end], nil
}

func (w *simulatedWAL) GetIdentity() logstore.Identity {
	return logstore.Identity{ClusterID: w.volume.clusterID, StoreID: w.volume.storeID, SyncCounter: uint64(len(w.volume.frameEnds))}
}

func (w *simulatedWAL) GetUsage() (usage wal.Usage) {
	if usage.FreeBytes = 1 << 40; w.syncing != nil {
		usage.WriteDuration = w.process.Now - w.syncStart
	}
	return usage
}

func (*simulatedWAL) Prefetch(int, func(int) wal.Span) {}
func (*simulatedWAL) Err() error                       { return nil }
func (*simulatedWAL) Close() error                     { return nil }
