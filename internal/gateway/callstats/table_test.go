package callstats

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

type fakeCatalog struct{ catalogState metastore.CatalogState }

func (c *fakeCatalog) GetState() *metastore.CatalogState { return &c.catalogState }

// newTestTable has the collection "photos" with the alias "current".
func newTestTable() (*Table, map[string]*metapb.Collection) {
	collections := map[string]*metapb.Collection{"photos": {Id: 1, Name: "photos"}}
	aliases := map[string]*metapb.Alias{"current": {Collection: "photos"}}
	return NewTable(&fakeCatalog{metastore.CatalogState{CollectionsByName: collections, Aliases: aliases}}), collections
}

// gatherAcknowledgedRows returns the values of veclog_gateway_rows_total by "METHOD/COLLECTION".
func gatherAcknowledgedRows(t *testing.T, table *Table) map[string]float64 {
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(table)
	families, err := registry.Gather()
	require.NoError(t, err)
	rowCounts := map[string]float64{}
	for _, family := range families {
		for _, series := range family.Metric {
			labels := map[string]string{}
			for _, pair := range series.Label {
				labels[pair.GetName()] = pair.GetValue()
			}
			if labels["outcome"] == "acknowledged" {
				rowCounts[labels["method"]+"/"+labels["collection"]] = series.Counter.GetValue()
			}
		}
	}
	return rowCounts
}

func TestOnlyExistingCollectionsHaveSeries(t *testing.T) {
	table, collections := newTestTable()
	inserts := table.GetMethod("Insert")
	var calls sync.WaitGroup
	for index := range 50 {
		calls.Go(func() {
			for _, name := range []string{"photos", "current", fmt.Sprint("missing", index)} {
				inserts.ResolveCounters(name).RecordAcknowledgedRows(1)
			}
		})
	}
	calls.Wait()
	require.Equal(t, map[string]float64{"Insert/photos": 100, "Insert/": 50}, gatherAcknowledgedRows(t, table))

	dropped := collections["photos"]
	delete(collections, "photos")
	require.Equal(t, map[string]float64{"Insert/": 50}, gatherAcknowledgedRows(t, table))

	// A write to the dropped collection ends after the name is used again.
	collections["photos"] = &metapb.Collection{Id: 2, Name: "photos"}
	inserts.ResolveCounters("photos").RecordAcknowledgedRows(7)
	inserts.GetCounters(dropped).RecordAcknowledgedRows(3)
	require.Equal(t, map[string]float64{"Insert/photos": 7, "Insert/": 50}, gatherAcknowledgedRows(t, table))
	require.EqualValues(t, 160, table.BuildReport(time.Now()).AcknowledgedRowCount)
}

func TestDurationsAreCountedInTheFirstBucketThatBoundsThem(t *testing.T) {
	for index := range bucketCount {
		bound := firstBucketBound << index
		table, _ := newTestTable()
		for _, duration := range []time.Duration{0, bound, bound + 1} {
			table.GetMethod("Search").ResolveCounters("photos").RecordDuration(duration)
		}
		for otherIndex, bucket := range table.BuildReport(time.Now()).SearchLatency {
			require.Equal(t, (firstBucketBound << otherIndex).Seconds(), bucket.UpperBoundSeconds)
			require.EqualValues(t, min(max(2+otherIndex-index, 1), 3), bucket.CumulativeCount, "bound %s, bucket %d", bound, otherIndex)
		}
	}
}

func TestReportHasTheMessagesOfRecentErrors(t *testing.T) {
	table, _ := newTestTable()
	now, counters := time.Now(), table.GetMethod("Insert").ResolveCounters("photos")
	counters.RecordFailure(now.Add(-messageRetention), apierror.NewInvalid("expired"))
	for _, message := range []string{"first", strings.Repeat("é", 600)} {
		counters.RecordFailure(now.Add(-2*time.Second), apierror.RefuseAllRows(apierror.New(codes.ResourceExhausted, "%s", message), 5))
	}
	require.Equal(t, []*veclogv1.CallCounters{{Method: "Insert", Collection: "photos", RefusedRowCount: 10, Errors: []*veclogv1.ErrorCounter{
		{Code: "InvalidArgument", Count: 1, AgeSeconds: 60},
		{Code: "ResourceExhausted", Count: 2, AgeSeconds: 2, Message: strings.Repeat("é", 500)},
	}}}, table.BuildReport(now).Calls)
}
