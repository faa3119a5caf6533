package bench

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

// Report is the result of a workload. docs/benchmarks.md describes how its figures are measured.
type Report struct {
	Workload string `json:"workload"`
	// Phase holds the flags of a phase of the production workload.
	Phase                string  `json:"phase,omitempty"`
	Dimension            int     `json:"dimension"`
	DurationSeconds      float64 `json:"duration_s"`
	OfferedRowsPerS      float64 `json:"offered_rows_per_s"`
	AcknowledgedRowsPerS float64 `json:"acknowledged_rows_per_s"`
	OfferedSearchesPerS  float64 `json:"offered_searches_per_s"`
	SearchesPerS         float64 `json:"searches_per_s"`
	Counts
	AckLatency
	FindableLatency
	SearchLatency
	ApplyLatency
	FirstFilterLatency
	Recall
	SearchKinds SearchKinds `json:"search_kinds,omitempty"`
	// FilterCosts, and the CPU use that preceded them, are the result of a phase with --filter-costs.
	FilterCosts     []FilterCost `json:"filter_costs,omitempty"`
	IdleQueryCores  float64      `json:"idle_query_cores,omitempty"`
	IdleServerCores float64      `json:"idle_server_cores,omitempty"`
	// Update is nil without --updates-per-s.
	Update         *Latency `json:"update,omitempty"`
	RowCount       uint64   `json:"row_count"`
	PreloadSeconds float64  `json:"preload_s,omitempty"`
	// RecallCells is the whole result of the recall workload.
	RecallCells []RecallCell `json:"recall_cells,omitempty"`
	// Slice and Recovery are nil in other workloads than those.
	Slice    *Slice    `json:"slice,omitempty"`
	Recovery *Recovery `json:"recovery,omitempty"`
	// Mirror is nil except in the mirror workload.
	Mirror *Mirror `json:"mirror,omitempty"`
	// Index is the state of the index at the end of the load.
	Index               *client.Index `json:"index,omitempty"`
	IndexWaitSeconds    float64       `json:"index_wait_s,omitempty"`
	RefusalP99Ms        float64       `json:"refusal_p99_ms"`
	FlushMs             float64       `json:"flush_ms"`
	UnflushedRowCount   uint64        `json:"unflushed_row_count"`
	MaxSegmentsPerShard int           `json:"max_segments_per_shard"`

	// The server totals are nil if no node's admin address is known.
	ServerCPUSeconds *float64 `json:"server_cpu_seconds"`
	HandoffCount     *int     `json:"handoff_count"`
	SealCount        *int     `json:"seal_count"`
	SealedBytes      uint64   `json:"sealed_bytes,omitempty"`
	CompactedBytes   uint64   `json:"compacted_bytes,omitempty"`
	// StorageRequests counts the requests of all nodes to the object store, by operation.
	StorageRequests     map[string]int       `json:"storage_requests,omitempty"`
	ElectionCount       *int                 `json:"election_count"`
	Roles               map[string]RoleUsage `json:"roles"`
	GeneratorCPUSeconds float64              `json:"generator_cpu_seconds"`
	// Machine, QueryBytesPerRow and PeakDiskBytes are measured only in a temporary cluster.
	Machine          *MachineUsage `json:"machine,omitempty"`
	QueryBytesPerRow float64       `json:"query_bytes_per_row,omitempty"`
	PeakDiskBytes    uint64        `json:"peak_disk_bytes,omitempty"`

	Trials          []TrialSummary `json:"trials,omitempty"`
	CeilingRowsPerS float64        `json:"ceiling_rows_per_s,omitempty"`
	FaultCount      int            `json:"fault_count"`
	Faults          []FaultEvent   `json:"faults,omitempty"`
	// Histograms holds the encoded latency distributions of a run on a shared collection, for merging.
	Histograms map[string]string `json:"histograms,omitempty"`

	CheckedKeyCount   uint64   `json:"checked_key_count"`
	ViolationCount    int      `json:"violation_count"`
	Violations        []string `json:"violations,omitempty"`
	FirstRequestError string   `json:"first_request_error,omitempty"`
	// Error is set if the run is incomplete.
	Error string `json:"error,omitempty"`

	samples []Sample
}

