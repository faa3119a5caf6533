package membership

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// This simulation runs the real records of absences, leases, witness check and election limit of three members. Raft and the
// calls between members are atomic steps of a model. One disk returns from any of its earlier copies, any number of times.

var (
	firstSeed     = flag.Uint64("seed", 1, "first seed of TestSimulation, and the seed of TestReplay")
	scheduleCount = flag.Int("schedules", 10000, "number of seeds that TestSimulation runs")
)

const simulatedStepCount = 80

var (
	branchExpiredLease  = harness.RegisterBranch("readmitted after the lease")
	branchWitnessed     = harness.RegisterBranch("readmitted through a witness")
	branchUndetectedOld = harness.RegisterBranch("started from an old copy")
	branchDetectedOld   = harness.RegisterBranch("old copy detected")
)

type simulatedDisk struct {
	state memberState
	// entries holds increasing terms. It is immutable.
	entries []uint64
}

func (d simulatedDisk) getLastEntry() *metapb.RaftEntryID {
	return &metapb.RaftEntryID{Term: d.entries[len(d.entries)-1], Index: uint64(len(d.entries))}
}

type simulatedMember struct {
	simulatedDisk
	id       uint64
	endpoint string
	// bootTime is the time of the machine's last boot, which also identifies it.
	bootTime time.Duration
	// isSilent is set while the machine is off, as opposed to only its process.
	isRunning, isVoting, isIsolated, isSilent, isRolledBack bool
	limit                                                   *electionLimit
}

type simulatedCluster struct {
	harness.World
	members []*simulatedMember
	// copies holds the earlier states of the disk of members[0].
	copies            []simulatedDisk
	acknowledgedTerms []uint64
	hasDetectedOld    bool
}

func (c *simulatedCluster) readBootTime(m *simulatedMember) clock.BootTime {
	return clock.BootTime{BootID: fmt.Sprint(m.bootTime), Elapsed: c.Now - m.bootTime}
}

func (c *simulatedCluster) updateState(m *simulatedMember, modify func(*memberState)) {
	if m.id == 1 {
		c.copies = append(c.copies, m.simulatedDisk)
	}
	m.state = m.state.copyForUpdate()
	modify(&m.state)
}

func (c *simulatedCluster) getThirdMember(a, b *simulatedMember) *simulatedMember {
	return c.members[6-a.id-b.id-1]
}

func canCall(a, b *simulatedMember) bool {
	return a != b && a.isRunning && b.isRunning && !a.isIsolated && !b.isIsolated
}

func sendsRaftMessages(a, b *simulatedMember) bool {
	return a.isVoting && !a.state.isExcluded(b.id) && (a.limit == nil || slices.Contains(a.limit.holderNames, b.endpoint))
}

// commitEntry elects the member with the later log, if the two can form a quorum.
func (c *simulatedCluster) commitEntry(a, b *simulatedMember) (isCommitted bool) {
	if !canCall(a, b) || !sendsRaftMessages(a, b) || !sendsRaftMessages(b, a) {
		return false
	}
	if isBehind(a.getLastEntry(), b.getLastEntry()) {
		a, b = b, a
	}
	harness.CheckCondition(slices.Equal(a.entries, c.acknowledgedTerms), "%s leads %s with the entries %v, expected %v", a.endpoint, b.endpoint, a.entries, c.acknowledgedTerms)
	c.acknowledgedTerms = append(slices.Clone(a.entries), a.getLastEntry().Term+1)
	c.TraceEvent("%s and %s commit", a.endpoint, b.endpoint)
	for _, m := range []*simulatedMember{a, b} {
		c.updateState(m, func(state *memberState) { state.SyncCounter++ })
		m.entries, m.limit = c.acknowledgedTerms, nil
	}
	return true
}

// announceCounter is ExchangeSyncCounter. A value of 0 only reads.
func (c *simulatedCluster) announceCounter(sender, receiver *simulatedMember, value uint64) {
	c.updateState(receiver, func(state *memberState) {
		state.PeerCounters[sender.id] = max(state.PeerCounters[sender.id], value)
		state.endAbsence(sender.id)
	})
}

