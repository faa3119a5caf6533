package group

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

var (
	errOneWayPartition = errors.New("the peer's probes of this node fail")
	errBlockedWorker   = fmt.Errorf("a worker of the node has been blocked for %s", blockedWorkerTicks*TickInterval)
)

// Link carries this node's traffic to one peer. Its methods must not block.
type Link interface {
	// SendMessages queues messages, which may be lost. It does not retain the slice.
	SendMessages(messages []Message)
	// SendQuery sends query with the next probe. The query completes within the failure timeout.
	SendQuery(query *TermQuery)
	// ResetReplication discards the connection and the queued messages of a peer that has become unavailable.
	ResetReplication()
}

// Peer is what the failure detector knows of another log node. It is safe for concurrent use.
type Peer struct {
	host *Host
	name string
	// index is the peer's index in PeerSet.peers.
	index int
	link  Link

	// reachable is true while this node's probes of the peer succeed.
	reachable atomic.Bool
	// available is true while the probes succeed in both directions. No Raft message is exchanged with an
	// unavailable peer, which turns a one-way partition into a symmetric one.
	available atomic.Bool
	// exclusionMutex orders Exclude with the changes of available to true, which recoveryCount counts.
	exclusionMutex sync.Mutex
	recoveryCount  atomic.Uint64
	// isExcluded keeps the peer unavailable while the node's metapb.LogExclusions may list it.
	isExcluded atomic.Bool
	// diskHeadroom is the result of the peer's getDiskHeadroom, as of its last probe response. It is unlimited
	// before the first.
	diskHeadroom atomic.Int64
	// disk is nil until the first probe response.
	disk atomic.Pointer[metapb.LogDisk]
	// probingStoreID is the store ID in the peer's last probe of this node, or 0.
	probingStoreID atomic.Uint64
	// eligibleSince is this node's uptime when the peer began to accept leadership, or 0 while it does not.
	eligibleSince atomic.Int64
	// ineligibleSince is this node's uptime when the peer began to refuse leadership, or 0 while it accepts it.
	ineligibleSince atomic.Int64
	// leaderLoad is from the peer's last probe response.
	leaderLoad atomic.Pointer[peerpb.LeaderLoad]
	// isStopping is true if the peer was shutting down as of its last probe response.
	isStopping      atomic.Bool
	catchUps        catchUpQueue
	followerSamples followerSamples
	// hasBlockedMove is set once a leader on this node has waited for the peer as a move's target, until the peer is available.
	hasBlockedMove atomic.Bool
	// unavailableTargets is from the peer's last probe of this node, and availableTargets from its last response.
	unavailableTargets, availableTargets nodeNames
}

// PeerSet holds the peers that the node has communicated with. It is safe for concurrent use.
type PeerSet struct {
	host   *Host
	mutex  sync.Mutex
	peers  []*Peer
	byName map[string]*Peer
	// excludedAtStart names the peers that Get creates as excluded.
	excludedAtStart []string
}

// Get returns the peer with the given name, and connects to it on first use.
func (s *PeerSet) Get(name string) *Peer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if existing := s.byName[name]; existing != nil {
		return existing
	}
	if s.byName == nil {
		s.byName = map[string]*Peer{}
	}
	p := &Peer{host: s.host, name: strings.Clone(name), index: len(s.peers)}
	isExcluded := slices.Contains(s.excludedAtStart, name)
	p.isExcluded.Store(isExcluded)
	p.reachable.Store(!isExcluded)
	p.available.Store(!isExcluded)
	p.diskHeadroom.Store(math.MaxInt64)
	p.link = s.host.environment.Connect(p)
	s.peers, s.byName[p.name] = append(s.peers, p), p
	return p
}

// Find returns nil for a node that this one has not communicated with.
func (s *PeerSet) Find(name string) *Peer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byName[name]
}

// List returns the peers in the order of their first use. The caller must not modify the result.
func (s *PeerSet) List() []*Peer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.peers
}

// ExcludeAtStart must precede Get.
func (s *PeerSet) ExcludeAtStart(names []string) { s.excludedAtStart = names }

// IsReachable reports whether this node's probes of the peer succeed.
func (p *Peer) IsReachable() bool { return p.reachable.Load() }

// GetRecoveryCount returns how often the peer has become available again.
func (p *Peer) GetRecoveryCount() uint64 { return p.recoveryCount.Load() }

// Exclude keeps the peer unavailable until Readmit. It fails if the peer has been available since recoveryCount was read.
func (p *Peer) Exclude(recoveryCount uint64) bool {
	p.exclusionMutex.Lock()
	defer p.exclusionMutex.Unlock()
	p.isExcluded.Store(!p.available.Load() && p.recoveryCount.Load() == recoveryCount)
	return p.isExcluded.Load()
}

// IsExcluded reports whether the peer stays unavailable until Readmit.
func (p *Peer) IsExcluded() bool { return p.isExcluded.Load() }

// Readmit lets the next probe response make the peer available.
func (p *Peer) Readmit() { p.isExcluded.Store(false) }