// AckLatency is a Latency with flat JSON names.
type AckLatency struct {
	Count int64   `json:"ack_count"`
	P50   float64 `json:"ack_p50_ms"`
	P90   float64 `json:"ack_p90_ms"`
	P99   float64 `json:"ack_p99_ms"`
	P999  float64 `json:"ack_p999_ms"`
	Max   float64 `json:"ack_max_ms"`
}

// FindableLatency is a Latency with flat JSON names.
type FindableLatency struct {
	Count int64   `json:"findable_count"`
	P50   float64 `json:"findable_p50_ms"`
	P90   float64 `json:"findable_p90_ms"`
	P99   float64 `json:"findable_p99_ms"`
	P999  float64 `json:"findable_p999_ms"`
	Max   float64 `json:"findable_max_ms"`
}

// SearchLatency is a Latency with flat JSON names.
type SearchLatency struct {
	Count int64   `json:"search_count"`
	P50   float64 `json:"search_p50_ms"`
	P90   float64 `json:"search_p90_ms"`
	P99   float64 `json:"search_p99_ms"`
	P999  float64 `json:"search_p999_ms"`
	Max   float64 `json:"search_max_ms"`
}

// ApplyLatency is a Latency with flat JSON names.
type ApplyLatency struct {
	Count int64   `json:"apply_count"`
	P50   float64 `json:"apply_p50_ms"`
	P90   float64 `json:"apply_p90_ms"`
	P99   float64 `json:"apply_p99_ms"`
	P999  float64 `json:"apply_p999_ms"`
	Max   float64 `json:"apply_max_ms"`
}

func (r *trial) buildReport() *Report {
	sum := r.generator.sumTallies()
	g, config := r.generator, r.config
	report := &Report{
		Dimension: config.Dimension, DurationSeconds: r.samples[len(r.samples)-1].ElapsedSeconds,
		OfferedRowsPerS: config.RowRate, OfferedSearchesPerS: config.SearchRate, Counts: sum.Counts,
		AckLatency:      AckLatency(summarizeHistogram(g.ack.total)),
		FindableLatency: FindableLatency(summarizeHistogram(g.findable.total)),
		SearchLatency:   SearchLatency(summarizeHistogram(g.search.total)),
		SearchKinds:     g.searchKinds.summarizeKinds(),
		ApplyLatency:    ApplyLatency(r.monitor.getApplyLatency()),
		Roles:           r.monitor.getRoleUsages(), Machine: r.samples[len(r.samples)-1].Machine, samples: r.samples,
		RefusalP99Ms: summarizeHistogram(g.refusal.total).P99, FaultCount: len(r.faults), Faults: attributeDelays(r.faults, r.samples),
	}
	if config.UpdateRate > 0 {
		report.Update = new(summarizeHistogram(g.update.total))
	}
	scheduledSeconds := min(config.Duration.Seconds(), report.DurationSeconds)
	report.AcknowledgedRowsPerS = float64(sum.AcknowledgedRowCount) / max(scheduledSeconds, sum.lastWriteAt.Sub(r.start).Seconds())
	report.SearchesPerS = float64(sum.CompletedSearchCount) / max(scheduledSeconds, sum.lastSearchAt.Sub(r.start).Seconds())
	if len(report.Roles) > 0 {
		report.ServerCPUSeconds = new(r.monitor.getIncrease(cpuMetric))
		report.HandoffCount = new(int(r.monitor.getIncrease(handoffMetric)))
		report.SealCount = new(int(r.monitor.getIncrease(sealMetric)))
		report.SealedBytes, report.CompactedBytes = uint64(r.monitor.getIncrease(sealedBytesMetric)), uint64(r.monitor.getIncrease(compactedBytesMetric))
		report.MaxSegmentsPerShard, report.StorageRequests = r.monitor.maxSegmentCount, map[string]int{}
		for _, operation := range []string{"get", "put", "list", "delete"} {
			if count := int(r.monitor.getIncrease("veclog_objectstore_" + operation + "s_total")); count > 0 {
				report.StorageRequests[operation] = count
			}
		}
		report.ElectionCount = new(int(r.monitor.getIncrease(electionMetric)))
	}
	if err := g.getFirstError(); err != nil {
		report.FirstRequestError = err.Error()
	}
	return report
}

