package shedding

import "time"

const (
	// The limit is the peak throughput times a target latency of baseLatencyFactor times the base latency, and at
	// least minTargetLatency. A longer queue adds little throughput, and takes the CPU time that refusals need.
	baseLatencyFactor = 1.5
	minTargetLatency  = 50 * time.Millisecond
	// On a network, latency grows with the batch size before a link is full, which a probe mistakes for queueing. The target
	// therefore allows pipelineBytes, up to maxPipelineLatency (journal/separate-machine-faults.md).
	pipelineBytes      = 8 << 20
	maxPipelineLatency = 250 * time.Millisecond
	// A probe lowers the limit to probeLimitRatio until the requests that it admitted have shown the base latency.
	probeLimitRatio = 0.5
	// The next probe starts probeIntervalFactor target latencies after the end of the last.
	probeIntervalFactor = 10
	// minLimitBytes is always available, so a light user is not refused because of a heavy one.
	minLimitBytes = 1 << 20
)

// controller computes the limit during one period of overload, in the manner of the BBR congestion control. It
// uses the peak throughput because a limit that followed the current one would collapse on a slow disk or network.
type controller struct {
	// peakBytesPerSecond holds the highest throughput since the start of the last probe, and that of the interval before.
	peakBytesPerSecond [2]float64
	// probedLatencies holds the results of the last two probes. The lower counts, so one slow sync changes nothing.
	probedLatencies [2]time.Duration
	isProbing       bool
	// phaseStart is when isProbing last changed.
	phaseStart time.Time
	// probed describes the completed requests that started during the current probe.
	probed latencySum
	// hasRefused is set if a request was refused since the last probe ended.
	hasRefused bool
	// unlimitedPhaseCount counts the consecutive intervals between probes that had no refusal.
	unlimitedPhaseCount int
}

// latencySum accumulates latencies, weighted by size.
type latencySum struct{ bytes, byteSeconds float64 }

func (s *latencySum) addRequest(size int, latency time.Duration) {
	s.bytes += float64(size)
	s.byteSeconds += float64(size) * latency.Seconds()
}

func (s *latencySum) getMean() time.Duration {
	return time.Duration(s.byteSeconds / s.bytes * float64(time.Second))
}

func newController(now time.Time, bytesPerSecond float64, baseLatency time.Duration) *controller {
	return &controller{
		peakBytesPerSecond: [2]float64{bytesPerSecond}, probedLatencies: [2]time.Duration{baseLatency, baseLatency}, isProbing: true, phaseStart: now,
	}
}

func (c *controller) getBaseLatency() time.Duration {
	return min(c.probedLatencies[0], c.probedLatencies[1])
}

func (c *controller) getPeakThroughput() float64 {
	return max(c.peakBytesPerSecond[0], c.peakBytesPerSecond[1])
}

func (c *controller) getTargetLatency() time.Duration {
	pipelineLatency := time.Duration(min(pipelineBytes/c.getPeakThroughput(), maxPipelineLatency.Seconds()) * float64(time.Second))
	return max(minTargetLatency, pipelineLatency, time.Duration(baseLatencyFactor*float64(c.getBaseLatency())))
}

func (c *controller) getLimitBytes() int64 {
	limitBytes := c.getPeakThroughput() * c.getTargetLatency().Seconds()
	if c.isProbing {
		limitBytes *= probeLimitRatio
	}
	return max(minLimitBytes, int64(limitBytes))
}

func (c *controller) recordRequest(startTime, now time.Time, size int) {
	if c.isProbing && startTime.After(c.phaseStart) {
		c.probed.addRequest(size, now.Sub(startTime))
	}
}

func (c *controller) recordRefusal() { c.hasRefused = !c.isProbing }

func (c *controller) recordWindow(now time.Time, bytesPerSecond float64) {
	c.peakBytesPerSecond[0] = max(c.peakBytesPerSecond[0], bytesPerSecond)
	switch {
	case c.isProbing && c.probed.bytes > 0:
		c.probedLatencies = [2]time.Duration{c.probed.getMean(), c.probedLatencies[0]}
		c.isProbing, c.phaseStart, c.probed = false, now, latencySum{}
	case !c.isProbing && now.Sub(c.phaseStart) >= probeIntervalFactor*c.getTargetLatency():
		c.peakBytesPerSecond = [2]float64{0, c.peakBytesPerSecond[0]}
		if c.unlimitedPhaseCount++; c.hasRefused {
			c.unlimitedPhaseCount = 0
		}
		c.isProbing, c.phaseStart, c.hasRefused = true, now, false
	}
}
