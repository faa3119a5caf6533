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

// searchKindPrefix precedes the label of a SearchKind in Report.Histograms.
const searchKindPrefix = "search/"

func (r *Report) decodeHistogram(name string) (*hdrhistogram.Histogram, error) {
	histogram, err := hdrhistogram.Decode([]byte(r.Histograms[name]))
	if err != nil {
		return nil, fmt.Errorf("histograms.%s: %w", name, err)
	}
	return histogram, nil
}

func (r *Report) setHistograms(g *generator) error {
	r.Histograms = map[string]string{}
	histograms := map[string]*hdrhistogram.Histogram{"ack": g.ack.total, "findable": g.findable.total, "search": g.search.total, "refusal": g.refusal.total}
	for label, kind := range r.SearchKinds {
		histograms[searchKindPrefix+label] = kind.histogram
	}
	for name, histogram := range histograms {
		encoded, err := histogram.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return fmt.Errorf("encode the %s histogram: %w", name, err)
		}
		r.Histograms[name] = string(encoded)
	}
	return nil
}

// MergeReportFiles combines the reports of generators that ran at the same time on one collection.
// It returns one report for each phase. If a run is incomplete, the result comes with an error.
func MergeReportFiles(paths []string) (merged []*Report, err error) {
	var phases [][]*Report
	for _, path := range paths {
		reports, err := readReportFile(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for index, report := range reports {
			if index == len(phases) {
				phases = append(phases, nil)
			}
			phases[index] = append(phases[index], report)
		}
	}
	for index, reports := range phases {
		if len(reports) < len(paths) {
			return merged, fmt.Errorf("phase %d has %d reports, expected %d", index+1, len(reports), len(paths))
		}
		report, phaseErr := mergeReports(reports)
		if err = errors.Join(err, phaseErr); report != nil {
			merged = append(merged, report)
		}
	}
	return merged, err
}

func mergeReports(reports []*Report) (*Report, error) {
	merged := &Report{SearchKinds: SearchKinds{}}
	histograms := map[string]*hdrhistogram.Histogram{"ack": newHistogram(), "findable": newHistogram(), "search": newHistogram(), "refusal": newHistogram()}
	for _, report := range reports {
		for name, histogram := range histograms {
			decoded, err := report.decodeHistogram(name)
			if err != nil {
				return nil, err
			}
			histogram.Merge(decoded)
		}
		for label, kind := range report.SearchKinds {
			decoded, err := report.decodeHistogram(searchKindPrefix + label)
			if err != nil {
				return nil, err
			}
			merged.SearchKinds.getKind(label).addKind(kind, decoded)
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

// readReportFile skips the lines that are not JSON objects, such as progress messages.
func readReportFile(path string) (reports []*Report, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for line := range bytes.Lines(content) {
		if line[0] != '{' {
			continue
		}
		report := &Report{}
		if err := json.Unmarshal(line, report); err != nil {
			return nil, err
		}
		reports = append(reports, report)
	}
	if len(reports) == 0 || reports[0].Histograms == nil {
		return nil, errors.New("there is no report with histograms; run the workload with --collection and --json")
	}
	return reports, nil
}

// addReport sums what each generator measures of itself. Figures of the whole cluster are not summed.
func (r *Report) addReport(other *Report) {
	r.Workload, r.Dimension = other.Workload, other.Dimension
	r.Phase, r.Index = other.Phase, other.Index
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
