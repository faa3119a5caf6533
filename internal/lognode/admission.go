package lognode

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
)

// replicaUsage holds totals over a node's replicas, of one collection or of all.
type replicaUsage struct {
	// backlogBytes is the sum of shardLog.backlogBytes.
	backlogBytes atomic.Int64
	// queuedBytes is the sum of group.queuedBytes.
	queuedBytes atomic.Int64
	// retryEntryCount is the sum of group.retryEntryCount.
	retryEntryCount atomic.Int64
}

// nodeUsage holds the totals over all replicas of a node.
type nodeUsage struct {
	replicaUsage
	// pinnedBytes and pinnedEntryCount are the sums of group.pinned.
	pinnedBytes, pinnedEntryCount atomic.Int64
	// These are copies of the store's usage, which is too slow to read for each record.
	freeDiskBytes, walBytes, storedEntryCount atomic.Int64
}

func (g *group) addBacklogBytes(change int64) {
	g.collection.usage.backlogBytes.Add(change)
	g.node.usage.backlogBytes.Add(change)
}

func (g *group) addQueuedBytes(change int64) {
	g.queuedBytes += change
	g.collection.usage.queuedBytes.Add(change)
	g.node.usage.queuedBytes.Add(change)
}

func (g *group) addRetryEntries(change int64) {
	if change != 0 {
		g.retryEntryCount += change
		g.collection.usage.retryEntryCount.Add(change)
		g.node.usage.retryEntryCount.Add(change)
	}
}

// takeRetryEntryChange returns by how many entries the retry table has grown since the previous call.
func (s *shardLog) takeRetryEntryChange() int64 {
	previous := s.retryEntryCount
	s.retryEntryCount = int64(s.retries.Len())
	return s.retryEntryCount - previous
}

func (n *logNode) sampleStoreUsage() {
	usage := n.store.GetUsage()
	n.usage.freeDiskBytes.Store(usage.FreeBytes)
	n.usage.walBytes.Store(usage.DiskBytes)
	n.usage.storedEntryCount.Store(usage.EntryCount)
}

// reportedRefusal is a refusal that lasts for as long as a query node repeats it.
type reportedRefusal struct {
	failure
	expiry time.Time
}

// getIndexRefusal returns nil unless a live query node has no index memory left for the collection.
func (c *collection) getIndexRefusal(now time.Time) *failure {
	if reported := c.indexRefusal.Load(); reported != nil && now.Before(reported.expiry) {
		return &reported.failure
	}
	return nil
}

// recordQueryReports passes what a query node reports in a ReadHeads request to admission control.
func recordQueryReports(c *collection, request *logpb.ReadHeadsRequest) {
	now := time.Now()
	if c != nil && request.InsertRefusal != "" {
		refusal := failure{code: logpb.Code_CODE_OVERLOADED, message: strings.Clone(request.InsertRefusal), retryDelay: admission.IndexMemory.GetRetryDelay()}
		c.indexRefusal.Store(&reportedRefusal{refusal, now.Add(admission.ReportLifetime)})
	}
	for index := range min(len(request.ServingShards), len(request.AppliedPositions)) {
		if g := c.getGroupOfShard(request.ServingShards[index]); g != nil {
			s := g.getShard(request.ServingShards[index])
			s.queryLag.RecordReport(now, request.AppliedPositions[index], s.committedHead.Load())
		}
	}
}

// admissionControl connects the policy of package admission to a node. It is immutable.
type admissionControl struct {
	usage                      *nodeUsage
	insertLimits, deleteLimits admission.Limits
	refusals                   [admission.ReasonCount]*failure
	refusedRows                [admission.ReasonCount]prometheus.Counter
}

func newAdmissionControl(n *logNode) *admissionControl {
	n.sampleStoreUsage()
	limits := n.config.buildAdmissionLimits(n.store.GetUsage().CapacityBytes)
	a := &admissionControl{usage: &n.usage, insertLimits: limits, deleteLimits: limits.RelaxForDeletes()}
	refusedRows := n.runtime.Metrics.NewCounterVec(
		prometheus.CounterOpts{Name: "veclog_log_refused_rows_total", Help: "Rows refused by admission control."}, []string{"reason"})
	for reason, message := range map[admission.Reason]string{
		admission.ShardBacklog:     fmt.Sprintf("the shard's unflushed log has reached max-shard-backlog (%d bytes)", limits.ShardBacklogBytes),
		admission.NodeBacklog:      fmt.Sprintf("the unflushed log of the shard or collection has reached its share of max-backlog (%d bytes)", limits.BacklogBytes),
		admission.DiskSpace:        fmt.Sprintf("the free disk space of log node %s is too close to disk-reserve (%d bytes)", n.name, limits.DiskReserveBytes),
		admission.ReplicaDiskSpace: "the shard's checkpoint is overdue, and the free disk space of a log replica is too close to its disk-reserve",
		admission.StoredEntries:    fmt.Sprintf("the log node's entry index has reached max-stored-entries (%d)", limits.StoredEntryCount),
		admission.RetryEntries:     fmt.Sprintf("the retry tables of the shard or collection have reached their share of max-retry-entries (%d)", limits.RetryEntryCount),
		admission.QueryLag:         fmt.Sprintf("every query replica of the shard is behind by more than max-query-lag (%s)", limits.QueryLag),
		admission.Queue:            fmt.Sprintf("the uncommitted writes of the shard or collection have reached their share of max-queued (%d bytes)", limits.QueuedBytes),
		admission.IndexMemory:      "", // The query node supplies the message.
	} {
		a.refusals[reason] = &failure{code: logpb.Code_CODE_OVERLOADED, message: message, retryDelay: reason.GetRetryDelay()}
		a.refusedRows[reason] = refusedRows.WithLabelValues(reason.String())
	}
	return a
}