// tryStart is waitForWitnesses.
func (c *simulatedCluster) tryStart(m *simulatedMember) {
	reports := map[string]peerReport{}
	for _, peer := range c.members {
		if canCall(m, peer) {
			c.announceCounter(m, peer, 0)
			reports[peer.endpoint] = peerReport{MemberStatus: &metapb.MemberStatus{Name: peer.endpoint, LastEntry: peer.getLastEntry()}}
			c.hasDetectedOld = c.hasDetectedOld || peer.state.PeerCounters[m.id] > m.state.SyncCounter
		}
	}
	c.RecordBranchIf(c.hasDetectedOld, branchDetectedOld)
	member := &Member{config: Config{Etcd: etcdserver.Config{ClientAddress: m.endpoint}}, service: &service{}}
	if !c.hasDetectedOld && member.checkWitnessesAnswered(m.state, m.state.PeerEndpoints, reports) == nil {
		c.TraceEvent("%s votes", m.endpoint)
		c.RecordBranchIf(m.isRolledBack, branchUndetectedOld)
		m.isVoting, m.limit = true, computeElectionLimit(m.getLastEntry(), m.state.PeerEndpoints, reports)
	}
}

// monitorPeer is recordAbsentPeers, confirmAbsences and readmitPeers for one peer.
func (c *simulatedCluster) monitorPeer(m, peer *simulatedMember) {
	third, now := c.getThirdMember(m, peer), c.readBootTime(m)
	if !canCall(m, peer) {
		hasQuorum := m.state.listAbsentPeers()[peer.id] == "" && c.commitEntry(m, third)
		c.updateState(m, func(state *memberState) {
			if hasQuorum {
				state.beginAbsence(peer.id, peer.endpoint, now)
			}
			if !peer.isRunning && !peer.isSilent && !peer.isIsolated && !m.isIsolated {
				state.makeAbsencePermanent(peer.id)
			}
			if canCall(m, third) {
				state.renewLeases(now)
			}
		})
	} else {
		c.updateState(m, func(state *memberState) { state.endAbsence(peer.id) })
	}
	if counter := m.state.AbsenceLeases[peer.id].UnconfirmedCounter; counter != 0 && canCall(m, third) && !c.DrawFault(0.3) {
		c.announceCounter(m, third, counter)
		c.updateState(m, func(state *memberState) { state.confirmAbsence(peer.id, counter, now) })
	}
	requiredCounter, hasExpired := m.state.ReturnedPeers[peer.id], m.state.hasExpiredLease(peer.id, now)
	if requiredCounter == 0 {
		return
	}
	c.updateState(m, func(state *memberState) { state.SyncCounter = max(state.SyncCounter, requiredCounter) })
	if !hasExpired && canCall(m, third) && !c.DrawFault(0.3) {
		c.RecordBranch(branchWitnessed)
		c.announceCounter(m, third, m.state.SyncCounter)
	} else if c.RecordBranchIf(hasExpired, branchExpiredLease); !hasExpired {
		return
	}
	c.updateState(m, func(state *memberState) { state.readmitPeer(peer.id) })
}

// runMembers lets each running member take some of its periodic steps.
func (c *simulatedCluster) runMembers(probability float64) {
	for _, index := range c.Random.Perm(len(c.members) * len(c.members)) {
		m, peer := c.members[index/len(c.members)], c.members[index%len(c.members)]
		switch {
		case !m.isRunning || m == peer || c.hasDetectedOld || c.Random.Float64() >= probability:
		case !m.isVoting:
			c.tryStart(m)
		default:
			c.monitorPeer(m, peer)
			if c.commitEntry(m, peer) && c.Random.IntN(8) == 0 {
				c.announceCounter(m, peer, m.state.SyncCounter)
			}
		}
	}
}

func (c *simulatedCluster) stopMember(m *simulatedMember, isClean, losesPower bool) {
	c.TraceEvent("%s stops; clean: %t, without power: %t", m.endpoint, isClean, losesPower)
	if isClean {
		c.updateState(m, (*memberState).resolveLeasesAtStop)
	}
	m.isRunning, m.isVoting, m.isSilent = false, false, losesPower
}

func (c *simulatedCluster) launchMember(m *simulatedMember) {
	if c.TraceEvent("%s starts", m.endpoint); m.isSilent {
		m.bootTime = c.Now
	}
	m.isRunning, m.isSilent = true, false
	c.updateState(m, func(state *memberState) { state.resolveLeasesAtStart(c.readBootTime(m)) })
}

func (c *simulatedCluster) isolateMember(isolated *simulatedMember) {
	c.TraceEvent("only %s is isolated", isolated.endpoint)
	for _, m := range c.members {
		m.isIsolated = m == isolated
	}
}

