package test

import (
	"fmt"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestVectorsAreRoundedToTheVectorType(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	api := newHTTPAPI(t, cluster)
	api.requireRejection("", `{"name": "a", "dimension": 3, "metric": "l2", "vector_type": "int4"}`, http.StatusBadRequest, `vector_type: value is "int4"`)
	// The last component is halfway between two bfloat16 values.
	written := []float32{0.1, -2049, 1.01171875}
	for name, expected := range map[string][]float32{
		"float16": {0.099975586, -2048, 1.01171875}, "bfloat16": {0.100097656, -2048, 1.015625}, "int8": {0, -127 * 0x1.0224p4, 0},
	} {
		schema := `{"name": "` + name + `", "dimension": 3, "metric": "cosine", "shard_count": 2`
		require.Equal(t, name, api.post("", schema+`, "vector_type": "`+name+`"}`, http.StatusOK).fields["vector_type"])
		api.requireRejection("", schema+"}", http.StatusConflict, "vector_type "+name)

		// The client sends rounded values, and its request is nevertheless a retry of this one.
		position := api.post("/"+name+"/insert", `{"request_id": "first", "rows": [{"key": "a", "vector": `+encodeJSON(t, written)+`}]}`, http.StatusOK).fields["position"]
		retried, err := cluster.Client.Insert(t.Context(), name, []client.Row{{Key: "a", Vector: written}}, client.WithRequestID("first"))
		require.NoError(t, err)
		require.Equal(t, position, retried.Position)

		require.Equal(t, []client.Row{{Key: "a", Vector: expected}}, getRows(t, cluster.Client, name, "a"))
		api.requireResult("/"+name+"/get", `{"keys": ["a"], "consistency": "strong"}`, `{"rows": [{"key": "a", "vector": `+encodeJSON(t, expected)+`, "attributes": {}}]}`)
		_, err = cluster.Client.Update(t.Context(), name, []client.RowUpdate{{Key: "a", Remove: []string{"absent"}}})
		require.NoError(t, err)
		page, err := cluster.Client.Scan(t.Context(), name, client.ScanQuery{IncludeVector: true})
		require.NoError(t, err)
		require.Equal(t, []client.Row{{Key: "a", Vector: expected}}, page.Rows)
		for _, query := range []client.Query{{Vector: written}, {Key: "a"}} {
			require.Equal(t, []client.Hit{{Key: "a"}}, searchHits(t, cluster.Client, name, query))
		}

		overflowMessage := "component 1 is -3.4e+38, which overflows " + name
		if name == "int8" {
			overflowMessage = "norm is 3.4e+38, which overflows float32 distances"
		}
		for message, invalid := range map[string][]float32{
			overflowMessage: {1, -3.4e38, 1},
			"the largest component, 2, is 1e-43, which rounds to 0 as " + name: {0, 0, 1e-43},
		} {
			_, err = cluster.Client.Insert(t.Context(), name, []client.Row{{Key: "b", Vector: written}, {Key: "c", Vector: invalid}})
			require.ErrorContains(t, err, "rows[1].vector: "+message)
			api.requireRejection("/"+name+"/search", `{"vector": `+encodeJSON(t, invalid)+`}`, http.StatusBadRequest, "vector: "+message)
		}
		require.Empty(t, getRows(t, cluster.Client, name, "b", "c"))
	}
}

func TestIndexedRoundedCollectionsSurviveRestartAndRestore(t *testing.T) {
	for vectorType, metric := range map[vectortype.Type]client.Metric{vectortype.Float16: client.L2, vectortype.BFloat16: client.Cosine, vectortype.Int8: client.Cosine} {
		t.Run(vectorType.String(), func(t *testing.T) {
			const rowCount = 2 * trainingRowCount
			c := startSyntheticCollection(t, buildIndexConfig(1), client.Collection{Metric: metric, VectorType: client.VectorType(vectorType.String())})
			c.writeRows(0, trainingRowCount, c.generator.FillQuery)
			c.waitForNewCodebook(nil)
			c.writeRows(0, rowCount, c.generator.FillRow)
			checkRows := func(name string) {
				for index := uint64(0); index < rowCount; index += 37 {
					key, written := fmt.Sprint(index), buildVector(c.generator.FillRow, index)
					hits := searchHits(t, c.cluster.Client, name, client.Query{Vector: written, TopK: 1})
					require.Equal(t, key, hits[0].Key)
					require.Zero(t, hits[0].Distance)
					vectorType.Round(written)
					require.Equal(t, written, getRows(t, c.cluster.Client, name, key)[0].Vector)
				}
			}
			checkRows(c.Name)
			c.Flush()
			c.cluster.RestartNodes("query")
			harness.WaitUntil(t, "the index answers searches", func() bool { return !c.isSearchExact() })
			checkRows(c.Name)
			require.Greater(t, c.compareWithExact(client.Query{TopK: 10}, 1000, c.generator.FillQuery), minRecall)

			_, err := c.cluster.RunCommand("restore", "--from", c.cluster.GetObjectStoreURL(), "--collection", c.Name, "--as", "restored")
			require.NoError(t, err)
			checkRows("restored")
		})
	}
}

func TestPackedRecordsKeepEveryBitOfAFloat32(t *testing.T) {
	t.Parallel()
	const dimension = 200
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{Dimension: dimension, ShardCount: 1, SealInterval: manualSealInterval})
	generator, specialBits := synthetic.New(1, dimension), []uint32{1 << 31, 0, 1, 1<<31 | 1<<23 - 1, 1 << 16, 1 << 23, math.Float32bits(1e18)}
	var rows []client.Row
	var keys []string
	for index := range 3 * len(specialBits) {
		values := make([]float32, dimension)
		generator.FillRow(values, uint64(index))
		vectortype.Type(index % 3).Round(values)
		values[9*index] = math.Float32frombits(specialBits[index/3])
		keys = append(keys, fmt.Sprint(index))
		rows = append(rows, client.Row{Key: keys[index], Vector: values})
	}
	checkRows := func() {
		stored := getRows(t, cluster.Client, collection.Name, keys...)
		require.Len(t, stored, len(rows))
		for index, row := range stored {
			require.Equal(t, cast.Slice[uint32](rows[index].Vector), cast.Slice[uint32](row.Vector), "row %d", index)
		}
	}
	insertRows(t, cluster.Client, collection.Name, rows...)
	checkRows()
	// The rows come from the WAL, and then from a segment.
	cluster.RestartNodes("log", "query", "flush")
	checkRows()
	collection.Flush()
	cluster.RestartNodes("query")
	checkRows()
}