// getDiskHeadroom returns the free disk space less the reserve. At or below 0, inserts are refused.
func (a *admissionControl) getDiskHeadroom() int64 {
	return a.usage.freeDiskBytes.Load() - a.insertLimits.DiskReserveBytes
}

// findLeastDiskHeadroom returns the least headroom of this node and the group's available replicas.
func (a *admissionControl) findLeastDiskHeadroom(g *group) int64 {
	headroom := a.getDiskHeadroom()
	for _, replica := range g.routes {
		if replica.isAvailable() {
			headroom = min(headroom, replica.diskHeadroom.Load())
		}
	}
	return headroom
}

// isDiskLow reports whether this node's disk would make it refuse writes as a leader.
func (a *admissionControl) isDiskLow() bool {
	return a.insertLimits.IsDiskLow(a.usage.backlogBytes.Load(), a.usage.freeDiskBytes.Load())
}

// recordVerdict is the decision for the writes of one record, by kind of write.
type recordVerdict struct {
	insertReason, deleteReason admission.Reason
	retryEntries               admission.Usage
	// indexRefusal is set if insertReason is admission.IndexMemory.
	indexRefusal *failure
}

// checkRecord runs on the group's worker.
func (a *admissionControl) checkRecord(g *group, s *shardLog, r record.Record) recordVerdict {
	size := int64(len(r.Bytes()))
	verdict := a.checkSize(g, s, size)
	if verdict.insertReason != admission.Admitted {
		s.refusedSize = size
	} else if s.refusedSize <= size {
		s.refusedSize = 0
	}
	return verdict
}

// checkSize returns the verdict for a record of size bytes.
func (a *admissionControl) checkSize(g *group, s *shardLog, size int64) (verdict recordVerdict) {
	state := admission.State{
		Backlog: admission.Usage{Shard: s.backlogBytes, Collection: g.collection.usage.backlogBytes.Load(), Node: a.usage.backlogBytes.Load()},
		// The shards of a group share one queue, so each is charged for all of it.
		Queued:           admission.Usage{Shard: g.queuedBytes, Collection: g.collection.usage.queuedBytes.Load(), Node: a.usage.queuedBytes.Load()},
		FreeDiskBytes:    a.usage.freeDiskBytes.Load(),
		StoredEntryCount: a.usage.storedEntryCount.Load(),
		QueryLag:         s.queryLag.GetLag(g.worker.now),
		IsStalled:        s.stall.IsStalled(),
	}
	if state.IsStalled {
		state.ReplicaFreeDiskBytes = a.findLeastDiskHeadroom(g) + a.insertLimits.DiskReserveBytes
	}
	verdict.retryEntries = admission.Usage{Shard: s.retryEntryCount, Collection: g.collection.usage.retryEntryCount.Load(), Node: a.usage.retryEntryCount.Load()}
	if verdict.insertReason = a.insertLimits.CheckRecord(&state, size); verdict.insertReason != admission.Admitted {
		verdict.deleteReason = a.deleteLimits.CheckRecord(&state, 0)
	}
	if verdict.indexRefusal = g.collection.getIndexRefusal(g.worker.now); verdict.indexRefusal != nil {
		verdict.insertReason = admission.IndexMemory
	}
	return verdict
}

// admitWrite returns nil to admit a write that the retry table does not hold.
func (a *admissionControl) admitWrite(s *shardLog, verdict recordVerdict, header *record.WriteHeader, rowCount int, isDelete bool) *failure {
	limits, reason := &a.insertLimits, verdict.insertReason
	if isDelete {
		limits, reason = &a.deleteLimits, verdict.deleteReason
	}
	if reason == admission.Admitted {
		if header.IsInsertClaim() {
			// Otherwise the claims of refused inserts would use up the entries that are reserved for deletes.
			limits = &a.insertLimits
		}
		if limits.AdmitsRetryEntry(verdict.retryEntries) || s.retries.UnblocksProducer(header) || header.IsProducerClose() {
			return nil
		}
		reason = admission.RetryEntries
	}
	a.refusedRows[reason].Add(float64(rowCount))
	if reason == admission.IndexMemory {
		return verdict.indexRefusal
	}
	return a.refusals[reason]
}
