package group

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
)

// refusalLifetime is several retry delays. A refused record that has not been sent again by then was given up.
const refusalLifetime = 5 * time.Second

// reportedRefusal is a refusal that lasts for as long as a query node repeats it.
type reportedRefusal struct {
	failure
	expiry time.Time
}

// getKeyIndexRefusal returns nil unless a live query node has no index memory left for the collection.
func (c *Collection) getKeyIndexRefusal(now time.Time) *failure {
	if reported := c.keyIndexRefusal.Load(); reported != nil && now.Before(reported.expiry) {
		return &reported.failure
	}
	return nil
}

// recordQueryReports passes what a query node reports in a ReadHeads request to admission control.
func recordQueryReports(now time.Time, c *Collection, request *logpb.ReadHeadsRequest) {
	if c != nil && request.InsertRefusal != "" {
		refusal := failure{code: logpb.Code_CODE_OVERLOADED, message: strings.Clone(request.InsertRefusal), retryDelay: admission.KeyIndexMemory.GetRetryDelay()}
		c.keyIndexRefusal.Store(&reportedRefusal{refusal, now.Add(admission.ReportLifetime)})
	}
	for index := range min(len(request.ServingShards), len(request.AppliedPositions)) {
		if g := c.GetGroupOfShard(request.ServingShards[index]); g != nil {
			s := g.state.getShard(request.ServingShards[index])
			s.queryLag.RecordReport(now, request.AppliedPositions[index], s.committedHead.Load())
		}
	}
}

// admissionControl connects the policy of package admission to a node. It is immutable.
type admissionControl struct {
	usage                      *NodeUsage
	insertLimits, deleteLimits admission.Limits
	refusals                   [admission.ReasonCount]*failure
	refusedRows                [admission.ReasonCount]prometheus.Counter
}

func newAdmissionControl(h *Host, limits admission.Limits) *admissionControl {
	a := &admissionControl{usage: &h.Usage, insertLimits: limits, deleteLimits: limits.RelaxForDeletes()}
	for reason, message := range map[admission.Reason]string{
		admission.ShardBacklog:     fmt.Sprintf("the shard's unflushed log has reached max-shard-backlog (%d bytes)", limits.ShardBacklogBytes),
		admission.NodeBacklog:      fmt.Sprintf("the unflushed log of the shard or collection has reached its share of max-backlog (%d bytes)", limits.BacklogBytes),
		admission.DiskSpace:        fmt.Sprintf("the free disk space of log node %s is too close to disk-reserve (%d bytes)", h.config.Name, limits.DiskReserveBytes),
		admission.ReplicaDiskSpace: "the shard's checkpoint is overdue, and the free disk space of a log replica is too close to its disk-reserve",
		admission.StoredEntries:    fmt.Sprintf("the log entries of the shard or collection have reached their share of max-stored-entries (%d)", limits.StoredEntryCount),
		admission.RetryEntries:     fmt.Sprintf("the retry tables of the shard or collection have reached their share of max-retry-entries (%d)", limits.RetryEntryCount),
		admission.QueryLag:         fmt.Sprintf("every query replica of the shard is behind by more than max-query-lag (%s)", limits.QueryLag),
		admission.Queue:            fmt.Sprintf("the uncommitted writes of the shard or collection have reached their share of max-queued (%d bytes)", limits.QueuedBytes),
		admission.KeyIndexMemory:   "", // The query node supplies the message.
	} {
		a.refusals[reason] = &failure{code: logpb.Code_CODE_OVERLOADED, message: message, retryDelay: reason.GetRetryDelay()}
		a.refusedRows[reason] = h.metrics.refusedRows.WithLabelValues(reason.String())
	}
	return a
}

// getDiskHeadroom returns the free disk space less the reserve. At or below 0, inserts are refused.
func (a *admissionControl) getDiskHeadroom() int64 {
	return a.getFreeDiskBytes(0) - a.insertLimits.DiskReserveBytes
}

// getFreeDiskBytes returns 0 if the WAL has no space for a record of size bytes, as it can on a volume with less than one free file.
func (a *admissionControl) getFreeDiskBytes(size int64) int64 {
	if !a.usage.hasRecordSpace(size) {
		return 0
	}
	return a.usage.FreeDiskBytes.Load()
}

// findLeastDiskHeadroom returns the least headroom of this node and the group's available replicas.
func (a *admissionControl) findLeastDiskHeadroom(g *Group) int64 {
	headroom := a.getDiskHeadroom()
	for _, replica := range g.router.routes {
		if replica.IsAvailable() {
			headroom = min(headroom, replica.diskHeadroom.Load())
		}
	}
	return headroom
}

// isDiskLow reports whether this node's disk would make it refuse writes as a leader.
func (a *admissionControl) isDiskLow() bool {
	return a.insertLimits.IsDiskLow(a.usage.BacklogBytes.Load(), a.getFreeDiskBytes(0))
}

// admissionDecision is the decision for the writes of one record, by kind of write.
type admissionDecision struct {
	insertReason, deleteReason admission.Reason
	retryEntries               admission.Usage
	// keyIndexRefusal is set if insertReason is admission.KeyIndexMemory.
	keyIndexRefusal *failure
}

