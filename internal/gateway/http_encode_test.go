package gateway

import (
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/token"
)

// This also fails if one of the messages gains a field, because protojson emits every field.
func TestEncodeResponseAgreesWithProtojson(t *testing.T) {
	row := rapid.Custom(func(t *rapid.T) *veclogv1.Row {
		object, err := structpb.NewStruct(rapid.MapOf(rapid.String(), rapid.String().AsAny()).Draw(t, "attributes"))
		require.NoError(t, err)
		return &veclogv1.Row{Key: rapid.String().Draw(t, "key"), Vector: rapid.SliceOf(rapid.Float32()).Draw(t, "vector"), Attributes: object}
	})
	rapid.Check(t, func(t *rapid.T) {
		written := buildWriteResponse(token.FromPositions(1, rapid.SliceOf(rapid.Uint64()).Draw(t, "positions")))
		rows, found := rapid.SliceOf(row).Draw(t, "rows"), &veclogv1.SearchResponse{}
		for _, row := range rows {
			found.Hits = append(found.Hits, &veclogv1.Hit{Key: row.Key, Distance: rapid.Float32().Draw(t, "distance"), Attributes: row.Attributes})
		}
		for _, response := range []proto.Message{written, found, &veclogv1.GetResponse{Rows: rows, Position: written.Position}} {
			expected, err := responseOptions.Marshal(response)
			require.NoError(t, err)
			expected = regexp.MustCompile(`, *"exact_integers": *null`).ReplaceAll(expected, nil)
			actual, err := encodeResponse(response)
			require.NoError(t, err)
			require.JSONEq(t, string(expected), string(actual))
		}
	})
}

func BenchmarkEncodeGetResponse(b *testing.B) {
	const rowCount, dimension = 100, 768
	random, response := rand.New(rand.NewPCG(1, 2)), &veclogv1.GetResponse{}
	for range rowCount {
		row := &veclogv1.Row{Key: "key", Attributes: &structpb.Struct{}}
		for range dimension {
			row.Vector = append(row.Vector, float32(random.NormFloat64()/28))
		}
		response.Rows = append(response.Rows, row)
	}
	for name, encode := range map[string]func(proto.Message) ([]byte, error){"direct": encodeResponse, "protojson": responseOptions.Marshal} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := encode(response)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount*dimension), "ns/component")
		})
	}
}
