package lognode

import (
	"fmt"
	"maps"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

const nodeStateFormatVersion = 1

// nodeState is the metadata in the node's WAL. A change becomes durable with the WAL's next write.
type nodeState struct {
	mutex sync.Mutex
	// The SyncCounter values in stored are immutable.
	stored *peerpb.NodeState
	store  *logstore.Store
}

func (s *nodeState) load(data []byte, nodeName string) error {
	stored := &peerpb.NodeState{FormatVersion: nodeStateFormatVersion, Node: nodeName, SyncCounters: map[string]*peerpb.SyncCounter{}}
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
	return nil
}

// attach must precede every change.
func (s *nodeState) attach(store *logstore.Store) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.store = store
	s.saveLocked()
}

func (s *nodeState) saveLocked() {
	data, err := s.stored.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("lognode: encode node state, which has no required field: %v", err))
	}
	s.store.SetMetadata(data)
}

func (s *nodeState) listSyncCounters() map[string]*peerpb.SyncCounter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.stored.SyncCounters)
}

func (s *nodeState) recordSyncCounter(nodeName string, counter *peerpb.SyncCounter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	recorded := s.stored.SyncCounters[nodeName]
	if counter != nil && (counter.StoreId != recorded.GetStoreId() || counter.Value > recorded.GetValue()) {
		s.stored.SyncCounters[nodeName] = counter
		s.saveLocked()
	}
}
