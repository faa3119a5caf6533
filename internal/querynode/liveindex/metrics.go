package liveindex

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
)

const metricPrefix = "veclog_query_list_"

type metrics struct {
	rejectedRows                      prometheus.Counter
	codedSearches                     prometheus.Counter
	readaheadRows                     prometheus.Counter
	searches, exactFallbacks          prometheus.Counter
	probes, scannedRows, rescoredRows prometheus.Counter
	loadedRows, reassignedRows        prometheus.Counter
	sweeps, evictions                 prometheus.Counter
	extensions                        prometheus.Counter
}

func newMetrics(n *Node) *metrics {
	registerGauge := func(name, help string, getValue func() int64) {
		n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	registerGauge("bytes", "Memory of the inverted lists and codebooks.", n.getByteCount)
	registerGauge("rows", "Rows in the lists, including dead ones.", func() int64 { return n.sumLists((*postings.Lists).GetRowCount) })
	registerGauge("entries", "Entries in the lists. A group of near-duplicates has one or two.", func() int64 { return n.sumLists((*postings.Lists).GetEntryCount) })
	registerGauge("count", "Inverted lists, including those that are being built.", func() int64 {
		return n.sumListSets(func(g *codebookLists) int64 { return int64(g.getLayers().codebook.ListCount()) })
	})
	n.Metrics.NewCounterFunc(prometheus.CounterOpts{Name: "veclog_query_disk_read_pages_total", Help: "Pages that the process has read from a disk."},
		func() float64 { return float64(countProcessReadPages()) })
	newCounter := func(name, help string) prometheus.Counter {
		return n.Metrics.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	return &metrics{
		searches:       newCounter("searches_total", "Searches that the lists answered."),
		exactFallbacks: newCounter("exact_fallbacks_total", "Searches that were scanned exactly although they allowed the index."),
		codedSearches:  newCounter("coded_searches_total", "Searches that scanned only the entries with the codes of their filters' values."),
		probes:         newCounter("probes_total", "Lists that searches scanned."),
		scannedRows:    newCounter("scanned_rows_total", "Entries whose distance searches estimated."),
		rejectedRows:   newCounter("rejected_rows_total", "Rows that searches read in the order of the lists, and that their filters or full groups rejected."),
		rescoredRows:   newCounter("rescored_rows_total", "Rows whose exact distance searches computed."),
		readaheadRows:  newCounter("readahead_rows_total", "Rescored rows that were requested from the disk in batches, because many vectors were not in memory."),
		loadedRows:     newCounter("loaded_rows_total", "Entries read from index files."),
		reassignedRows: newCounter("reassigned_rows_total", "Stored rows that were encoded because no index file had their entry."),
		sweeps:         newCounter("sweeps_total", "Passes that removed dead entries."),
		extensions:     newCounter("extensions_total", "Extensions of a codebook that this node has trained."),
		evictions:      newCounter("evictions_total", "Times that the lists of a codebook were discarded for lack of memory."),
	}
}
