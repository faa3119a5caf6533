package client

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkEncodeAttributes(b *testing.B) {
	const rowCount = 100
	keywords := make([]any, 40)
	for index := range keywords {
		keywords[index] = fmt.Sprint("word", index*index*index)
	}
	values := map[string]any{"keywords": keywords, "contributor": "contributor-512", "date": "2021-03-04T05:00:00Z", "rank": 77, "is_public": true}
	rows := slices.Repeat([]Row{{Key: "key", Attributes: values}}, rowCount)
	b.ReportAllocs()
	for b.Loop() {
		encoder := insertEncoders.Get(len(rows))
		request, failure := encoder.encodeRequest("photos", rows)
		require.Nil(b, failure)
		_, err := request.MarshalVT()
		require.NoError(b, err)
		encoder.release()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
}
