package bench

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/HdrHistogram/hdrhistogram-go"
)

func (r *Report) setHistograms(g *generator) error {
	r.Histograms = map[string]string{}
	for name, recorder := range map[string]*latencyRecorder{"ack": g.ack, "findable": g.findable, "search": g.search, "refusal": g.refusal} {
		encoded, err := recorder.total.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return fmt.Errorf("encode the %s histogram: %w", name, err)
		}
		r.Histograms[name] = string(encoded)
	}
	return nil
}

// MergeReportFiles combines the reports of generators that ran at the same time on one collection.
// The last line of each file is a JSON report. If one is incomplete, the result comes with an error.
func MergeReportFiles(paths []string) (*Report, error) {
	merged := &Report{}
	histograms := map[string]*hdrhistogram.Histogram{"ack": newHistogram(), "findable": newHistogram(), "search": newHistogram(), "refusal": newHistogram()}
	for _, path := range paths {
		report, err := readReportFile(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for name, histogram := range histograms {
			decoded, err := hdrhistogram.Decode([]byte(report.Histograms[name]))
			if err != nil {
				return nil, fmt.Errorf("%s: histograms.%s: %w", path, name, err)
			}
			histogram.Merge(decoded)
		}
		merged.addReport(report)
	}
	merged.AckLatency = AckLatency(summarizeHistogram(histograms["ack"]))
	merged.FindableLatency = FindableLatency(summarizeHistogram(histograms["findable"]))
	merged.SearchLatency = SearchLatency(summarizeHistogram(histograms["search"]))
	merged.RefusalP99Ms = summarizeHistogram(histograms["refusal"]).P99
	if merged.Error != "" {
		return merged, fmt.Errorf("a run is incomplete: %s", merged.Error)
	}
	return merged, nil
}

func readReportFile(path string) (*Report, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content = bytes.TrimSpace(content)
	report := &Report{}
	if err := json.Unmarshal(content[bytes.LastIndexByte(content, '\n')+1:], report); err != nil {
		return nil, err
	}
	if report.Histograms == nil {
		return nil, errors.New("the report has no histograms; run the workload with --collection and --json")
	}
	return report, nil
}

// addReport sums what each generator measures of itself. Figures of the whole cluster are not summed.
func (r *Report) addReport(other *Report) {
	r.Workload, r.Dimension = other.Workload, other.Dimension
	r.add(other.Counts)
	r.addRecallCounts(other.RecallCounts)
	r.OfferedRowsPerS += other.OfferedRowsPerS
	r.AcknowledgedRowsPerS += other.AcknowledgedRowsPerS
	r.OfferedSearchesPerS += other.OfferedSearchesPerS
	r.SearchesPerS += other.SearchesPerS
	r.CeilingRowsPerS += other.CeilingRowsPerS
	r.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	r.CheckedKeyCount += other.CheckedKeyCount
	r.ViolationCount += other.ViolationCount
	r.Violations = append(r.Violations, other.Violations...)
	r.Trials = append(r.Trials, other.Trials...)

	r.DurationSeconds = max(r.DurationSeconds, other.DurationSeconds)
	r.RowCount = max(r.RowCount, other.RowCount)
	r.FlushMs = max(r.FlushMs, other.FlushMs)
	r.UnflushedRowCount = max(r.UnflushedRowCount, other.UnflushedRowCount)
	r.MaxSegmentsPerShard = max(r.MaxSegmentsPerShard, other.MaxSegmentsPerShard)
	r.FirstRequestError, r.Error = cmp.Or(r.FirstRequestError, other.FirstRequestError), cmp.Or(r.Error, other.Error)
	if r.ServerCPUSeconds == nil {
		r.ServerCPUSeconds, r.Roles, r.ApplyLatency = other.ServerCPUSeconds, other.Roles, other.ApplyLatency
		r.HandoffCount, r.SealCount, r.ElectionCount = other.HandoffCount, other.SealCount, other.ElectionCount
	}
}