func (c *simulatedCluster) rollBackDisk() {
	if m := c.members[0]; len(c.copies) > 0 {
		index := max(len(c.copies)-1-c.Random.IntN(harness.DrawChoice(c.Random, 8, 16, 64)), 0)
		c.TraceEvent("%s returns from copy %d of %d", m.endpoint, index, len(c.copies))
		m.simulatedDisk, m.isRolledBack = c.copies[index], true
	}
}

func (c *simulatedCluster) injectFault() {
	switch m, kind := harness.DrawChoice(c.Random, c.members...), c.Random.IntN(8); {
	case !m.isRunning:
		c.launchMember(m)
	case kind < 3:
		c.isolateMember(m)
	case kind == 3:
		m.isIsolated = !m.isIsolated
		c.TraceEvent("%s is isolated: %t", m.endpoint, m.isIsolated)
	case kind < 6:
		c.stopMember(m, c.Random.IntN(3) == 0, c.Random.IntN(2) == 0)
	default:
		c.isolateMember(m)
		c.stopMember(c.members[0], false, c.Random.IntN(2) == 0)
		c.rollBackDisk()
		c.launchMember(c.members[0])
	}
}

func newSimulatedCluster(seed uint64, trace func(string)) *simulatedCluster {
	c, endpoints := &simulatedCluster{World: harness.NewWorld(seed, trace), acknowledgedTerms: []uint64{1}}, []string{"a", "b", "c"}
	for index, endpoint := range endpoints {
		state := memberState{MemberID: uint64(index + 1), PeerEndpoints: slices.Delete(slices.Clone(endpoints), index, index+1)}
		c.members = append(c.members, &simulatedMember{
			simulatedDisk: simulatedDisk{state, c.acknowledgedTerms}, id: state.MemberID, endpoint: endpoint, isRunning: true, isVoting: true,
		})
	}
	return c
}

// simulateMembers implements harness.Simulation. A run ends once an old disk is detected, because that member never votes with it.
func simulateMembers(seed uint64, trace func(string)) (_ harness.BranchCounts, err error) {
	c := newSimulatedCluster(seed, trace)
	defer c.RecoverViolation(seed, &err)
	for step := 0; step < simulatedStepCount && !c.hasDetectedOld; step++ {
		c.injectFault()
		c.AdvanceClock(harness.DrawChoice(c.Random, time.Second, time.Second, time.Second, absenceLeaseDuration, maxLeasedAbsence))
		c.runMembers(harness.DrawChoice(c.Random, 0, 0.5, 1))
	}
	return c.BranchCounts, nil
}

func TestSimulation(t *testing.T) {
	total := harness.BranchCounts{}
	require.NoError(t, harness.RunSeeds(*firstSeed, *scheduleCount, simulateMembers, total.Add))
	total.CheckAllReached(t)
}

func TestReplay(t *testing.T) { harness.CheckReplay(t, *firstSeed, simulateMembers) }

func TestPinnedSeeds(t *testing.T) { harness.CheckPinnedSeeds(t, simulateMembers) }

// Member b is cut off for silenceDuration. Then either c is lost and b returns, or a restarts.
func TestTwoMembersServeBesideASilentOne(t *testing.T) {
	loseWitness := func(c *simulatedCluster) {
		c.stopMember(c.members[2], false, true)
		c.members[1].isIsolated = false
		c.AdvanceClock(absenceLeaseDuration)
	}
	restart := func(isClean, losesPower bool, downtime time.Duration) func(*simulatedCluster) {
		return func(c *simulatedCluster) {
			c.stopMember(c.members[0], isClean, losesPower)
			c.AdvanceClock(downtime)
			c.launchMember(c.members[0])
		}
	}
	for name, test := range map[string]struct {
		silenceDuration time.Duration
		injectFault     func(*simulatedCluster)
		serves          bool
	}{
		"return from a partition":      {time.Minute, loseWitness, true},
		"return from a long partition": {maxLeasedAbsence, loseWitness, false},
		"crash":                        {time.Minute, restart(false, false, absenceLeaseDuration-time.Second), true},
		"crash with a late restart":    {time.Minute, restart(false, false, absenceLeaseDuration), false},
		"clean stop and reboot":        {time.Minute, restart(true, true, time.Hour), true},
		"power loss":                   {time.Minute, restart(false, true, time.Second), false},
		"power loss after a long time": {maxLeasedAbsence, restart(false, true, time.Hour), true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSimulatedCluster(1, nil)
			c.IsHealed, c.members[1].isIsolated = true, true
			c.runMembers(1)
			c.AdvanceClock(test.silenceDuration)
			c.runMembers(1)
			test.injectFault(c)
			entryCount := len(c.acknowledgedTerms)
			for range 3 {
				c.runMembers(1)
			}
			require.Equal(t, test.serves, len(c.acknowledgedTerms) > entryCount)
		})
	}
}

