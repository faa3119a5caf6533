package service

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestInsertAllocatesItsStoredRowsOnce(t *testing.T) {
	const rowCount, dimension = 1024, 4096
	values, err := structpb.NewStruct(map[string]any{"text": strings.Repeat("x", 8000)})
	require.NoError(t, err)
	data, err := (&veclogv1.InsertRequest{
		Rows: slices.Repeat([]*veclogv1.Row{{Key: "a", Attributes: values}}, rowCount), PackedVectorType: "float16", PackedVectors: make([]byte, 2*rowCount*dimension),
	}).MarshalVT()
	require.NoError(t, err)
	var request decode.Insert
	require.NoError(t, decode.UnmarshalProtobuf(data, &request))

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err = buildInsertRows(&request, &backend.Collection{Space: vector.Space{Dimension: dimension, Metric: vector.L2, Type: vectortype.Float32}})
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), 5*rowCount*dimension)
}

func TestSnapshotsAcceptTheLongestRequestID(t *testing.T) {
	_, err := resolveRequestID(strings.Repeat("r", 512))
	require.NoError(t, err)
	_, err = resolveRequestID(strings.Repeat("r", 513))
	require.ErrorContains(t, err, "at most 512")
}
