package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const largeDisk = 1 << 50

var testLimits = Limits{
	BacklogBytes: 100 << 20, ShardBacklogBytes: 100 << 20, QueuedBytes: 8 << 20,
	DiskReserveBytes: 10 << 20, StoredEntryCount: 1600, QueryLag: time.Second,
}

// stalledNode is a log node whose checkpoints never advance.
type stalledNode struct {
	shardBytes      [3][4]int64
	collectionBytes [3]int64
	nodeBytes       int64
	// Each admitted byte takes copyCount bytes of the disk, which other nodes share.
	diskBytes, copyCount int64
}

func (n *stalledNode) getFreeDiskBytes() int64 { return n.diskBytes - n.copyCount*n.nodeBytes }

func (n *stalledNode) offerRecord(limits Limits, collection, shard int, size int64) Reason {
	reason := limits.CheckRecord(&State{
		Backlog:       Usage{n.shardBytes[collection][shard], n.collectionBytes[collection], n.nodeBytes},
		FreeDiskBytes: n.getFreeDiskBytes(),
	}, size)
	if reason == Admitted {
		n.shardBytes[collection][shard] += size
		n.collectionBytes[collection] += size
		n.nodeBytes += size
	}
	return reason
}

func (n *stalledNode) fillShard(collection, shard int, size int64) (reason Reason) {
	for reason == Admitted {
		reason = n.offerRecord(testLimits, collection, shard, size)
	}
	return reason
}

func TestHotShardAndHotCollectionLeaveRoomForOthers(t *testing.T) {
	for expected, diskBytes := range map[Reason]int64{NodeBacklog: largeDisk, DiskSpace: 60 << 20} {
		node := stalledNode{diskBytes: diskBytes, copyCount: 1}
		require.Equal(t, expected, node.fillShard(0, 0, 1000))
		for shard := range 4 {
			node.fillShard(0, shard, 1000)
		}
		node.fillShard(1, 0, 1000)
		require.Greater(t, node.shardBytes[0][0], node.nodeBytes*2/3, "a lone shard may use most of the budget")
		require.Greater(t, node.shardBytes[0][1], node.nodeBytes/20, "the hot shard's neighbor")
		require.Greater(t, node.shardBytes[1][0], node.nodeBytes/20, "another collection")
	}
}

func TestEndlessStallKeepsLimitsAndDeleteHeadroom(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxSize = 100_000
		node := stalledNode{diskBytes: rapid.Int64Range(11<<20, 1<<30).Draw(t, "disk"), copyCount: rapid.Int64Range(1, 6).Draw(t, "copies")}
		for range rapid.IntRange(1, 30).Draw(t, "steps") {
			collection, shard := rapid.IntRange(0, 2).Draw(t, "collection"), rapid.IntRange(0, 3).Draw(t, "shard")
			node.fillShard(collection, shard, rapid.Int64Range(5000, maxSize).Draw(t, "size"))
			require.LessOrEqual(t, node.nodeBytes, testLimits.BacklogBytes+maxSize)
			require.Greater(t, node.getFreeDiskBytes(), testLimits.DiskReserveBytes-node.copyCount*maxSize)
			require.Equal(t, Admitted, node.offerRecord(testLimits.RelaxForDeletes(), collection, shard, 100))
		}
	})
}

func TestReasons(t *testing.T) {
	for name, test := range map[string]struct {
		state                          State
		size                           int64
		expectedInsert, expectedDelete Reason
	}{
		"record larger than every limit": {State{}, 1 << 30, Admitted, Admitted},
		"second large record":            {State{Backlog: Usage{1, 1, 1}}, 1 << 30, ShardBacklog, ShardBacklog},
		"hot shard in the queue":         {State{Queued: Usage{6600 << 10, 6600 << 10, 6600 << 10}}, 1, Queue, Admitted},
		"its neighbor":                   {State{Queued: Usage{1000, 6600 << 10, 6600 << 10}}, 1, Admitted, Admitted},
		"entry index":                    {State{StoredEntries: Usage{Node: 1600}}, 1, StoredEntries, Admitted},
		"query lag":                      {State{QueryLag: 2 * time.Second}, 1, QueryLag, Admitted},
		"long query lag":                 {State{QueryLag: time.Minute}, 1, QueryLag, QueryLag},
		"full replica disk":              {State{ReplicaFreeDiskBytes: 9 << 20}, 1, Admitted, Admitted},
		"full replica disk in a stall":   {State{ReplicaFreeDiskBytes: 9 << 20, IsStalled: true}, 1, ReplicaDiskSpace, Admitted},
	} {
		test.state.FreeDiskBytes = largeDisk
		deleteLimits := testLimits.RelaxForDeletes()
		require.Equal(t, test.expectedInsert, testLimits.CheckRecord(&test.state, test.size), name)
		require.Equal(t, test.expectedDelete, deleteLimits.CheckRecord(&test.state, test.size), name)
	}
}

