// Package group runs a log node's replicas of Raft groups. It starts no goroutine and reads no clock: time, scheduling
// and the network come from an Environment, storage from a logstore.Store, and randomness from Config.Seed.
//
// A Host holds what the replicas share. Its Workers partition the Groups, and Worker.RunRound is the step function:
// it runs queued tasks and leaves the effects in an Output. A Group connects Raft to four parts:
//
//   - stateMachine: the applied entries, as shard heads, retry tables, subscriptions and a sparse index
//   - leader: proposals, membership changes and transfers, for as long as the replica is a serving leader
//   - election: when to campaign
//   - messageRouter: what happens to a Raft message between the network and Raft
package group

import (
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/leadership"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// blockedWorkerTicks is the time without a round after which the node counts as failed. A blocked worker describes no replica, so
// a restarted peer would wait for this node unless it is excluded.
const blockedWorkerTicks = 100

// Environment is all that a Host knows of time, scheduling and the network. Its methods may be called concurrently.
type Environment interface {
	// Now returns a monotonic time.
	Now() time.Time
	// QueueTask passes task to a later Worker.RunRound, in call order. A call of StartRounds must follow.
	QueueTask(w *Worker, task func())
	// StartRounds makes the workers with queued tasks run.
	StartRounds()
	// AfterFunc calls f after delay.
	AfterFunc(delay time.Duration, f func())
	// Connect starts to probe p, and returns the link to it.
	Connect(p *Peer) Link
	// Abort stops the node.
	Abort(cause error)
}

// Config holds the settings of a Host. The flags of the log role describe the durations and sizes.
type Config struct {
	Name        string
	WorkerCount int
	// Seed determines all random choices. Each process needs a new one.
	Seed              uint64
	CommitNoticeDelay time.Duration
	RetentionBytes    int64
	RetentionTime     time.Duration
	Logger            *slog.Logger
}

// Host is the state that the replicas of one log node share. It is safe for concurrent use.
type Host struct {
	Workers        []*Worker
	Catalog        Catalog
	Peers          PeerSet
	Usage          NodeUsage
	ReplayPacer    admission.ReplayPacer
	LeaderWatchers leadership.Watchers
	// LedGroupCount is the number of groups whose serving leader is on the node.
	LedGroupCount atomic.Int64

	config      Config
	environment Environment
	startTime   time.Time
	slowness    leadership.SlownessDetector

	// Start sets the next four fields.
	store     *logstore.Store
	disk      *metapb.LogDisk
	metrics   *Metrics
	admission *admissionControl

	// unverifiedCollections is set by RequireVerification.
	unverifiedCollections map[uint64]bool

	isStopping       atomic.Bool
	hasBlockedWorker atomic.Bool
	// slowDiskUntil is the uptime until which the disk counts as slow.
	slowDiskUntil atomic.Int64
	// syncLatency is the time.Duration that the last append took to become durable.
	syncLatency atomic.Int64
	// allGroupsActiveUntil is the uptime until which no group counts as idle.
	allGroupsActiveUntil atomic.Int64
}

// NewHost returns a Host without collections, which refuses clients' requests until Start.
func NewHost(config Config, environment Environment) *Host {
	h := &Host{config: config, environment: environment, startTime: environment.Now()}
	random := rand.New(rand.NewPCG(config.Seed, 0))
	h.Catalog.init(h, random)
	h.Peers.host, h.slowness.Name = h, config.Name
	for index := range config.WorkerCount {
		h.Workers = append(h.Workers, newWorker(h, index, random.Uint64()))
	}
	return h
}

// Start attaches a store that has passed the disk check. It must precede Tick, Catalog.Apply and all traffic with peers.
func (h *Host) Start(store *logstore.Store, disk *metapb.LogDisk, limits admission.Limits, metrics *Metrics) {
	h.store, h.disk, h.metrics = store, disk, metrics
	h.Usage.sampleStore(store)
	h.admission = newAdmissionControl(h, limits)
	for _, storage := range store.ListGroups() {
		h.Catalog.unopened[storage.ID()] = storage
	}
}

// Tick must be called once per TickInterval. It merges the ticks that a busy worker has missed, so that its groups'
// timeouts do not expire at once.
func (h *Host) Tick() {
	h.Usage.sampleStore(h.store)
	h.detectSlowness()
	hasBlockedWorker := false
	for _, w := range h.Workers {
		if w.missedTickCount++; !w.isTickDue.Swap(true) {
			w.missedTickCount = 0
			h.environment.QueueTask(w, requestRound)
		}
		hasBlockedWorker = hasBlockedWorker || w.missedTickCount >= blockedWorkerTicks
	}
	if !h.hasBlockedWorker.Swap(hasBlockedWorker) && hasBlockedWorker {
		h.config.Logger.Warn("a worker is blocked, probably in a disk read; answering no probe until it continues", "duration", blockedWorkerTicks*TickInterval)
	}
	h.environment.StartRounds()
}

// GetName returns the node's name.
func (h *Host) GetName() string { return h.config.Name }

// Now returns the time of the Environment.
func (h *Host) Now() time.Time { return h.environment.Now() }

// GetUptime is a monotonic time that fits in an atomic integer.
func (h *Host) GetUptime() time.Duration { return h.Now().Sub(h.startTime) }

// GetMetrics returns the argument of Start.
func (h *Host) GetMetrics() *Metrics { return h.metrics }

// GetWorker returns the worker that runs the group's replica.
func (h *Host) GetWorker(id shard.GroupID) *Worker {
	return h.Workers[(id.Collection+uint64(id.Index))%uint64(len(h.Workers))]
}

// postToGroups runs task for every open replica, on the replica's worker.
func (h *Host) postToGroups(task func(*Group)) {
	for _, w := range h.Workers {
		w.Post(func() {
			for g := range w.ListGroups() {
				task(g)
			}
		})
	}
}

// BeginShutdown makes the node transfer its leaderships and start no election.
func (h *Host) BeginShutdown() { h.isStopping.Store(true) }

// IsStopping reports whether BeginShutdown was called.
func (h *Host) IsStopping() bool { return h.isStopping.Load() }

// isLeaderIneligible reports whether the node should transfer its leaderships.
func (h *Host) isLeaderIneligible() bool {
	return h.isStopping.Load() || h.admission.isDiskLow() || h.GetUptime() < time.Duration(h.slowDiskUntil.Load())
}

// acceptsLeadership reports whether other leaders may transfer their groups to this node.
func (h *Host) acceptsLeadership() bool {
	return !h.isLeaderIneligible() && h.store.GetUsage().WriteDuration < TickInterval
}
