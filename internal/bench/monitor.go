package bench

import (
	"context"
	"sync"
)

const (
	cpuMetric            = "process_cpu_seconds_total"
	startTimeMetric      = "process_start_time_seconds"
	handoffMetric        = "veclog_query_handoffs_total"
	sealMetric           = "veclog_flush_seals_total"
	segmentCountMetric   = "veclog_flush_max_shard_segments"
	sealedBytesMetric    = "veclog_flush_uploaded_bytes_total"
	compactedBytesMetric = "veclog_flush_compacted_bytes_total"
	electionMetric       = "veclog_log_elections_total"
	coordinatorMetric    = "veclog_coordinator_active"
	scannedListsMetric   = "veclog_query_list_probes_total"
	scannedEntriesMetric = "veclog_query_list_scanned_rows_total"
	rescoredRowsMetric   = "veclog_query_list_rescored_rows_total"
	applyLatencyMetric   = "veclog_log_apply_latency_seconds"
	// scrapeTimeout keeps a paused node from delaying the next sample.
	scrapeTimeout = sampleInterval * 8 / 10
)

// NodeSample is the state of one node. A field that could not be read is omitted.
type NodeSample struct {
	Role           string `json:"role"`
	AnonymousBytes uint64 `json:"anonymous_bytes,omitempty"`
	// DiskWrittenBytes and DiskReadBytes count from the start of the process.
	DiskWrittenBytes int64  `json:"disk_written_bytes,omitempty"`
	DiskReadBytes    uint64 `json:"disk_read_bytes,omitempty"`
	// Metrics holds the veclog_ and process_ counters and gauges, each summed over its labels.
	Metrics map[string]float64 `json:"metrics,omitempty"`
	// applyBuckets maps the upper bounds of applyLatencyMetric to their cumulative counts.
	applyBuckets map[float64]float64
}

// RoleUsage is the resource use of one role. CPU time and disk bytes are summed over its nodes; memory is that of the largest.
type RoleUsage struct {
	CPUSeconds           float64 `json:"cpu_seconds"`
	DiskWrittenBytes     uint64  `json:"disk_written_bytes,omitempty"`
	DiskReadBytes        uint64  `json:"disk_read_bytes,omitempty"`
	PeakAnonymousBytes   uint64  `json:"peak_anonymous_bytes,omitempty"`
	AnonymousGrowthBytes uint64  `json:"anonymous_growth_bytes,omitempty"`
}

// nodeUsage accumulates the samples of one node across its restarts.
type nodeUsage struct {
	role                                         string
	lastMetrics, increases                       map[string]float64
	lastDiskBytes, diskIncreases                 map[string]float64
	lastApplyBuckets, applyIncreases             map[float64]float64
	firstAnonymous, peakAnonymous, lastAnonymous uint64
}

func newNodeUsage(role string) *nodeUsage {
	return &nodeUsage{role: role, increases: map[string]float64{}, applyIncreases: map[float64]float64{}, diskIncreases: map[string]float64{}}
}

func (u *nodeUsage) addSample(sample NodeSample) {
	if u.firstAnonymous == 0 {
		u.firstAnonymous = sample.AnonymousBytes
	}
	u.peakAnonymous, u.lastAnonymous = max(u.peakAnonymous, sample.AnonymousBytes), sample.AnonymousBytes
	if sample.Metrics == nil {
		return
	}
	diskBytes := map[string]float64{"written": float64(sample.DiskWrittenBytes), "read": float64(sample.DiskReadBytes)}
	if u.lastMetrics != nil {
		// The start time derives from the boot time, which a clock adjustment can shift by a second.
		if sample.Metrics[startTimeMetric] > u.lastMetrics[startTimeMetric]+1.5 || sample.Metrics[cpuMetric] < u.lastMetrics[cpuMetric] {
			u.lastMetrics, u.lastApplyBuckets, u.lastDiskBytes = nil, nil, nil
		}
		addDifferences(u.increases, sample.Metrics, u.lastMetrics)
		addDifferences(u.applyIncreases, sample.applyBuckets, u.lastApplyBuckets)
		addDifferences(u.diskIncreases, diskBytes, u.lastDiskBytes)
	}
	u.lastMetrics, u.lastApplyBuckets, u.lastDiskBytes = sample.Metrics, sample.applyBuckets, diskBytes
}