// The disk returns to an earlier copy, and later to the abandoned one, whose last increments of the counter were never announced.
func TestReadmissionRevealsAnAbandonedCopyWithTheRecord(t *testing.T) {
	c := newSimulatedCluster(1, nil)
	c.IsHealed = true
	member, absent, witness := c.members[0], c.members[1], c.members[2]
	restartFrom := func(disk simulatedDisk) {
		c.stopMember(member, false, false)
		member.simulatedDisk = disk
		c.launchMember(member)
		c.tryStart(member)
	}
	c.isolateMember(absent)
	c.monitorPeer(member, absent)
	c.stopMember(member, true, false)
	earlierCopy := member.simulatedDisk
	restartFrom(earlierCopy)
	for range 3 {
		require.True(t, c.commitEntry(member, witness))
	}
	abandonedCopy := member.simulatedDisk

	restartFrom(earlierCopy)
	absent.isIsolated = false
	require.True(t, c.commitEntry(member, witness))
	c.monitorPeer(member, absent)
	require.True(t, c.commitEntry(member, absent))
	c.isolateMember(absent)
	restartFrom(abandonedCopy)
	require.True(t, c.hasDetectedOld)
}

// The witness commits entries but stores no sync counter, as with a slow disk. The second absence therefore stays unconfirmed.
func TestUnconfirmedAbsenceKeepsTheWitnessOfAPermanentRecord(t *testing.T) {
	c := newSimulatedCluster(1, nil)
	c.IsHealed = true
	member, absent, witness := c.members[0], c.members[1], c.members[2]
	c.stopMember(absent, false, false)
	c.monitorPeer(member, absent)
	c.monitorPeer(member, absent)
	require.Contains(t, member.state.AbsentPeers, absent.id)
	copyWithRecord := member.simulatedDisk

	c.launchMember(absent)
	c.tryStart(absent)
	c.isolateMember(absent)
	c.updateState(member, func(state *memberState) { state.beginAbsence(absent.id, absent.endpoint, c.readBootTime(member)) })
	c.isolateMember(witness)
	c.AdvanceClock(absenceLeaseDuration)
	c.monitorPeer(member, absent)
	c.monitorPeer(absent, member)
	c.commitEntry(member, absent)

	c.isolateMember(absent)
	c.stopMember(member, false, false)
	member.simulatedDisk = copyWithRecord
	c.launchMember(member)
	c.tryStart(member)
	require.True(t, member.isVoting)
	require.Equal(t, c.acknowledgedTerms, member.entries, "the old copy votes without an acknowledged entry")
}

const leaseFile = "metanode/membership/absence_lease.go"

var mutations = []harness.Mutation{
	harness.Mutate("peer readmitted before the expiry", leaseFile, "now.Elapsed >= lease.ExpiryTime", "now.Elapsed >= lease.StartTime"),
	harness.Mutate("permanent record expires", leaseFile, "return isLeased && now", "return !isLeased || now"),
	harness.Mutate("record counts without its confirmation", leaseFile, "lease.UnconfirmedCounter = endpoint, s.SyncCounter", "lease.UnconfirmedCounter = endpoint, 0"),
	harness.Mutate("start relies on an expired lease", leaseFile, " && now.Elapsed < lease.ExpiryTime", ""),
	harness.Mutate("start relies on the lease of another boot", leaseFile, "lease.BootID == now.BootID && ", ""),
	harness.Mutate("restarted member votes at once", "metanode/membership/witness.go", "len(awaitedEndpoints) == 0 ||", "len(awaitedEndpoints) <= 1 ||"),
}

func TestMutationsMatchTheSource(t *testing.T) { harness.CheckMutationsMatch(t, mutations) }

func TestMutationsAreDetected(t *testing.T) {
	harness.CheckMutationsAreDetected(t, mutations, "-schedules=200000")
}
