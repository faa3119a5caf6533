//go:build !race

package logcluster

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const scriptSeedCount = 100

// scriptedCluster has three machines and one shard for each group. Only the script causes faults and writes.
type scriptedCluster struct {
	*cluster
	gateway *gateway
	// registries is parallel to machines, and describes their first processes.
	registries []*prometheus.Registry
}

// runScript calls script for each seed, once machine i%3 leads group i.
func runScript(t *testing.T, groupCount uint32, script func(*scriptedCluster)) {
	t.Parallel()
	require.NoError(t, harness.RunSeeds(*firstSeed, scriptSeedCount, func(seed uint64, trace func(string)) (_ struct{}, err error) {
		c := &scriptedCluster{cluster: &cluster{World: harness.NewWorld(seed, trace), objects: objectstore.NewMemory()}}
		defer c.RecoverViolation(seed, &err)
		c.startMachines(groupCount)
		script(c)
		c.finishSteps()
		return struct{}{}, nil
	}, func(struct{}) {}))
}

func (c *scriptedCluster) startMachines(groupCount uint32) {
	c.IsHealed, c.parameters = true, c.drawParameters()
	c.parameters.maxLatency, c.parameters.maxSyncDuration, c.parameters.sealInterval = 5*time.Millisecond, 5*time.Millisecond, time.Second
	c.parameters.limits.QueuedBytes, c.parameters.limits.DiskReserveBytes = 1<<30, 16<<20
	c.schema = &metapb.Collection{
		Id: collectionID, Dimension: uint32(space.Dimension), LogGroupCount: groupCount, ShardCount: groupCount, SealIntervalNs: int64(c.parameters.sealInterval),
	}
	c.operator, c.metadata.placement = &operator{cluster: c.cluster}, &metapb.Placement{}
	for index := range groupCount {
		nodes := []string{fmt.Sprint("log-", index%3), fmt.Sprint("log-", (index+1)%3), fmt.Sprint("log-", (index+2)%3)}
		c.metadata.placement.Groups = append(c.metadata.placement.Groups, &metapb.GroupPlacement{InitialNodes: nodes, Nodes: nodes})
		c.shards = append(c.shards, newShardModel(index))
	}
	c.publishCatalog()
	for _, name := range c.metadata.placement.Groups[0].Nodes {
		c.machines = append(c.machines, &machine{cluster: c.cluster, name: name, endpoint: c.addEndpoint(), volume: c.createVolume()})
	}
	for _, m := range c.machines {
		registry := prometheus.NewRegistry()
		c.metrics, c.registries = group.NewMetrics(promauto.With(registry)), append(c.registries, registry)
		m.start()
	}
	c.gateway = &gateway{process: process{cluster: c.cluster, endpoint: c.addEndpoint()}}
	c.gateway.repeatHandler(retryInterval, c.gateway.sendDueWrites)
	for index := range groupCount {
		c.advanceUntil("the preferred machine leads", func() bool { return c.drawLeader(index) == c.machines[index%3] })
	}
}

func (c *scriptedCluster) advanceUntil(description string, condition func() bool) {
	for deadline := c.Now + convergenceTimeout; !condition(); c.AdvanceClock(time.Millisecond) {
		harness.CheckCondition(c.Now < deadline, "timed out waiting until %s", description)
	}
}

// createWrite returns an unsent insert of one row.
func (c *scriptedCluster) createWrite(shardIndex uint32) *write {
	s := c.shards[shardIndex]
	w := &write{id: len(s.writes), shard: s, startTime: c.Now, earlierHead: s.committedHead}
	w.Producer, w.PayloadHash = record.ProducerID{1, byte(w.id), byte(w.id >> 8)}, uint64(w.id)
	w.Rows = []record.Row{{Key: c.gateway.drawKey(), Vector: vector.AsBytes([]float32{float32(w.id), 0})}}
	s.writes = append(s.writes, w)
	return w
}

// sendWrite makes one attempt.
func (c *scriptedCluster) sendWrite(m *machine, w *write) {
	c.gateway.sendWrites(m, w.shard, []*write{w})
}

// commitWrite retries w until it is acknowledged.
func (c *scriptedCluster) commitWrite(w *write) (position uint64) {
	w.nextAttemptTime, c.gateway.pending = c.Now, append(c.gateway.pending, w)
	c.advanceUntil("the write is acknowledged", func() bool { return w.isAcknowledged })
	return w.position
}

// readHead asks m for the confirmed head of shard 0.
func (c *scriptedCluster) readHead(m *machine) (response *logpb.ReadHeadsResponse) {
	call := m.node.host.StartHeadsCall(&logpb.ReadHeadsRequest{CollectionId: collectionID, Shards: []uint32{0}})
	c.advanceUntil(m.name+" answers", func() bool {
		addAnswers(call.Completed(), call.AddAnswer)
		response, _ = call.TakeResponse()
		return response != nil
	})
	return response
}

// readCounter ignores labelValue for a counter without a label.
func (c *scriptedCluster) readCounter(m *machine, name, labelValue string) float64 {
	families, err := c.registries[m.endpoint].Gather()
	harness.CheckNoError(err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == name && (len(metric.Label) == 0 || metric.Label[0].GetValue() == labelValue) {
				return metric.Counter.GetValue()
			}
		}
	}
	panic("no counter " + name)
}

func (m *machine) crash() { m.restart(math.MaxInt64 / 2) }
