package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

// The row moves between 100 positions, so many searches need a second attempt.
func TestSearchesByARewrittenKeyUseOneOfItsVectors(t *testing.T) {
	c := startPhotoCluster(t, nil).Client
	for _, shardCount := range []int{1, 4} {
		name := fmt.Sprint("shards", shardCount)
		_, err := c.CreateCollection(t.Context(), client.Collection{Name: name, Dimension: 2, Metric: "l2", ShardCount: shardCount})
		require.NoError(t, err)
		rows := []client.Row{{Key: "moving", Vector: []float32{0.25, 0}}}
		for index := range 200 {
			rows = append(rows, client.Row{Key: fmt.Sprint(index), Vector: []float32{float32(index), 0}})
		}
		insertRows(t, c, name, rows...)
		isDone := make(chan error, 1)
		go func() {
			var err error
			for index := 0; index < 500 && err == nil; index++ {
				_, err = c.Insert(t.Context(), name, []client.Row{{Key: "moving", Vector: []float32{float32(index%100) + 0.25, 0}}})
			}
			isDone <- err
		}()
		for index := 0; len(isDone) == 0; index++ {
			query := client.Query{Key: "moving", TopK: 3, IncludeVector: true, RankBy: []string{"", "-distance"}[index%2], GroupBy: []string{"", "", "shoot"}[index%3]}
			hits := searchHits(t, c, name, query)
			left := int(hits[0].Vector[0])
			require.Equal(t, []string{"moving", fmt.Sprint(left), fmt.Sprint(left + 1)}, []string{hits[0].Key, hits[1].Key, hits[2].Key}, "%+v", query)
			require.Equal(t, []float32{0, 0.0625, 0.5625}, []float32{hits[0].Distance, hits[1].Distance, hits[2].Distance})
		}
		require.NoError(t, <-isDone)
	}
}

// The content of all candidates would exceed the limit of a response.
func TestSearchByARewrittenKeyReadsOnlyTheContentOfItsHits(t *testing.T) {
	const rowCount = 4600
	c := startPhotoCluster(t, nil).Client
	_, err := c.CreateCollection(t.Context(), client.Collection{Name: "large", Dimension: 1, Metric: "l2", ShardCount: 1})
	require.NoError(t, err)
	rows, body := []client.Row{{Key: "moving", Vector: []float32{0}}}, strings.Repeat("x", 16_000)
	for index := range rowCount {
		rows = append(rows, client.Row{Key: fmt.Sprint(index), Vector: []float32{float32(index)}, Attributes: map[string]any{"body": body}})
	}
	for batch := range slices.Chunk(rows, 500) {
		insertRows(t, c, "large", batch...)
	}
	isDone := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < 500 && err == nil; index++ {
			_, err = c.Insert(t.Context(), "large", []client.Row{{Key: "moving", Vector: []float32{float32(index)}}})
		}
		isDone <- err
	}()
	for len(isDone) == 0 {
		require.Len(t, searchHits(t, c, "large", client.Query{Key: "moving", TopK: 3, RankBy: "-distance", CandidateCount: rowCount}), 3)
	}
	require.NoError(t, <-isDone)
}