// simulateReplicas offers 30 rows per 100 ms for ten minutes to replicas that apply the given
// numbers of rows in that time.
func simulateReplicas(rates ...uint64) (admittedRowCount, maxLagRowCount uint64) {
	var tracker LagTracker
	applied := make([]uint64, len(rates))
	for step := range 6000 {
		now := time.Unix(0, 0).Add(time.Duration(step) * 100 * time.Millisecond)
		if testLimits.CheckRecord(&State{FreeDiskBytes: largeDisk, QueryLag: tracker.GetLag(now)}, 1) == Admitted {
			admittedRowCount += 30
		}
		for replica, rate := range rates {
			applied[replica] = min(applied[replica]+rate, admittedRowCount)
			tracker.RecordReport(now, applied[replica], admittedRowCount)
		}
		maxLagRowCount = max(maxLagRowCount, admittedRowCount-applied[0])
	}
	return admittedRowCount, maxLagRowCount
}

func TestQueryLagFollowsTheBestReplica(t *testing.T) {
	admittedRowCount, _ := simulateReplicas(30, 1)
	require.EqualValues(t, 180_000, admittedRowCount)

	admittedRowCount, maxLagRowCount := simulateReplicas(10, 1)
	require.GreaterOrEqual(t, admittedRowCount, uint64(60_000), "the best replica must never be idle")
	require.LessOrEqual(t, maxLagRowCount, uint64(360))
}

func TestLagExpiresWithoutReports(t *testing.T) {
	var tracker LagTracker
	for second := range int64(200) {
		tracker.RecordReport(time.Unix(second, 0), 0, uint64(1+second))
	}
	require.Len(t, tracker.samples, maxHeadSamples)
	require.Equal(t, 199*time.Second, tracker.GetLag(time.Unix(201, 0)))
	require.Zero(t, tracker.GetLag(time.Unix(202, 0)))
}

func TestStallNeedsAnOverdueCheckpoint(t *testing.T) {
	var detector StallDetector
	for _, step := range []struct {
		second           int64
		checkpoint, head uint64
		expected         bool
	}{{0, 0, 5, false}, {15, 0, 9, false}, {16, 0, 9, true}, {17, 9, 9, false}, {99, 9, 9, false}, {100, 9, 10, false}} {
		detector.RecordCheckpoint(time.Unix(step.second, 0), step.checkpoint, step.head, 10*time.Second)
		require.Equal(t, step.expected, detector.IsStalled(), "second %d", step.second)
	}
}

func TestUnappliedRowsFollowTheBestReplicaAndExpire(t *testing.T) {
	var tracker LagTracker
	start := time.Unix(0, 0)
	tracker.RecordReport(start, 90, 100)
	tracker.RecordReport(start.Add(50*time.Millisecond), 10, 120)
	require.EqualValues(t, 10, tracker.CountUnappliedRows(start.Add(maxWindowLag)), "a slow mirror must not fill the window")
	require.Zero(t, tracker.CountUnappliedRows(start.Add(maxWindowLag+time.Millisecond)), "a stuck shard must not block its group")
}

func TestProposalWindowFollowsTheRateAndTheQueue(t *testing.T) {
	var window ProposalWindow
	now := time.Unix(0, 0)
	require.Equal(t, minWindowBytes, window.GetSize(now, 0, 0))
	require.InEpsilon(t, 15e6, window.GetSize(now, 100e6, 0), 0.01)
	for range 2000 {
		now = now.Add(time.Millisecond)
		window.RecordProposal(now, 50_000)
	}
	require.InEpsilon(t, 7.5e6, window.GetSize(now, 0, 0), 0.01)
	require.InEpsilon(t, 27.5e6, window.GetSize(now, 0, 100*time.Millisecond), 0.01)
	require.Equal(t, minWindowBytes, window.GetSize(now.Add(time.Second), 0, 0))
}
