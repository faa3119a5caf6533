package logcluster

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// fenceModel holds the write fences of a run. The producer of each gateway is a mirror, and its request IDs are the other writers.
type fenceModel struct {
	// issued[i] has epoch i, and the first element is the state of a new log.
	issued       []record.Fence
	acknowledged []acknowledgedFence
	// entries holds every entry that a follower has received, by its slot and term.
	entries map[entrySlot]map[uint64]observedEntry
}

func newFenceModel() *fenceModel {
	return &fenceModel{issued: []record.Fence{{}}, entries: map[entrySlot]map[uint64]observedEntry{}}
}

type entrySlot struct {
	groupIndex uint32
	index      uint64
}

type observedEntry struct {
	// previousTerm is the term of the preceding entry.
	previousTerm uint64
	// logTime is 0 unless the entry is a data entry.
	logTime time.Duration
	fences  []record.Fence
}

type acknowledgedFence struct {
	epoch uint64
	// position is the last position of shard that can precede the fence.
	shard    *shardModel
	position uint64
	time     time.Duration
}

// RunWithFences is Run for a collection whose write fence changes about every second.
func RunWithFences(seed uint64, trace func(line string)) (Result, error) {
	return runSchedule(seed, trace, func(c *cluster) { c.fences = newFenceModel() })
}

func (c *cluster) startFences() {
	for index, g := range c.gateways {
		g.producer = record.NewMirrorProducerID()
		g.producer[len(g.producer)-1] = byte(index)
	}
	c.RepeatEvent(c.parameters.faultPhaseDuration, 2*time.Second, func() {
		harness.DrawChoice(c.Random, c.gateways...).startFence(harness.DrawChoice(c.Random, record.ProducerID{}, record.AllProducers, c.gateways[0].producer, c.gateways[1].producer))
	})
}

// startFence sends a new fence to every log group. Like any write, it can be delayed, repeated or abandoned.
func (g *gateway) startFence(writer record.ProducerID) {
	fence := record.Fence{Epoch: uint64(len(g.fences.issued)), Writer: writer}
	g.fences.issued = append(g.fences.issued, fence)
	for _, s := range g.shards[:g.schema.LogGroupCount] {
		g.pending = append(g.pending, &write{Write: record.Write{WriteHeader: record.NewWriteFence(fence)}, id: -1, shard: s, startTime: g.Now})
	}
}

// checkFences requires that the producer of a committed write is admitted by the last fence that is known to precede the write, or by a later one.
func (c *cluster) checkFences(w *write) {
	for _, fence := range c.fences.acknowledged {
		isSameGroup := shard.GetLogGroup(w.shard.index, c.schema.LogGroupCount) == fence.shard.index
		if isSameGroup && w.startTime > fence.time || w.shard == fence.shard && w.position > fence.position {
			isAdmitted := slices.ContainsFunc(c.fences.issued[fence.epoch:], func(later record.Fence) bool { return later.AdmitsProducer(w.Producer) })
			harness.CheckCondition(isAdmitted, "write %d to shard %d has position %d, after the fence of epoch %d", w.id, w.shard.index, w.position, fence.epoch)
		}
	}
}

// observeEntries records the entries of a Raft message that a log node has received.
func (f *fenceModel) observeEntries(groupIndex uint32, message *raftpb.Message) {
	if message.GetType() != raftpb.MsgApp {
		return
	}
	previousTerm := message.GetLogTerm()
	for _, entry := range message.Entries {
		observed := observedEntry{previousTerm: previousTerm}
		if logentry.HoldsRecords(entry) {
			logTime, records, err := logentry.Decode(entry.Data, nil)
			harness.CheckNoError(err)
			observed.logTime, observed.fences = logTime, listFences(records)
		}
		slot := entrySlot{groupIndex, entry.GetIndex()}
		if f.entries[slot] == nil {
			f.entries[slot] = map[uint64]observedEntry{}
		}
		f.entries[slot][entry.GetTerm()], previousTerm = observed, entry.GetTerm()
	}
}

func listFences(records []logentry.Record) (fences []record.Fence) {
	for _, r := range records {
		for index := range r.WriteCount() {
			if header, _ := r.GetWrite(index); header.Kind == record.WriteFence {
				fences = append(fences, header.GetFence())
			}
		}
	}
	return fences
}

// getReplacementAge returns the log time that has passed since a mirror last began to replace the rows, in the log that
// ends with the entry of term at slot.
func (f *fenceModel) getReplacementAge(slot entrySlot, term uint64) (age time.Duration, isReplaced bool) {
	var entries []observedEntry
	for entry, exists := f.entries[slot][term]; exists; entry, exists = f.entries[slot][entry.previousTerm] {
		entries = append(entries, entry)
		slot.index--
	}
	var current record.Fence
	var logTime, replacementTime time.Duration
	for _, entry := range slices.Backward(entries) {
		logTime = max(logTime, entry.logTime)
		for _, fence := range entry.fences {
			if fence.Epoch <= current.Epoch {
				continue
			}
			if current.Epoch != 0 && !current.Writer.IsMirror() && fence.Writer.IsMirror() {
				replacementTime, isReplaced = entry.logTime, true
			}
			current = fence
		}
	}
	return logTime - replacementTime, isReplaced
}

// getReplacementTime returns the latest simulated time at which the last replacement of the rows of s can have begun, by the log
// time of the entries that n has applied. It is 0 without a replacement, and advances while the log time stands still in an outage.
func (n *logNode) getReplacementTime(s *shardModel) (replacementTime time.Duration) {
	if n.fences == nil {
		return 0
	}
	groupIndex := shard.GetLogGroup(s.index, n.schema.LogGroupCount)
	slot := entrySlot{groupIndex, n.machine.describeReplica(groupIndex).GetAppliedIndex()}
	for term := range n.fences.entries[slot] {
		if age, isReplaced := n.fences.getReplacementAge(slot, term); isReplaced {
			replacementTime = max(replacementTime, n.Now-age)
		}
	}
	return replacementTime
}

// precedesReplacement reports whether w is the write of a client, and was first sent before replacementTime.
func (w *write) precedesReplacement(replacementTime time.Duration) bool {
	return !w.Producer.IsMirror() && w.Kind == record.RowWrite && w.startTime < replacementTime
}
