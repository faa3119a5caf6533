package logcluster

import (
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

var faultKinds = []func(*cluster){
	(*cluster).crashNode, (*cluster).crashAllNodes, (*cluster).stopNode, (*cluster).pauseNode,
	(*cluster).cutLink, (*cluster).splitNetwork, (*cluster).moveGroup, (*cluster).restartConsumer,
	(*cluster).eraseDisk, (*cluster).loseSyncs, (*cluster).detachDisk, (*cluster).detachAllDisks,
	(*cluster).loseQuorum, (*cluster).closeProducer, (*cluster).loseSyncsAndWitness, (*cluster).cutMetadata,
}

// drawFaultKinds returns a multiset, so that a run has few kinds and repeats them.
func (c *cluster) drawFaultKinds() (kinds []func(*cluster)) {
	for range 2 + c.Random.IntN(5) {
		kinds = append(kinds, harness.DrawChoice(c.Random, faultKinds...))
	}
	return kinds
}

// injectFault does nothing during a recovery, whose check relies on nodes that have returned to stay.
func (c *cluster) injectFault() {
	if c.operator.isRunning || c.operator.hasReplaced {
		return
	}
	c.result.FaultCount++
	harness.DrawChoice(c.Random, c.parameters.faults...)(c)
}

// drawMachine prefers leaders.
func (c *cluster) drawMachine() *machine {
	if leader := c.drawLeader(c.Random.Uint32N(c.schema.LogGroupCount)); leader != nil && c.Random.IntN(2) == 0 {
		return leader
	}
	return harness.DrawChoice(c.Random, c.machines...)
}

func (c *cluster) drawFaultDuration() time.Duration {
	return c.DrawDuration(harness.DrawChoice(c.Random, maxFaultDuration/10, maxFaultDuration))
}

func (c *cluster) crashNode() { c.drawMachine().restart(c.drawFaultDuration()) }

func (c *cluster) crashAllNodes() {
	for _, m := range c.machines {
		m.restart(c.drawFaultDuration())
	}
}

// stopNode is SIGTERM, with a SIGKILL that may come before the transfers have ended.
func (c *cluster) stopNode() {
	m := c.drawMachine()
	if n := m.node; n != nil {
		c.TraceEvent("%s: stop", m.name)
		n.host.BeginShutdown()
		for g := range n.host.Catalog.ListGroups() {
			g.GetWorker().Post(func() { g.ContinueShutdown() })
		}
		n.scheduleHandler(c.DrawDuration(maxBreakDelay), func() { m.restart(c.drawFaultDuration()) })
	}
}

func (c *cluster) pauseNode() {
	if m := c.drawMachine(); m.node != nil {
		m.node.pause(c.drawFaultDuration())
		c.TraceEvent("%s: pause until %s", m.name, m.node.resumeTime)
	}
}

// cutLink cuts the connections in one direction, from a log node or a client.
func (c *cluster) cutLink() {
	client, server := c.Random.IntN(c.endpointCount), c.drawMachine()
	c.cutUntil[client][server.endpoint] = c.Now + c.drawFaultDuration()
	c.TraceEvent("network: cut from endpoint %d to %s until %s", client, server.name, c.cutUntil[client][server.endpoint])
}

// splitNetwork separates some log nodes from the others. The clients reach all.
func (c *cluster) splitNetwork() {
	side, endTime := uint(1)<<c.drawMachine().endpoint, c.Now+c.drawFaultDuration()
	if c.Random.IntN(2) == 0 {
		side |= c.Random.UintN(1 << len(c.machines))
	}
	c.TraceEvent("network: split off %06b until %s", side, endTime)
	for client := range c.machines {
		for server := range c.machines {
			if side>>client&1 != side>>server&1 {
				c.cutUntil[client][server] = max(c.cutUntil[client][server], endTime)
			}
		}
	}
}

// cutMetadata separates one running log node, or all, from the meta nodes. A peer sometimes pauses for long enough to be
// excluded without them, and then returns to witness a loss.
func (c *cluster) cutMetadata() {
	duration := harness.DrawChoice(c.Random, maxFaultDuration, 3*maxFaultDuration)
	for _, m := range harness.DrawChoice(c.Random, c.machines, []*machine{c.drawMachine()}) {
		m.metadataCutUntil = c.Now + duration
	}
	if m := c.drawMachine(); m.node != nil && duration > maxFaultDuration {
		pauseDuration := maxFaultDuration + c.DrawDuration(maxFaultDuration)
		m.node.pause(pauseDuration)
		c.ScheduleEvent(pauseDuration+c.DrawDuration(time.Second)-time.Second/2, func() {
			if !c.IsHealed && !c.operator.isRunning && !c.operator.hasReplaced {
				c.loseSyncsAndWitness()
			}
		})
	}
}

func (c *cluster) restartConsumer() {
	if index := c.Random.IntN(len(c.shards)); c.Random.IntN(2) == 0 {
		c.readers[index].restart()
	} else {
		c.owners[index].restart()
	}
}

func (c *cluster) closeProducer() { harness.DrawChoice(c.Random, c.gateways...).closeProducer() }

// beginDiskLoss reports whether every group can survive the loss of one disk, which the caller must then cause.
func (c *cluster) beginDiskLoss() bool {
	if c.isDiskDetached || c.isDiskLossPending {
		return false
	}
	for groupIndex := range c.schema.LogGroupCount {
		if c.hasLostDisk && !c.isRepaired(groupIndex) {
			return false
		}
	}
	c.RecordBranchIf(c.hasLostDisk, branchSecondDiskLoss)
	c.hasLostDisk = true
	return true
}

// isRepaired reports whether the group's latest membership is durable on all of its replicas, and no node has a
// reason to change it.
func (c *cluster) isRepaired(groupIndex uint32) bool {
	var latest *peerpb.ReplicaDescription
	for _, m := range c.machines {
		if m.node == nil || m.node.wal.syncing != nil || slices.ContainsFunc(m.node.links, (*link).hasOutdatedDisk) || m.mayFailLateCheck() {
			return false
		}
		g := m.getGroup(groupIndex)
		if g == nil {
			continue
		}
		replica := group.DescribeReplica(g)
		if group.DescribeUnappliedEntries(g, replica) != nil || len(replica.UnappliedMemberships) > 0 || replica.Requirement != nil {
			return false
		}
		if replica.AppliedIndex > latest.GetAppliedIndex() {
			latest = replica
		}
	}
	return c.areVotersIntact(groupIndex, latest.GetMembership())
}

// mayFailLateCheck reports whether a returning peer may yet show that the running node's disk is old.
func (m *machine) mayFailLateCheck() bool {
	return m.mayHaveOldDisk() && m.node.counters.HasUnconfirmedStarts()
}

// hasOutdatedDisk reports whether the link's node takes an earlier disk for the peer's current one.
func (l *link) hasOutdatedDisk() bool {
	disk := l.peer.GetDisk()
	return disk != nil && disk != l.node.getMachine(l.peer.GetName()).registered
}

func (c *cluster) eraseDisk() {
	if m := c.drawMachine(); c.beginDiskLoss() {
		m.restart(c.drawFaultDuration())
		m.volume = c.createVolume()
		c.RecordBranch(branchEmptyDisk)
	}
}

// loseSyncs stands for a disk that has confirmed writes which it then lost, and for a restored copy.
func (c *cluster) loseSyncs() {
	if m := c.drawMachine(); c.beginDiskLoss() {
		m.restart(c.drawFaultDuration())
		m.lostFrameCount = 1 + c.Random.IntN(harness.DrawChoice(c.Random, 2, 8, 64))
	}
}

func (c *cluster) detachDisk() { c.detachDisks(c.drawMachine()) }

func (c *cluster) detachAllDisks() { c.detachDisks(c.machines...) }

// detachDisks restarts machines without their volumes, and later again with them.
func (c *cluster) detachDisks(machines ...*machine) {
	// A node's first start registers whichever disk it finds, so that disk's removal would be a loss.
	if slices.ContainsFunc(machines, func(m *machine) bool { return m.registered == nil }) || !c.beginDiskLoss() {
		return
	}
	c.isDiskDetached = true
	for _, m := range machines {
		c.TraceEvent("%s: detach store %d", m.name, m.volume.storeID)
		m.restart(c.DrawDuration(maxBreakDelay))
		m.detached, m.volume = m.volume, c.createVolume()
	}
	c.ScheduleEvent(c.DrawDuration(maxFaultDuration), func() {
		c.isDiskDetached = false
		for _, m := range machines {
			m.restart(c.DrawDuration(maxBreakDelay))
			m.volume, m.detached = m.detached, nil
		}
	})
}
