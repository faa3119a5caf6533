package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestGetOmitsVectorsOnRequest(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	for _, vectorType := range []client.VectorType{client.Float32, client.Float16} {
		name, attributes := string(vectorType), map[string]any{"licence": "editorial"}
		cluster.CreateCollection(client.Collection{Name: name, Dimension: 1, ShardCount: 2, VectorType: vectorType})
		insertRows(t, cluster.Client, name, client.Row{Key: "a", Vector: []float32{1}, Attributes: attributes})
		stored, err := cluster.Client.GetWithoutVectors(harness.NewContext(t), name, []string{"absent", "a"})
		require.NoError(t, err)
		require.Len(t, stored.Rows, 1)
		require.Empty(t, stored.Rows[0].Vector)
		require.Equal(t, attributes, stored.Rows[0].Attributes)
	}
}
