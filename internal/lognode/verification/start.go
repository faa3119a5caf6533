package verification

import (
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
	// FirstVersion exceeds every version that an earlier process of the node has used.
	FirstVersion uint64
	// IsAbsent reports whether a peer has not answered the disk check.
	IsAbsent func(peerName string) bool
}

// Prepare and then Excluder.StoreInitialExclusions must precede the host's first use of its catalog and peers.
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
	return &Verifier{host: host, operations: operations, start: start, storedVersions: map[string]uint64{}, revokedVersions: map[string]uint64{}},
		&Excluder{
			host: host, operations: operations, current: initial,
			revocations: map[*group.Peer]*revocation{}, candidates: map[*group.Peer]*candidate{}, witnesses: map[string][]string{},
		}
}
