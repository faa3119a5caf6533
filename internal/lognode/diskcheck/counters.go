package diskcheck

import (
	"cmp"
	"fmt"
	"maps"
	"strings"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

const (
	nodeStateFormatVersion = 1
	// maxOtherStoreCount bounds peerpb.SyncCounter.OtherStores.
	maxOtherStoreCount = 3
)

// Counters holds the peers' sync counters, and the starts that they have not confirmed, as the metadata of the node's WAL.
// A change becomes durable with the WAL's next write.
type Counters struct {
	// DurableExclusions follows StoreExclusion, and DurableRevocations follows RevokeExclusions.
	DurableExclusions, DurableRevocations DurableVersions

	mutex sync.Mutex
	// The values in the maps of stored are immutable.
	stored *peerpb.NodeState
	store  *logstore.Store
	// revocationChangeCount counts the changes of stored.RevokedExclusions, including Load.
	revocationChangeCount uint64
}

// DurableVersions holds, for each key, the highest version that is known to be on the disk. It is safe for concurrent use.
type DurableVersions struct {
	mutex    sync.Mutex
	versions map[string]uint64
}

func (d *DurableVersions) loadVersions(versions map[string]uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.versions = maps.Clone(versions)
}

// AddVersion must follow a sync of the store that includes version.
func (d *DurableVersions) AddVersion(key string, version uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.versions[strings.Clone(key)] = max(d.versions[key], version)
}

// HasVersion reports whether Counters.Load or AddVersion has seen at least version for key.
func (d *DurableVersions) HasVersion(key string, version uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.versions[key] >= version
}

// Load reads the metadata of a store, and verifies that the store belongs to nodeName.
func (s *Counters) Load(data []byte, nodeName string) error {
	stored := &peerpb.NodeState{FormatVersion: nodeStateFormatVersion, Node: nodeName, SyncCounters: map[string]*peerpb.SyncCounter{}}
	stored.UnconfirmedStarts, stored.RevokedExclusions = map[string]*peerpb.DiskStart{}, map[string]uint64{}
	stored.StoredExclusions = map[string]uint64{}
	if err := stored.UnmarshalVT(data); err != nil {
		return fmt.Errorf("decode node state: %w", err)
	}
	if stored.FormatVersion != nodeStateFormatVersion {
		return fmt.Errorf("node state has unsupported format version %d", stored.FormatVersion)
	}
	if stored.Node != nodeName {
		return fmt.Errorf("the WAL belongs to node %q, but --name is %q", stored.Node, nodeName)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stored = stored
	s.DurableExclusions.loadVersions(stored.StoredExclusions)
	s.DurableRevocations.loadVersions(stored.RevokedExclusions)
	s.revocationChangeCount++
	return nil
}

// Attach must precede Record and ConfirmStart.
func (s *Counters) Attach(store *logstore.Store) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.store = store
	s.saveLocked()
}

func (s *Counters) saveLocked() {
	data, err := s.stored.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("diskcheck: encode node state, which has no required field: %v", err))
	}
	s.store.SetMetadata(data)
}

// List returns the last counter of each peer.
func (s *Counters) List() map[string]*peerpb.SyncCounter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.stored.SyncCounters)
}

// Get returns the zero value for a node without a recorded counter.
func (s *Counters) Get(nodeName string) *peerpb.SyncCounter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return cmp.Or(s.stored.SyncCounters[nodeName], &peerpb.SyncCounter{})
}

// Record notes the counter that accompanied a peer's messages.
func (s *Counters) Record(nodeName string, counter *peerpb.SyncCounter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	recorded := s.stored.SyncCounters[nodeName]
	if counter == nil || counter.StoreId == recorded.GetStoreId() && counter.Value <= recorded.GetValue() {
		return
	}
	next := &peerpb.SyncCounter{StoreId: counter.StoreId, Value: counter.Value, OtherStores: recorded.GetOtherStores()}
	if counter.StoreId != recorded.GetStoreId() {
		next.OtherStores = nil
		for _, other := range recorded.ListStores() {
			if other.StoreId == next.StoreId {
				next.Value = max(next.Value, other.Value)
			} else if len(next.OtherStores) < maxOtherStoreCount {
				next.OtherStores = append(next.OtherStores, other)
			}
		}
	}
	s.stored.SyncCounters[nodeName] = next
	s.saveLocked()
}

// AddUnconfirmedStart notes that a peer was absent at start, unless it has missed an earlier one. It must precede Attach.
func (s *Counters) AddUnconfirmedStart(peerName string, start *peerpb.DiskStart) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stored.UnconfirmedStarts[peerName] = cmp.Or(s.stored.UnconfirmedStarts[peerName], start)
}

// HasUnconfirmedStarts reports whether the metadata includes an unconfirmed start.
func (s *Counters) HasUnconfirmedStarts() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.stored.UnconfirmedStarts) > 0
}

// GetUnconfirmedStart returns nil if the peer has confirmed every start.
func (s *Counters) GetUnconfirmedStart(peerName string) *peerpb.DiskStart {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stored.UnconfirmedStarts[peerName]
}

// ConfirmStart removes the peer's unconfirmed start. The caller must sync the store before it sends the peer a counter.
func (s *Counters) ConfirmStart(peerName string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.stored.UnconfirmedStarts, peerName)
	s.saveLocked()
}

// StoreExclusion notes a peer's exclusion and its counter. The caller must sync the store before it confirms that.
func (s *Counters) StoreExclusion(request *peerpb.StoreExclusionRequest) {
	s.Record(request.Sender, request.SyncCounter)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stored.StoredExclusions[request.Key] = max(s.stored.StoredExclusions[request.Key], request.Version)
	s.saveLocked()
}

// RevokeExclusions notes that the exclusions with key no longer hold, up to version. The caller must sync the store before it confirms that.
func (s *Counters) RevokeExclusions(key string, version uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if version > s.stored.RevokedExclusions[key] {
		// key may alias a receive buffer.
		s.stored.RevokedExclusions[strings.Clone(key)] = version
		s.revocationChangeCount++
		s.saveLocked()
	}
}

// RecordRevocations notes the revocations that accompanied a peer's messages. They become durable with the first write that
// those messages cause, so a new replica has them before it votes, even if the revoking node does not reach it.
func (s *Counters) RecordRevocations(versions map[string]uint64) {
	for key, version := range versions {
		s.RevokeExclusions(key, version)
	}
}

// ListChangedRevocations returns nil versions if none has changed since the call that returned previousChangeCount. The first call passes 0.
func (s *Counters) ListChangedRevocations(previousChangeCount uint64) (versions map[string]uint64, changeCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previousChangeCount != s.revocationChangeCount && len(s.stored.RevokedExclusions) > 0 {
		versions = maps.Clone(s.stored.RevokedExclusions)
	}
	return versions, s.revocationChangeCount
}

// ListExclusions returns the highest stored and the highest revoked version of each key.
func (s *Counters) ListExclusions() (storedVersions, revokedVersions map[string]uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.stored.StoredExclusions), maps.Clone(s.stored.RevokedExclusions)
}

// GetOwnCounter returns the counter that accompanies the messages of the node that runs on store.
func GetOwnCounter(store *logstore.Store) *peerpb.SyncCounter {
	identity := store.GetIdentity()
	return &peerpb.SyncCounter{StoreId: identity.StoreID, Value: identity.SyncCounter}
}