func (r *Report) setViolations(model *checker.Checker) {
	violations, totalCount := model.GetViolations()
	r.ViolationCount, r.Violations = totalCount, nil
	for _, violation := range violations {
		r.Violations = append(r.Violations, violation.String())
	}
}

// WriteText writes the report as a table.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "workload\t%s, %d dimensions, %.1f s\n", r.Workload, r.Dimension, r.DurationSeconds)
	if len(r.RecallCells) > 0 {
		fmt.Fprintln(table, recallCellHeader)
		for _, cell := range r.RecallCells {
			fmt.Fprintln(table, cell)
		}
		return table.Flush()
	}
	if r.Phase != "" {
		fmt.Fprintf(table, "phase\t%s\n", r.Phase)
	}
	if len(r.FilterCosts) > 0 {
		fmt.Fprintf(table, "idle\t%.2f cores, %.2f of them in query nodes, with %d rows\n", r.IdleServerCores, r.IdleQueryCores, r.RowCount)
		fmt.Fprintln(table, filterCostHeader)
		for _, cost := range r.FilterCosts {
			fmt.Fprintln(table, cost)
		}
		if r.Slice != nil {
			fmt.Fprintf(table, "node\t%v\n", r.Slice)
		}
		r.writeViolations(table)
		return table.Flush()
	}
	for _, trial := range r.Trials {
		fmt.Fprintf(table, "trial\t%v\n", trial)
	}
	for index, fault := range r.Faults {
		fmt.Fprintf(table, "fault %d\t%v\n", index+1, fault)
	}
	fmt.Fprintf(table, "rows/s\t%.0f acknowledged%s; rows refused %d, unknown %d, unsent %d; writes failed %d\n",
		r.AcknowledgedRowsPerS, formatOfferedRate(r.OfferedRowsPerS), r.RefusedRowCount, r.UnknownRowCount, r.UnsentRowCount, r.FailedWriteCount)
	fmt.Fprintf(table, "searches/s\t%.0f completed%s; failed %d; probes missed %d\n",
		r.SearchesPerS, formatOfferedRate(r.OfferedSearchesPerS), r.FailedSearchCount, r.FindableMissCount)
	if r.Update != nil {
		fmt.Fprintf(table, "updates/s\t%.0f rows updated; requests failed %d\n", float64(r.UpdatedRowCount)/r.DurationSeconds, r.FailedUpdateCount)
		writeLatency(table, "updated", *r.Update)
	}
	writeLatency(table, "acknowledged", Latency(r.AckLatency))
	writeLatency(table, "commit to applied", Latency(r.ApplyLatency))
	writeLatency(table, "findable", Latency(r.FindableLatency))
	writeLatency(table, "search", Latency(r.SearchLatency))
	r.SearchKinds.writeText(table)
	if r.Index != nil {
		fmt.Fprintf(table, "index\t%s, %d lists, own recall estimate %.3f; used by %d searches; waited %.0f s after a preload of %.0f s\n",
			r.Index.State, r.Index.ListCount, r.Index.MeasuredRecall, r.ApproximateSearchCount, r.IndexWaitSeconds, r.PreloadSeconds)
	}
	if r.FirstFilterMs > 0 {
		fmt.Fprintf(table, "first filters\tanswered in %.0f ms; terms built in %.0f ms\n", r.FirstFilterMs, r.TermBuildMs)
	}
	r.writeRecall(table)
	if r.Recovery != nil {
		r.Recovery.writeText(table)
	}
	if r.Mirror != nil {
		r.Mirror.writeText(table, r)
	}
	if r.CeilingRowsPerS > 0 {
		fmt.Fprintf(table, "overload\tgoodput is %.0f%% of %.0f rows/s; refusal p99 %.1f ms\n",
			100*r.AcknowledgedRowsPerS/r.CeilingRowsPerS, r.CeilingRowsPerS, r.RefusalP99Ms)
	}
	if r.FlushMs > 0 {
		fmt.Fprintf(table, "final flush\t%.0f ms for %d rows; at most %d segments per shard\n", r.FlushMs, r.UnflushedRowCount, r.MaxSegmentsPerShard)
	}
	r.writeResourceUse(table)
	if r.FirstRequestError != "" {
		fmt.Fprintf(table, "first error\t%s\n", r.FirstRequestError)
	}
	r.writeViolations(table)
	return table.Flush()
}

