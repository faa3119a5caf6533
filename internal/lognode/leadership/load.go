package leadership

import (
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/lognode/outlier"
)

// Balancer connects the groups that a node leads to its outlier detector, and limits how many of them a slow node
// transfers. Times are uptimes. The zero value is ready, and it is safe for concurrent use.
type Balancer struct {
	// LedGroupCount is the number of groups whose serving leader is on the node.
	LedGroupCount atomic.Int64

	mutex    sync.Mutex
	detector outlier.Detector
	// sample accumulates the groups' reports since sampleTime.
	sample     outlier.Load
	sampleTime time.Duration
	// Until transferDeadline, transferCount more groups may move to peers that are far faster than slowLoad.
	transferCount     int
	transferDeadline  time.Duration
	slowLoad          outlier.Load
	maxSuccessorBytes int64
}

// transferIntervalCount is the number of sample intervals after which unused transfers expire.
const transferIntervalCount = 5

// maxReplayLatency is the longest commit latency that paced replay explains. Replay yields before any leadership does.
const maxReplayLatency = 250 * time.Millisecond

// AddLoad adds one group's report to the current sample.
func (b *Balancer) AddLoad(load outlier.Load) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sample.Add(load)
}

// CloseSample must be called once per interval. It returns the number of groups that the node should now transfer.
func (b *Balancer) CloseSample(now, interval time.Duration, isReplaying bool, peers []outlier.Load) (transferCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// While the whole process stalls, writes wait in its sockets, where only a late tick reveals them.
	b.sample.Add(outlier.Load{MaxLatency: now - b.sampleTime - interval})
	if isReplaying && b.sample.MaxLatency <= maxReplayLatency {
		peers = nil
	}
	if transferCount = b.detector.AddSample(now, b.sample, peers, int(b.LedGroupCount.Load())); transferCount > 0 {
		b.transferCount, b.transferDeadline, b.slowLoad = transferCount, now+transferIntervalCount*interval, b.detector.GetLoad()
		b.maxSuccessorBytes = b.slowLoad.GetMaxSuccessorBytes(peers)
	}
	b.sample, b.sampleTime = outlier.Load{}, now
	return transferCount
}

// GetLoad returns the node's recent load, and whether transferred groups must not return yet.
func (b *Balancer) GetLoad(now time.Duration) (load outlier.Load, isReturnDelayed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.detector.GetLoad(), b.detector.IsReturnDelayed(now)
}

// TakeTransfer returns raft.None unless the node is transferring groups. Otherwise it returns the result of
// findSuccessor, which receives the test of a peer's load, and counts a transfer if that is a replica.
func (b *Balancer) TakeTransfer(now time.Duration, findSuccessor func(isSuitable func(outlier.Load) bool) uint64) uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.transferCount == 0 || now > b.transferDeadline {
		return raft.None
	}
	successor := findSuccessor(func(peer outlier.Load) bool {
		return b.slowLoad.IsFarSlowerThan(peer) && peer.CommittedBytes < b.maxSuccessorBytes
	})
	if successor != raft.None {
		b.transferCount--
	}
	return successor
}