// Every type stores these vectors exactly.
func TestEachKindOfReadHasTheSameResultForEveryVectorType(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	rows := make([]client.Row, 40)
	for index := range rows {
		rows[index] = client.Row{Key: fmt.Sprint(index), Vector: []float32{127, float32(index), 1}, Attributes: map[string]any{"title": fmt.Sprint("red w", index%3), "price": index % 7}}
	}
	vector := rows[9].Vector
	queries := []client.Query{
		{Text: "w1"}, {Text: "w1", IncludeVector: true}, {Text: "w1", Vector: vector, IncludeVector: true}, {Text: "w1", Key: "9"}, {Key: "9"},
		{Text: "red", GroupBy: "price", TopK: 3}, {Text: "w1", RankBy: "text_score + attributes.price"},
		{Text: "w1", Vector: vector, RankBy: "text_score - distance"}, {Vector: vector, RankBy: "attributes.price - distance"},
	}
	var expected []any
	for _, vectorType := range []client.VectorType{client.Float32, client.Float16, client.BFloat16, client.Int8} {
		name := string(vectorType)
		collection := cluster.CreateCollection(client.Collection{Name: name, Dimension: 3, Metric: client.L2, ShardCount: 4, VectorType: vectorType, TombstoneRetention: time.Hour})
		insertRows(t, cluster.Client, name, rows[:20]...)
		collection.Flush()
		insertRows(t, cluster.Client, name, rows[20:]...)
		createTextIndex(t, cluster.Client, name, client.TextIndexOptions{Attributes: []string{"title"}})
		var actual []any
		for _, query := range queries {
			hits := searchHits(t, cluster.Client, name, query)
			require.NotEmpty(t, hits, query)
			actual = append(actual, hits)
		}
		page, err := cluster.Client.Scan(t.Context(), name, client.ScanQuery{OrderBy: "price", IncludeVector: true})
		require.NoError(t, err)
		changes, err := cluster.Client.Changes(t.Context(), name, client.ChangesQuery{})
		require.NoError(t, err)
		vectorsByKey := map[string][]float32{}
		for _, change := range changes.Changes {
			vectorsByKey[change.Key] = change.Vector
		}
		require.Len(t, vectorsByKey, len(rows))
		if actual = append(actual, page.Rows, vectorsByKey); expected == nil {
			expected = actual
		}
		require.Equal(t, expected, actual, name)
	}
}