// markAvailable reports whether the peer has become available.
func (p *Peer) markAvailable() bool {
	p.exclusionMutex.Lock()
	defer p.exclusionMutex.Unlock()
	if p.isExcluded.Load() || p.available.Swap(true) {
		return false
	}
	p.recoveryCount.Add(1)
	p.hasBlockedMove.Store(false)
	return true
}

// GetName returns the peer's node name.
func (p *Peer) GetName() string { return p.name }

// IsAvailable is false for a nil peer.
func (p *Peer) IsAvailable() bool { return p != nil && p.available.Load() }

// GetDisk returns nil unless the peer is available and has answered a probe. It is also nil while the peer's own probes name
// another disk, because one of the two messages is from an earlier process.
func (p *Peer) GetDisk() *metapb.LogDisk {
	if !p.IsAvailable() {
		return nil
	}
	if disk, storeID := p.disk.Load(), p.probingStoreID.Load(); storeID == 0 || storeID == disk.GetStoreId() {
		return disk
	}
	return nil
}

func (p *Peer) getEligibleDuration() time.Duration {
	if since := p.eligibleSince.Load(); since != 0 {
		return p.host.GetUptime() - time.Duration(since)
	}
	return 0
}

// hasRefusedLeadership reports whether the peer has refused leadership for at least duration. It is false for a nil peer.
func (p *Peer) hasRefusedLeadership(duration time.Duration) bool {
	if p == nil {
		return false
	}
	since := p.ineligibleSince.Load()
	return since != 0 && p.host.GetUptime()-time.Duration(since) >= duration
}

// HandleProbeResponse records the answer to a probe.
func (p *Peer) HandleProbeResponse(response *peerpb.ProbeResponse) {
	if response.Disk != nil {
		p.disk.Store(response.Disk)
	}
	p.diskHeadroom.Store(response.DiskHeadroomBytes)
	p.isStopping.Store(response.Stopping)
	p.leaderLoad.Store(response.LeaderLoad)
	p.availableTargets.setNames(response.AvailableTargets)
	if response.AcceptsLeadership {
		p.eligibleSince.CompareAndSwap(0, int64(p.host.GetUptime()))
		p.ineligibleSince.Store(0)
	} else {
		p.eligibleSince.Store(0)
		p.ineligibleSince.CompareAndSwap(0, int64(p.host.GetUptime()))
	}
	p.reachable.Store(true)
	if !response.ReachesSender {
		p.markUnavailable(errOneWayPartition)
	} else if p.markAvailable() {
		p.host.config.Logger.Info("log peer is available", "peer", p.name)
		p.host.activateAllGroups()
	}
}

// HandleProbeFailure records that the probe stream has broken or timed out.
func (p *Peer) HandleProbeFailure(err error) {
	p.reachable.Store(false)
	p.markUnavailable(err)
}

func (p *Peer) markUnavailable(cause error) {
	p.eligibleSince.Store(0)
	if p.available.Swap(false) {
		p.host.config.Logger.Warn("log peer is unavailable", "peer", p.name, "error", cause)
		p.host.metrics.PeerFailures.Inc()
		// Get waits for Connect to return, which a probe can precede.
		p.host.Peers.Get(p.name).link.ResetReplication()
		p.host.activateAllGroups()
		p.host.postToGroups(func(g *Group) { g.election.replaceUnavailableLeader() })
	}
}

// AnswerProbe involves neither the workers nor the disk, so load delays it little. Only the first response on a
// stream needs to describe the disk.
func (h *Host) AnswerProbe(request *peerpb.ProbeRequest, includesDisk bool) (*peerpb.ProbeResponse, error) {
	if h.hasBlockedWorker.Load() {
		return nil, errBlockedWorker
	}
	count := len(request.Groups)
	if len(request.CollectionIds) != count || len(request.ReplicaIds) != count {
		return nil, fmt.Errorf("probe has %d groups, %d collection_ids and %d replica_ids", count, len(request.CollectionIds), len(request.ReplicaIds))
	}
	sender := h.Peers.Get(request.Sender)
	sender.probingStoreID.Store(request.StoreId)
	sender.unavailableTargets.setNames(request.UnavailableTargets)
	response := &peerpb.ProbeResponse{
		Terms:             make([]uint64, count),
		ReachesSender:     sender.reachable.Load() && !sender.isExcluded.Load(),
		DiskHeadroomBytes: h.admission.getDiskHeadroom(),
		AcceptsLeadership: h.acceptsLeadership(),
		Stopping:          h.isStopping.Load(),
		LeaderLoad:        h.describeLoad(sender),
		AvailableTargets:  h.Peers.selectAvailableTargets(request.UnavailableTargets),
	}
	if includesDisk {
		response.Disk = h.disk
	}
	for index, groupIndex := range request.Groups {
		g := h.Catalog.GetCollection(request.CollectionIds[index]).GetGroup(groupIndex)
		if g == nil || g.replicaID != request.ReplicaIds[index] {
			continue
		}
		if requirement, term := g.GetRequirement(), g.term.Load(); admitsTerm(requirement, term) {
			response.Terms[index] = term
		}
	}
	return response, nil
}
