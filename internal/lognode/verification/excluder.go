package verification

import (
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

// witnessedExclusionDelay is how long a peer must have been unreachable before it is excluded without the metadata. Its
// readmission then needs the other voters, so a short pause must not cause that.
const witnessedExclusionDelay = 3 * time.Second

// Excluder maintains a node's metapb.LogExclusions. Calls of its methods must be serial.
type Excluder struct {
	// AddsNoPeers suits a node whose start needs no exclusion. It spares a returned peer the wait for a readmission.
	AddsNoPeers bool

	host       *group.Host
	operations Operations
	// current is immutable. Unless isStored is set, the metadata may hold it or an earlier version.
	current  *metapb.LogExclusions
	isStored bool
	// candidates holds the unreachable peers that are not yet excluded from every group.
	candidates map[*group.Peer]*candidate
	// revocations holds the returned peers that the metadata may still list, and revocationRetries paces their calls.
	revocations       map[*group.Peer]*revocation
	revocationRetries retrySchedule
	// witnesses has a key for each peer that current excludes from every group, while the metadata may lack that entry and
	// the sync counters that must precede it. The value lists the nodes that have stored the exclusion.
	witnesses map[string][]string
}

// revocation is the state of one exclusion that ended while the metadata was unavailable.
type revocation struct {
	request *peerpb.RevokeExclusionsRequest
	// isStoredOnBothNodes is set once the excluded peer and this node have stored request.
	isStoredOnBothNodes bool
	// recoveryCounts holds each confirming node's recovery count. After a restart, it may have lost its disk, and must confirm again.
	recoveryCounts map[string]uint64
}

// candidate is one period in which a peer is unavailable.
type candidate struct {
	retrySchedule
	recoveryCount uint64
	startTime     time.Time
	// logEnds holds the groups whose other voters are not known to have stored all that this node and the peer may have
	// committed. A value bounds those entries, or is nil before the first report.
	logEnds map[*group.Group]*peerpb.EntryID
	// needsRecord is set while the record omits the peer, or lists a group as uncovered, although a group is covered.
	needsRecord bool
}

// NewExcluder continues the record of the node's previous process, without the peers for which hasReturned holds. It and then
// StoreInitialExclusions must precede the host's first use of its catalog and peers.
func NewExcluder(host *group.Host, operations Operations, previous *metapb.LogExclusions, firstVersion uint64, hasReturned func(peerName string) bool) *Excluder {
	initial := copyExclusions(previous, firstVersion, hasReturned)
	host.Peers.ExcludeAtStart(initial.ExcludedNodes)
	return &Excluder{
		host: host, operations: operations, current: initial,
		revocations: map[*group.Peer]*revocation{}, candidates: map[*group.Peer]*candidate{}, witnesses: map[string][]string{},
	}
}

// StoreInitialExclusions writes the first record with put, which unlike Operations.PutExclusions needs no timeout.
func (e *Excluder) StoreInitialExclusions(put func(*metapb.LogExclusions) error) error {
	err := put(e.current)
	e.isStored = err == nil
	return err
}

// RecordCleanStop spares the next process the verification, unless this one has not completed it. The replicas must have stopped.
// It calls put at most once.
func (e *Excluder) RecordCleanStop(counter *peerpb.SyncCounter, put func(*metapb.LogExclusions) error) error {
	if e.host.Catalog.IsOpeningGroups() {
		return nil
	}
	for g := range e.host.Catalog.ListGroups() {
		if g.GetRequirement() != nil {
			return nil
		}
	}
	e.beginVersion(func(name string) bool { _, isUnpublished := e.witnesses[name]; return isUnpublished })
	e.current.StoppedStoreId, e.current.StoppedSyncCounter = counter.StoreId, counter.Value
	return put(e.current)
}

// storeExclusions writes the current record to the metadata, unless that is known to hold it.
func (e *Excluder) storeExclusions() error {
	if e.isStored {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(e.witnesses)) {
		if err := e.operations.PublishSyncCounters(name); err != nil {
			return err
		}
	}
	if err := e.operations.PutExclusions(e.current); err != nil {
		return err
	}
	e.isStored = true
	clear(e.witnesses)
	return nil
}

// getExclusionVersion returns 0, which counts as revoked, if the record has no version for the entry.
func getExclusionVersion(record *metapb.LogExclusions, index int) uint64 {
	if index >= len(record.ExclusionVersions) {
		return 0
	}
	return record.ExclusionVersions[index]
}

func copyExclusions(record *metapb.LogExclusions, version uint64, isOmitted func(name string) bool) *metapb.LogExclusions {
	next := &metapb.LogExclusions{Version: version}
	for index, name := range record.GetExcludedNodes() {
		if !isOmitted(name) {
			next.ExcludedNodes, next.ExclusionVersions = append(next.ExcludedNodes, name), append(next.ExclusionVersions, getExclusionVersion(record, index))
		}
	}
	for _, uncovered := range record.GetUncoveredGroups() {
		if !isOmitted(uncovered.ExcludedNode) {
			next.UncoveredGroups = append(next.UncoveredGroups, uncovered)
		}
	}
	return next
}

// beginVersion replaces current by a copy, which the caller may change until it is stored.
func (e *Excluder) beginVersion(isOmitted func(name string) bool) {
	e.current, e.isStored = copyExclusions(e.current, e.current.Version+1, isOmitted), false
}

// RunStep readmits the excluded peers that answer probes again, and excludes those that have failed.
func (e *Excluder) RunStep() {
	isReachable := func(name string) bool { return e.host.Peers.Get(name).IsReachable() }
	if slices.ContainsFunc(e.current.ExcludedNodes, isReachable) {
		e.beginVersion(isReachable)
		maps.DeleteFunc(e.witnesses, func(name string, _ []string) bool { return !slices.Contains(e.current.ExcludedNodes, name) })
	}
	if e.storeExclusions() == nil {
		clear(e.revocations)
	}
	mayCallPeers := !e.isStored && e.revocationRetries.startAttempt(e.host.Now())
	for _, p := range e.host.Peers.List() {
		if slices.Contains(e.current.ExcludedNodes, p.GetName()) {
			if e.hasUncoveredGroups(p.GetName()) {
				e.tryExclusion(p)
			} else if mayCallPeers {
				e.storeOnWitnesses(p.GetName())
			}
			continue
		}
		// A revocation continues after the readmission, because the groups can gain voters.
		if (p.IsExcluded() || e.revocations[p] != nil) && (e.isStored || mayCallPeers && e.revokeExclusion(p)) {
			p.Readmit()
			// The next step then notifies a new learner, whose promotion takes several ticks.
			e.revocationRetries = retrySchedule{}
		}
		switch {
		case p.IsExcluded():
		case p.IsReachable():
			delete(e.candidates, p)
		default:
			e.tryExclusion(p)
		}
	}
}

// storeOnWitnesses replaces the metadata for an exclusion that it may lack. This node's next process needs a report from the
// other voters anyway, and finds the exclusion there.
func (e *Excluder) storeOnWitnesses(peerName string) {
	if _, isUnpublished := e.witnesses[peerName]; !isUnpublished {
		return
	}
	version := getExclusionVersion(e.current, slices.Index(e.current.ExcludedNodes, peerName))
	for _, other := range e.host.Peers.List() {
		if name := other.GetName(); other.IsAvailable() && !slices.Contains(e.witnesses[peerName], name) &&
			e.operations.StoreExclusion(name, formatRevocationKey(e.host.GetName(), peerName), version) == nil {
			e.witnesses[peerName] = append(e.witnesses[peerName], name)
		}
	}
}

func (e *Excluder) tryExclusion(p *group.Peer) {
	recoveryCount := p.GetRecoveryCount()
	if e.AddsNoPeers || p.IsAvailable() || e.host.Catalog.IsOpeningGroups() {
		return
	}
	c := e.candidates[p]
	if c == nil || c.recoveryCount != recoveryCount {
		c = &candidate{recoveryCount: recoveryCount, startTime: e.host.Now(), logEnds: map[*group.Group]*peerpb.EntryID{}}
		for g := range e.host.Catalog.ListGroups() {
			c.logEnds[g] = nil
		}
		e.candidates[p] = c
	}
	// A missing replica may be on a disk that is reinstated later, and then relies on this record.
	if !c.startAttempt(e.host.Now()) || len(e.host.Catalog.ListMissingReplicas()) > 0 {
		return
	}
	previousCount := len(c.logEnds)
	e.removeCoveredGroups(c, p.GetName())
	c.needsRecord = c.needsRecord || len(c.logEnds) < previousCount || len(c.logEnds) == 0
	if !c.needsRecord {
		return
	}
	// The logs do not show a vote that either node has forgotten, but the counters do.
	isPublished := e.isStored && e.operations.PublishSyncCounters(p.GetName()) == nil
	mayUseWitnesses := len(c.logEnds) == 0 && e.host.Now().Sub(c.startTime) >= witnessedExclusionDelay
	if !isPublished && !mayUseWitnesses || !p.Exclude(recoveryCount) {
		return
	}
	if c.needsRecord = false; len(c.logEnds) == 0 {
		delete(e.candidates, p)
		// The new entry promises all that a revoked one did, and its own revocation needs a higher version.
		delete(e.revocations, p)
		e.witnesses[p.GetName()] = nil
	}
	e.recordExclusion(c, p.GetName())
}

// recordExclusion adds or replaces the peer's entry.
func (e *Excluder) recordExclusion(c *candidate, peerName string) {
	e.beginVersion(func(name string) bool { return name == peerName })
	e.current.ExcludedNodes = append(e.current.ExcludedNodes, peerName)
	e.current.ExclusionVersions = append(e.current.ExclusionVersions, e.current.Version)
	for g := range c.logEnds {
		uncovered := &metapb.LogExclusions_UncoveredGroup{ExcludedNode: peerName, CollectionId: g.GetID().Collection, Group: g.GetID().Index}
		e.current.UncoveredGroups = append(e.current.UncoveredGroups, uncovered)
	}
	_ = e.storeExclusions() // The next step repeats it.
}

func (e *Excluder) hasUncoveredGroups(peerName string) bool {
	return slices.ContainsFunc(e.current.UncoveredGroups, func(uncovered *metapb.LogExclusions_UncoveredGroup) bool { return uncovered.ExcludedNode == peerName })
}

// describeGroups asks nodes about this node's open groups. It returns no report for a node that has not answered.
func (e *Excluder) describeGroups(isSelected func(*group.Group) bool, nodes ...string) map[*group.Group]groupReports {
	reports, sources := map[*group.Group]groupReports{}, sourceSet{}
	for g := range e.host.Catalog.ListGroups() {
		if isSelected(g) {
			reports[g] = nil
			sources.addNodes(g.GetID(), nodes...)
		}
	}
	responses := e.operations.DescribeReplicas(sources.listSorted())
	for g := range reports {
		reports[g] = selectReports(responses, g.GetID(), nodes...)
	}
	return reports
}

// removeCoveredGroups removes from c the groups in which no entry depends on only this node and the peer.
func (e *Excluder) removeCoveredGroups(c *candidate, peerName string) {
	name := e.host.GetName()
	ownReports := e.describeGroups(func(g *group.Group) bool { _, isUncovered := c.logEnds[g]; return isUncovered }, name)
	otherVoters, sources := map[*group.Group][]*peerpb.Member{}, sourceSet{}
	for g, earlierEnd := range c.logEnds {
		reports, isOpen := ownReports[g]
		if isOpen && (reports[name] == nil || len(reports[name].Requirement.GetAwaitedNodes()) > 0) {
			continue
		}
		requirement := reports[name].GetRequirement()
		if !slices.Contains(reports.listVoterNodes(), peerName) {
			// A replica with a requirement may have lost the entry that made the peer a voter.
			if requirement == nil {
				delete(c.logEnds, g)
			}
			continue
		}
		if end := getLaterLogEnd(getLogEnd(reports[name]), requirement.GetLogEnd()); earlierEnd == nil || group.CompareLogEnds(end, earlierEnd) < 0 {
			c.logEnds[g] = end
		}
		otherVoters[g] = slices.DeleteFunc(listVoters(reports.listMemberships()...), func(voter *peerpb.Member) bool { return voter.Node == name || voter.Node == peerName })
		for _, voter := range otherVoters[g] {
			sources.addNodes(g.GetID(), voter.Node)
		}
	}
	responses := e.operations.DescribeReplicas(sources.listSorted())
	for g, voters := range otherVoters {
		// Without a third voter, the peer may have lost the entry that removed one, and could form a quorum with it.
		if len(voters) > 0 && !slices.ContainsFunc(voters, func(voter *peerpb.Member) bool {
			report := selectReports(responses, g.GetID(), voter.Node)[voter.Node]
			return report.GetReplicaId() != voter.ReplicaId || group.CompareLogEnds(getStoredLogEnd(report), c.logEnds[g]) < 0
		}) {
			delete(c.logEnds, g)
		}
	}
}

// revokeExclusion replaces the metadata while that is unavailable. It notifies the nodes without whose reports neither this node nor
// the peer relies on the record, and reports whether there are any and all have confirmed.
func (e *Excluder) revokeExclusion(p *group.Peer) bool {
	if e.revocations[p] == nil {
		request := &peerpb.RevokeExclusionsRequest{Key: formatRevocationKey(e.host.GetName(), p.GetName()), Version: e.current.Version}
		e.revocations[p] = &revocation{request: request, recoveryCounts: map[string]uint64{}}
	}
	r, isComplete := e.revocations[p], true
	// A replica can join and vote before it is notified, so the two nodes that rely on the record also keep the revocation.
	r.isStoredOnBothNodes = r.isStoredOnBothNodes ||
		e.operations.RevokeExclusions(p.GetName(), r.request) == nil && e.operations.RevokeExclusions(e.host.GetName(), r.request) == nil
	if !r.isStoredOnBothNodes {
		return false
	}
	var witnesses []string
	if p.IsExcluded() {
		witnesses, isComplete = e.listSharingNodes(p.GetName())
	}
	for _, other := range e.host.Peers.List() {
		if other.IsAvailable() {
			witnesses = append(witnesses, other.GetName())
		}
	}
	for _, node := range sortUnique(witnesses) {
		if node == e.host.GetName() || node == p.GetName() {
			continue
		}
		recoveryCount := e.host.Peers.Get(node).GetRecoveryCount()
		switch confirmedCount, hasConfirmed := r.recoveryCounts[node]; {
		case hasConfirmed && confirmedCount == recoveryCount:
		case e.operations.RevokeExclusions(node, r.request) == nil:
			r.recoveryCounts[node] = recoveryCount
		default:
			isComplete = false
		}
	}
	return isComplete && len(r.recoveryCounts) > 0
}

// listSharingNodes returns the voters of the groups that this node shares with the peer, or will share once it has joined them.
func (e *Excluder) listSharingNodes(peerName string) (nodes []string, isComplete bool) {
	isComplete = !e.host.Catalog.IsOpeningGroups()
	for _, placement := range e.host.Catalog.ListMissingReplicas() {
		if slices.Contains(placement.Nodes, peerName) {
			nodes = append(nodes, placement.Nodes...)
		}
	}
	name := e.host.GetName()
	for g, reports := range e.describeGroups(func(*group.Group) bool { return true }, name, peerName) {
		isComplete = isComplete && len(reports) == 2
		voters := groupReports{name: reports[name]}.listVoterNodes()
		if len(voters) == 0 {
			voters = g.GetPlacement().Nodes
		}
		// This node has missed the moves that the peer has led since the exclusion.
		for _, voters := range [][]string{voters, groupReports{peerName: reports[peerName]}.listVoterNodes()} {
			if slices.Contains(voters, peerName) {
				nodes = append(nodes, voters...)
			}
		}
	}
	return nodes, isComplete
}