// checkRecord runs on the group's worker.
func (a *admissionControl) checkRecord(g *Group, s *shardLog, r record.Record) admissionDecision {
	size := int64(len(r.Bytes()))
	decision := a.checkSize(g, s, size)
	if decision.keyIndexRefusal != nil && r.HasVersions() {
		// A tombstone with a version takes index memory instead of freeing it.
		decision.deleteReason = admission.KeyIndexMemory
	}
	if decision.insertReason != admission.Admitted {
		s.refusedSize, s.refusalTime = size, g.worker.now
		g.activate() // The maintenance may request a seal.
	} else if s.refusedSize <= size || g.worker.now.Sub(s.refusalTime) > refusalLifetime {
		s.refusedSize = 0
	}
	return decision
}

// checkSize returns the decision for a record of size bytes.
func (a *admissionControl) checkSize(g *Group, s *shardLog, size int64) (decision admissionDecision) {
	var queuedBytes int64
	if g.leader != nil {
		queuedBytes = g.leader.queuedBytes
	}
	state := admission.State{
		Backlog: admission.Usage{Shard: s.backlogBytes, Collection: g.collection.usage.BacklogBytes.Load(), Node: a.usage.BacklogBytes.Load()},
		// The shards of a group share one queue, so each is charged for all of it.
		Queued:        admission.Usage{Shard: queuedBytes, Collection: g.collection.usage.QueuedBytes.Load(), Node: a.usage.QueuedBytes.Load()},
		FreeDiskBytes: a.getFreeDiskBytes(size),
		StoredEntries: admission.Usage{Shard: g.state.storedEntryCount, Collection: g.collection.storedEntryCount.Load(), Node: a.usage.StoredEntryCount.Load()},
		QueryLag:      s.queryLag.GetLag(g.worker.now),
		IsStalled:     s.stall.IsStalled(),
	}
	if state.IsStalled {
		state.ReplicaFreeDiskBytes = a.findLeastDiskHeadroom(g) + a.insertLimits.DiskReserveBytes
	}
	decision.retryEntries = admission.Usage{Shard: s.retryEntryCount, Collection: g.collection.usage.RetryEntryCount.Load(), Node: a.usage.RetryEntryCount.Load()}
	if decision.insertReason = a.insertLimits.CheckRecord(&state, size); decision.insertReason != admission.Admitted {
		decision.deleteReason = a.deleteLimits.CheckRecord(&state, 0)
	}
	if decision.keyIndexRefusal = g.collection.getKeyIndexRefusal(g.worker.now); decision.keyIndexRefusal != nil {
		decision.insertReason = admission.KeyIndexMemory
	}
	return decision
}

// admitWrite returns nil to admit a write that the retry table does not hold.
func (a *admissionControl) admitWrite(s *shardLog, decision admissionDecision, header *record.WriteHeader, rowCount int, isDelete bool) *failure {
	limits, reason := &a.insertLimits, decision.insertReason
	if isDelete {
		limits, reason = &a.deleteLimits, decision.deleteReason
	}
	if reason == admission.Admitted || header.Kind == record.LogClose {
		if header.Kind == record.InsertBinding {
			// Otherwise the bindings of refused inserts would use up the entries that are reserved for deletes.
			limits = &a.insertLimits
		}
		if limits.AdmitsRetryEntry(decision.retryEntries) || s.retries.UnblocksProducer(header) || header.Kind.IsClose() {
			return nil
		}
		reason = admission.RetryEntries
	}
	a.refusedRows[reason].Add(float64(rowCount))
	if reason == admission.KeyIndexMemory {
		return decision.keyIndexRefusal
	}
	return a.refusals[reason]
}

// admitRenewal treats a renewal like a delete, but admits it to a full retry table: it adds no ID.
func (a *admissionControl) admitRenewal(decision admissionDecision) *failure {
	return a.refusals[decision.deleteReason]
}

// isRetryTableHalfFull reports whether twice the current retry entries would make the shard refuse an insert.
func (a *admissionControl) isRetryTableHalfFull(g *Group, s *shardLog) bool {
	return !a.insertLimits.AdmitsRetryEntry(admission.Usage{
		Shard: 2 * s.retryEntryCount, Collection: 2 * g.collection.usage.RetryEntryCount.Load(), Node: 2 * a.usage.RetryEntryCount.Load(),
	})
}

// needsEarlySeal reports whether the shard is near its own backlog limit, or that limit refuses its last record.
func (a *admissionControl) needsEarlySeal(s *shardLog) bool {
	return a.insertLimits.NeedsShardSeal(s.backlogBytes, s.refusedSize)
}

// predictRefusal returns the message with which the shard would refuse an insert like the last one that it refused,
// or "". A full queue is left out: it empties within milliseconds.
func (a *admissionControl) predictRefusal(g *Group, s *shardLog) string {
	switch decision := a.checkSize(g, s, s.refusedSize); {
	case s.retries.GetLastPosition() < g.host.Catalog.checkpoints.get(s.id):
		return failureBehindCheckpoint.message + ", because several log disks have lost writes; run `veclog recover`"
	case decision.keyIndexRefusal != nil:
		return decision.keyIndexRefusal.message
	case decision.insertReason != admission.Admitted && decision.insertReason != admission.Queue:
		return a.refusals[decision.insertReason].message
	case !a.insertLimits.AdmitsRetryEntry(decision.retryEntries):
		return a.refusals[admission.RetryEntries].message
	default:
		return ""
	}
}
