package logcluster

import (
	"cmp"
	"errors"

	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// docs/design.md names the one old disk that is undetectable: it has lost only writes that the meta nodes had
// not recorded, and every peer that saw those writes is absent. The simulation avoids that case where it can predict
// it, and otherwise ends the run when the case arises.

// errUndetectable ends a run without a violation.
var errUndetectable = errors.New("an old disk has become undetectable")

// maxLeaderlessTicks is the time after which a restarted leader regards a silent voter as absent.
const maxLeaderlessTicks = 20

// unannouncedLoss describes a node whose disk has lost writes that no peer has a sync counter for.
type unannouncedLoss struct {
	// heads holds each shard's committed head at the time of the loss. The node is safe once it has applied them.
	heads []uint64
	// leaderIDs holds the first leader that the node has seen of each group.
	leaderIDs []uint64
	tickCount int
}

// rollBackVolume removes the last frames of the volume, unless no witness of their announcement would answer.
func (m *machine) rollBackVolume() {
	v, recordedCounter := m.volume, m.registeredCounter
	for _, witness := range m.listWitnesses() {
		if counter := witness.counters.Get(m.name); counter.StoreId == v.storeID {
			recordedCounter = max(recordedCounter, counter.Value)
		}
	}
	frameCount := max(len(v.frameEnds)-1-m.Random.IntN(harness.DrawChoice(m.Random, 2, 8, 64)), 0)
	if uint64(frameCount) >= recordedCounter && uint64(frameCount) < v.announcedCounter {
		return
	}
	m.TraceEvent("%s: the disk returns with %d of %d frames", m.name, frameCount, len(v.frameEnds))
	v.rollBack(frameCount)
	if uint64(frameCount) >= recordedCounter && v.hasLed {
		m.RecordBranch(branchUnannouncedLoss)
		m.loss = &unannouncedLoss{leaderIDs: make([]uint64, m.schema.LogGroupCount)}
		for _, s := range m.shards {
			m.loss.heads = append(m.loss.heads, s.committedHead)
		}
	}
}

// followLoss ends the run if the peer that holds the lost writes may be absent from an election that the node joins.
func (m *machine) followLoss() {
	isCaughtUp := true
	for index := range m.loss.leaderIDs {
		g := m.getGroup(uint32(index))
		if g == nil {
			continue
		}
		leaderID, firstLeaderID := group.GetStatus(g).LeaderID, &m.loss.leaderIDs[index]
		if *firstLeaderID = cmp.Or(*firstLeaderID, leaderID); leaderID != *firstLeaderID || leaderID == raft.None && m.loss.tickCount >= maxLeaderlessTicks {
			panic(errUndetectable)
		}
		for slot, position := range group.DescribeReplica(g).AppliedPositions {
			isCaughtUp = isCaughtUp && leaderID != raft.None && position >= m.loss.heads[index+slot*len(m.loss.leaderIDs)]
		}
	}
	if isCaughtUp && m.loss.tickCount > 0 {
		m.loss = nil
	}
}
