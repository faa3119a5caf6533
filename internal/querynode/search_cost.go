package querynode

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// searchCost is the querypb.SearchCost of one attempt, or of several. Every response has it, because only afterwards does a
// gateway know that a search was slow. An attempt therefore takes it from counters that it keeps anyway.
type searchCost struct {
	queueTime, cpuTime                 time.Duration
	listCount, entryCount, vectorCount int
}

func (c *searchCost) add(other searchCost) {
	c.queueTime += other.queueTime
	c.cpuTime += other.cpuTime
	c.listCount += other.listCount
	c.entryCount += other.entryCount
	c.vectorCount += other.vectorCount
}

func (c *searchCost) encode(method querypb.SearchMethod) *querypb.SearchCost {
	return &querypb.SearchCost{
		Method: method, QueueNs: uint64(c.queueTime), CpuNs: uint64(c.cpuTime),
		ListCount: uint64(c.listCount), EntryCount: uint64(c.entryCount), VectorCount: uint64(c.vectorCount),
	}
}
