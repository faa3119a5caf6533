package verification

import (
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

const (
	// StepInterval is the time between two calls of a RunStep method.
	StepInterval = 50 * time.Millisecond
	// maxRetryDelay bounds the time between two requests for the same reports.
	maxRetryDelay = 500 * time.Millisecond
)

// retrySchedule doubles the delay between attempts. The first attempt of the zero value is due at once.
type retrySchedule struct {
	dueTime time.Time
	delay   time.Duration
}

func (s *retrySchedule) startAttempt(now time.Time) (isDue bool) {
	if now.Before(s.dueTime) {
		return false
	}
	s.delay = min(max(2*s.delay, StepInterval/4), maxRetryDelay)
	s.dueTime = now.Add(s.delay)
	return true
}

// Verifier sets and removes the requirements of a node's replicas.
type Verifier struct {
	host       *group.Host
	operations Operations
	// exclusions holds the records of all log nodes at the start, by name. firstVersion exceeds every version of an earlier process.
	exclusions   map[string]*metapb.LogExclusions
	firstVersion uint64
	// mayVoteWithout reports whether the operator has vouched that this node lacks nothing that only a silent peer holds.
	mayVoteWithout func(peerName string) bool
	// storedVersions and revokedVersions hold the highest reported version for each result of formatRevocationKey.
	storedVersions, revokedVersions map[string]uint64
	replicas                        map[*group.Group]*evidence
	// openedCount is as of the last visit of all replicas.
	openedCount uint64
}

// evidence is what a replica has learned of its group since the node's start.
type evidence struct {
	retrySchedule
	reports groupReports
	// logEnds holds the shortest log that each node's current replica has reported. Each report covers the earlier process's entries.
	logEnds map[string]*peerpb.EntryID
}

// NewVerifier takes the values of the fields with the same names.
func NewVerifier(host *group.Host, operations Operations, exclusions map[string]*metapb.LogExclusions, firstVersion uint64, mayVoteWithout func(string) bool) *Verifier {
	return &Verifier{
		host: host, operations: operations, exclusions: exclusions, firstVersion: firstVersion, mayVoteWithout: mayVoteWithout,
		storedVersions: map[string]uint64{}, revokedVersions: map[string]uint64{},
	}
}

// RunStep updates the requirements, and reports whether all replicas were open and had none. Calls must be serial.
func (v *Verifier) RunStep() (isComplete bool) {
	isOpening := v.host.Catalog.IsOpeningGroups()
	// Only a new replica can have a requirement that v.replicas lacks.
	if openedCount := v.host.Catalog.GetOpenedCount(); len(v.replicas) > 0 || openedCount != v.openedCount {
		v.openedCount = openedCount
		v.updateRequirements()
	}
	return !isOpening && len(v.replicas) == 0
}

// updateRequirements asks for the reports that are due.
func (v *Verifier) updateRequirements() {
	previous, sources := v.replicas, sourceSet{}
	v.replicas = map[*group.Group]*evidence{}
	var dueGroups []*group.Group
	for g := range v.host.Catalog.ListGroups() {
		if g.GetRequirement() == nil {
			continue
		}
		if v.replicas[g] = previous[g]; previous[g] == nil {
			v.replicas[g] = &evidence{reports: groupReports{}, logEnds: map[string]*peerpb.EntryID{}}
		}
		if v.replicas[g].startAttempt(v.host.Now()) {
			dueGroups = append(dueGroups, g)
			sources.addNodes(g.GetID(), v.listSourceNodes(g)...)
		}
	}
	if len(dueGroups) == 0 {
		return
	}
	responses := v.operations.DescribeReplicas(sources.listSorted())
	if v.storeRevocations(responses) != nil {
		return
	}
	for _, response := range responses {
		for key, version := range response.StoredExclusions {
			// An exclusion by this process covers only the entries that its disk still has.
			if version < v.firstVersion {
				v.storedVersions[key] = max(v.storedVersions[key], version)
			}
		}
	}
	for _, g := range dueGroups {
		e := v.replicas[g]
		name, reports := v.host.GetName(), selectReports(responses, g.GetID(), v.listSourceNodes(g)...)
		// The longer log of a node that has since been lost would prevent every election.
		maps.DeleteFunc(e.reports, func(node string, _ *peerpb.ReplicaDescription) bool {
			_, hasAnswered := reports[node]
			return !hasAnswered && node != name && v.mayVoteWithout(node)
		})
		e.addReports(reports)
		reliesOnExclusions := e.canConfirmExclusions(name, e.reports.listMemberships())
		g.SetRequirement(e.deriveRequirement(name, g.GetFlushedTerm(), func(peerName string) bool {
			return v.mayVoteWithout(peerName) || reliesOnExclusions && v.isExcluded(g, peerName)
		}))
	}
}

// storeRevocations restores the reported revocations on this node's disk, which may have lost them. Other nodes rely on its report.
func (v *Verifier) storeRevocations(responses map[Source]*peerpb.DescribeReplicasResponse) error {
	versions := map[string]uint64{}
	for _, response := range responses {
		for key, version := range response.RevokedExclusions {
			versions[key] = max(versions[key], version)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(versions)) {
		if version := versions[key]; version > v.revokedVersions[key] {
			if err := v.operations.RevokeExclusions(v.host.GetName(), &peerpb.RevokeExclusionsRequest{Key: key, Version: version}); err != nil {
				return err
			}
			v.revokedVersions[key] = version
		}
	}
	return nil
}

// listSourceNodes includes the placement and the sender of an ignored message, which locate the voters that have joined since the replica's last entry.
func (v *Verifier) listSourceNodes(g *group.Group) []string {
	return slices.Concat([]string{v.host.GetName()}, g.ListIgnoredSenders(), g.GetPlacement().Nodes, v.replicas[g].reports.listVoterNodes())
}

// isExcluded reports whether this node or the peer had excluded the other from g when this node's previous process ended.
func (v *Verifier) isExcluded(g *group.Group, peerName string) bool {
	excludes := func(node, other string) bool {
		record := v.exclusions[node]
		index := slices.Index(record.GetExcludedNodes(), other)
		return index >= 0 && getExclusionVersion(record, index) > v.revokedVersions[formatRevocationKey(node, other)] &&
			!slices.ContainsFunc(record.UncoveredGroups, func(uncovered *metapb.LogExclusions_UncoveredGroup) bool {
				return uncovered.ExcludedNode == other && uncovered.CollectionId == g.GetID().Collection && uncovered.Group == g.GetID().Index
			})
	}
	// A later record in the metadata replaces an exclusion that other nodes have stored. The peer's own such exclusions do not
	// count, because no record holds its counter for this node's disk.
	name := v.host.GetName()
	key := formatRevocationKey(name, peerName)
	return excludes(name, peerName) || excludes(peerName, name) || v.storedVersions[key] > max(v.exclusions[name].GetVersion(), v.revokedVersions[key])
}

func (e *evidence) addReports(reports groupReports) {
	for node, report := range reports {
		// The first of two changes is committed, so the replica is about to apply it.
		if len(report.GetUnappliedMemberships()) > 1 {
			continue
		}
		if end := getLogEnd(report); report.GetReplicaId() != e.reports[node].GetReplicaId() || group.CompareLogEnds(end, e.logEnds[node]) < 0 {
			e.logEnds[node] = end
		}
		e.reports[node] = report
	}
}

// deriveRequirement returns nil once the replica on nodeName has every entry that its acknowledgement may have committed.
//
// An entry of flushedTerm is committed even if no disk has it any more. A log that ends in an earlier term may be that of a deposed
// leader, whose last entries would undo flushed writes, so it must not win an election either.
func (e *evidence) deriveRequirement(nodeName string, flushedTerm uint64, isExcluded func(peerName string) bool) *peerpb.ReplicaRequirement {
	memberships, requirement := e.reports.listMemberships(), &peerpb.ReplicaRequirement{LogEnd: &peerpb.EntryID{Term: flushedTerm}}
	for _, membership := range memberships {
		for _, voters := range membership.ListVoterSets() {
			requirement.AwaitedNodes = append(requirement.AwaitedNodes, e.listAwaitedNodes(voters, nodeName, isExcluded)...)
		}
	}
	if e.reports[nodeName] == nil || memberships[0] == nil {
		requirement.AwaitedNodes = append(requirement.AwaitedNodes, nodeName)
	}
	requirement.AwaitedNodes = sortUnique(requirement.AwaitedNodes)
	// Only a voter can win an election, so the longer log of another replica would prevent every election.
	for _, voter := range listVoters(memberships[0]) {
		if end := e.logEnds[voter.Node]; e.reports[voter.Node].GetReplicaId() == voter.ReplicaId && group.CompareLogEnds(end, requirement.LogEnd) > 0 {
			requirement.LogEnd, requirement.LogNode = end, voter.Node
		}
	}
	if len(requirement.AwaitedNodes) == 0 && group.CompareLogEnds(getStoredLogEnd(e.reports[nodeName]), requirement.LogEnd) >= 0 {
		return nil
	}
	return requirement
}

// canConfirmExclusions reports whether another voter has answered, and each that has holds the replica that memberships name.
// A voter without its replica may have been removed, and then hides the successor that stores a revocation.
func (e *evidence) canConfirmExclusions(nodeName string, memberships []*peerpb.Membership) (hasReport bool) {
	for _, voter := range listVoters(memberships...) {
		if report, hasReported := e.reports[voter.Node]; hasReported && voter.Node != nodeName {
			if report.GetReplicaId() != voter.ReplicaId {
				return false
			}
			hasReport = true
		}
	}
	return hasReport
}

// listAwaitedNodes returns the voters without a report, if they may have formed a majority by themselves or with nodeName.
func (e *evidence) listAwaitedNodes(voters []*peerpb.Member, nodeName string, isExcluded func(peerName string) bool) (nodes []string) {
	reportedCount := 0
	for _, voter := range voters {
		switch _, hasReported := e.reports[voter.Node]; {
		case voter.Node == nodeName:
		case hasReported:
			reportedCount++
		default:
			nodes = append(nodes, voter.Node)
		}
	}
	switch {
	case len(nodes) > len(voters)/2:
		return nodes
	case len(voters)-reportedCount > len(voters)/2:
		return slices.DeleteFunc(nodes, isExcluded)
	default:
		return nil
	}
}
