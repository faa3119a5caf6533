package logcluster

import (
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// fenceModel holds the write fences of a run. The producer of each gateway is a mirror, and its request IDs are the other writers.
type fenceModel struct {
	// issued[i] has epoch i, and the first element is the state of a new log.
	issued       []record.Fence
	acknowledged []acknowledgedFence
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
	return runSchedule(seed, trace, func(c *cluster) { c.fences = &fenceModel{issued: []record.Fence{{}}} })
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

// mayPrecedeReplacement reports whether the log may refuse w as older than a mirror that has replaced the rows. Log time stands
// still during an outage, so that can apply to any retried write of a client once a mirror's fence has followed another fence.
func (c *cluster) mayPrecedeReplacement(w *write) bool {
	if c.fences == nil || w.Producer.IsMirror() || w.Kind != record.RowWrite || c.Now == w.startTime {
		return false
	}
	firstClosing := slices.IndexFunc(c.fences.issued, func(fence record.Fence) bool { return fence.Epoch != 0 && !fence.Writer.IsMirror() })
	return firstClosing > 0 && slices.ContainsFunc(c.fences.issued[firstClosing:], func(fence record.Fence) bool { return fence.Writer.IsMirror() })
}
