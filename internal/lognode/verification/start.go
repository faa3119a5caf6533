package verification

import (
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

// Start is what a node knows after its disk check.
type Start struct {
	Check *diskcheck.Check
	// Counter describes the accepted store before this process wrote to it.
	Counter *peerpb.SyncCounter
	// Exclusions holds the records of all log nodes by name.
	Exclusions map[string]*metapb.LogExclusions
	Catalog    *metastore.CatalogState
	// FirstVersion exceeds every version that an earlier process of the node has used.
	FirstVersion uint64
	// IsAbsent reports whether a peer has not answered the disk check.
	IsAbsent func(peerName string) bool
}

// presumesExclusion reports whether a peer counts as excluded because no record can exist yet. A wait for a node that failed
// long ago would make an upgrade beside it lose every quorum.
func (s *Start) presumesExclusion(peerName string) bool {
	return s.Catalog.FeatureVersion < feature.Version4 && s.IsAbsent(peerName) && !s.Catalog.LiveNodes[peerName]
}

// Prepare must precede the host's first use of its catalog and peers. If the metadata can hold a record of the node, the caller
// must call Excluder.StoreInitialExclusions before that too.
func Prepare(host *group.Host, operations Operations, start Start) (*Verifier, *Excluder) {
	previous, registered, storeID := start.Exclusions[host.GetName()], start.Check.Registered, start.Counter.StoreId
	wasUsed := storeID == registered.GetStoreId() || storeID == registered.GetReplaced().GetStoreId()
	hasStoppedCleanly := previous.GetStoppedStoreId() == storeID && previous.GetStoppedSyncCounter() <= start.Counter.Value
	if wasUsed && !hasStoppedCleanly {
		host.RequireVerification(start.Check.PlacedIDs)
	}
	// A new store has had no disk check, and keeps every exclusion.
	hasReturned := func(name string) bool { return wasUsed && !start.IsAbsent(name) }
	initial := copyExclusions(previous, start.FirstVersion, hasReturned)
	host.Peers.ExcludeAtStart(initial.ExcludedNodes)
	return &Verifier{host: host, operations: operations, start: start, revokedVersions: map[string]uint64{}},
		&Excluder{host: host, operations: operations, current: initial, revocations: map[*group.Peer]*revocation{}, candidates: map[*group.Peer]*candidate{}}
}