func (r *Report) writeViolations(table io.Writer) {
	fmt.Fprintf(table, "violations\t%d (%d searches compared with every key, %d keys read back)\n", r.ViolationCount, r.ExactCheckCount, r.CheckedKeyCount)
	for _, violation := range r.Violations {
		fmt.Fprintf(table, "\t%s\n", violation)
	}
}

func (r *Report) writeResourceUse(table io.Writer) {
	if r.ServerCPUSeconds != nil {
		fmt.Fprintf(table, "servers\t%.2f cores; %d seals, %d handoffs, %d elections\n",
			*r.ServerCPUSeconds/r.DurationSeconds, *r.SealCount, *r.HandoffCount, *r.ElectionCount)
	}
	if len(r.StorageRequests) > 0 && *r.SealCount > 0 {
		getRate := func(operation string) float64 { return float64(r.StorageRequests[operation]) / float64(*r.SealCount) }
		fmt.Fprintf(table, "  object store\t%.2f GET, %.2f PUT, %.2f LIST and %.2f DELETE per seal; seals %s, compaction %s\n",
			getRate("get"), getRate("put"), getRate("list"), getRate("delete"),
			formatByteRate(r.SealedBytes, r.DurationSeconds), formatByteRate(r.CompactedBytes, r.DurationSeconds))
	}
	for _, role := range roles {
		usage, ok := r.Roles[role]
		if !ok {
			continue
		}
		fmt.Fprintf(table, "  %s\t%.2f cores", role, usage.CPUSeconds/r.DurationSeconds)
		if usage.PeakAnonymousBytes > 0 {
			fmt.Fprintf(table, "; writes %s, reads %s; peak anonymous memory %s per node",
				formatByteRate(usage.DiskWrittenBytes, r.DurationSeconds), formatByteRate(usage.DiskReadBytes, r.DurationSeconds), humanize.IBytes(usage.PeakAnonymousBytes))
		}
		fmt.Fprintln(table)
	}
	if r.QueryBytesPerRow > 0 {
		fmt.Fprintf(table, "query memory\t%.0f bytes per row and replica, with %d rows\n", r.QueryBytesPerRow, r.RowCount)
	}
	if r.PeakDiskBytes > 0 {
		fmt.Fprintf(table, "peak disk use\t%s\n", humanize.IBytes(r.PeakDiskBytes))
	}
	fmt.Fprintf(table, "generator\t%.2f cores\n", r.GeneratorCPUSeconds/r.DurationSeconds)
	if usage, seconds := r.Machine, r.DurationSeconds; usage != nil {
		fmt.Fprintf(table, "machine\t%.1f cores busy, %.1f of them in the kernel; %.1f idle and waiting for the disk; %.1f taken by the host\n",
			usage.BusyCPUSeconds/seconds, usage.KernelCPUSeconds/seconds, usage.IOWaitCPUSeconds/seconds, usage.StolenCPUSeconds/seconds)
		fmt.Fprintf(table, "  disk\twrites %s at a mean latency of %.1f ms; reads %s; discards %s\n", formatByteRate(usage.DiskWrittenBytes, seconds),
			usage.getMeanWriteLatencyMs(), formatByteRate(usage.DiskReadBytes, seconds), formatByteRate(usage.DiskDiscardedBytes, seconds))
	}
}

func formatOfferedRate(rate float64) string {
	if rate == 0 {
		return ""
	}
	return fmt.Sprintf(" of %.0f offered", rate)
}

func writeLatency(table io.Writer, name string, latency Latency) {
	if latency.Count > 0 {
		fmt.Fprintf(table, "%s\tp50 %.1f ms, p90 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms (%d samples)\n",
			name, latency.P50, latency.P90, latency.P99, latency.P999, latency.Max, latency.Count)
	}
}