func addDifferences[Key comparable](sums, current, previous map[Key]float64) {
	for key, value := range current {
		sums[key] += value - previous[key]
	}
}

// monitor measures the nodes from its creation on. It is not safe for concurrent use.
type monitor struct {
	cluster *cluster
	usages  map[string]*nodeUsage
	// maxSegmentCount is the most segments that a sample found in one shard.
	maxSegmentCount int
	// firstMachineUsage holds the counters at the monitor's creation.
	firstMachineUsage *MachineUsage
}

func newMonitor(ctx context.Context, cluster *cluster) *monitor {
	m := &monitor{cluster: cluster, usages: map[string]*nodeUsage{}, firstMachineUsage: cluster.readMachineUsage()}
	m.sampleNodes(ctx)
	return m
}

func (m *monitor) sampleNodes(ctx context.Context) map[string]NodeSample {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	samples := map[string]NodeSample{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range m.cluster.listNodes() {
		group.Go(func() {
			sample := m.cluster.scrapeNode(ctx, node.AdminAddress)
			sample.Role, sample.AnonymousBytes = node.Role, readProcessStatus(node.PID).RssAnon
			sample.DiskWrittenBytes, sample.DiskReadBytes = readProcessIO(node.PID)
			mutex.Lock()
			defer mutex.Unlock()
			samples[node.Name] = sample
		})
	}
	group.Wait()
	for name, sample := range samples {
		if m.usages[name] == nil {
			m.usages[name] = newNodeUsage(sample.Role)
		}
		m.usages[name].addSample(sample)
		m.maxSegmentCount = max(m.maxSegmentCount, int(sample.Metrics[segmentCountMetric]))
	}
	return samples
}

// getMachineUsage returns the use since the monitor's creation, or nil if the cluster is not on this machine.
func (m *monitor) getMachineUsage() *MachineUsage {
	return m.cluster.readMachineUsage().subtract(m.firstMachineUsage)
}

// getIncrease returns the increase of a counter, summed over all nodes.
func (m *monitor) getIncrease(metric string) (sum float64) {
	for _, usage := range m.usages {
		sum += usage.increases[metric]
	}
	return sum
}

// sumLastAnonymousBytes returns the memory of all nodes of role in the last sample.
func (m *monitor) sumLastAnonymousBytes(role string) (sum uint64) {
	for _, usage := range m.usages {
		if usage.role == role {
			sum += usage.lastAnonymous
		}
	}
	return sum
}

// getApplyLatency summarizes the samples of all log nodes.
func (m *monitor) getApplyLatency() Latency {
	buckets := map[float64]float64{}
	for _, usage := range m.usages {
		addDifferences(buckets, usage.applyIncreases, nil)
	}
	return summarizeBuckets(buckets)
}

func (m *monitor) getRoleUsages() map[string]RoleUsage {
	result := map[string]RoleUsage{}
	for _, usage := range m.usages {
		role := result[usage.role]
		role.CPUSeconds += usage.increases[cpuMetric]
		role.DiskWrittenBytes += uint64(max(0, usage.diskIncreases["written"]))
		role.DiskReadBytes += uint64(usage.diskIncreases["read"])
		role.PeakAnonymousBytes = max(role.PeakAnonymousBytes, usage.peakAnonymous)
		role.AnonymousGrowthBytes = max(role.AnonymousGrowthBytes, usage.peakAnonymous-usage.firstAnonymous)
		result[usage.role] = role
	}
	return result
}
