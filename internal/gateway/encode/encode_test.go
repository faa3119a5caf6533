package encode

import (
	"bytes"
	"math/rand/v2"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

func encodeRowResponse(t require.TestingT, response RowResponse) string {
	recorder := httptest.NewRecorder()
	require.NoError(t, WriteJSON(recorder, response))
	return recorder.Body.String()
}

// This also fails if one of the messages gains a field that the encoders cannot write, because protojson emits every field.
func TestEncodersAgreeWithTheStandardOnes(t *testing.T) {
	requireJSONOf := func(t *rapid.T, message proto.Message, actual string) {
		expected, err := responseOptions.Marshal(message)
		require.NoError(t, err)
		require.JSONEq(t, string(regexp.MustCompile(`, *"(exact_integers|b?float16_vector|profile)": *(null|""|\[\])`).ReplaceAll(expected, nil)), actual)
	}
	rapid.Check(t, func(t *rapid.T) {
		written := NewWriteResponse(token.FromPositions(1, rapid.SliceOf(rapid.Uint64()).Draw(t, "positions")))
		requireJSONOf(t, written, string(encodeWriteResponse(written)))

		fetched, found := &veclogv1.GetResponse{Position: written.Position}, &veclogv1.SearchResponse{Exact: rapid.Bool().Draw(t, "exact")}
		found.Profile = slices.Repeat([]*veclogv1.QueryNodeProfile{{Node: "query-0", CpuMs: 0.25, EntryCount: 7}}, rapid.IntRange(0, 2).Draw(t, "callCount"))
		fetchedEnvelope, foundEnvelope := proto.CloneOf(fetched), proto.CloneOf(found)
		var storedRows []*querypb.Row
		var storedHits []*querypb.Hit
		for _, key := range rapid.SliceOf(rapid.String()).Draw(t, "keys") {
			fields := rapid.MapOfN(rapid.StringN(0, 20, -1), rapid.StringN(0, 20, -1).AsAny(), 0, 10).Draw(t, "attributes")
			fields["padding"] = strings.Repeat("x", rapid.SampledFrom([]int{0, 12_000}).Draw(t, "paddingSize"))
			object, err := structpb.NewStruct(fields)
			require.NoError(t, err)
			stored, err := attributes.EncodeMap(fields)
			require.NoError(t, err)
			components, distance := rapid.SliceOf(rapid.Float32()).Draw(t, "vector"), rapid.Float32Min(1e-30).Draw(t, "distance")
			fetched.Rows = append(fetched.Rows, &veclogv1.Row{Key: key, Vector: components, Attributes: object})
			found.Hits = append(found.Hits, &veclogv1.Hit{Key: key, Distance: distance, Attributes: object, Vector: append(components, 1)})
			storedRows = append(storedRows, &querypb.Row{Key: key, Vector: components, Attributes: stored})
			storedHits = append(storedHits, &querypb.Hit{Key: key, Distance: distance, Attributes: stored, Vector: vectortype.Float32.AppendEncoded(nil, append(components, 1))})
		}
		rows, err := NewRows(fetchedEnvelope, "rows", ConvertRows(t.Context(), storedRows, vectortype.Float32))
		require.NoError(t, err)
		hits, err := NewRows(foundEnvelope, "hits", ConvertHits(t.Context(), storedHits, false, vectortype.Float32))
		require.NoError(t, err)
		batch := &veclogv1.BatchSearchResponse{Results: []*veclogv1.SearchResponse{found, found}, Position: written.Position}
		for expected, response := range map[proto.Message]RowResponse{fetched: rows, found: hits, batch: NewBatch([]*Rows{hits, hits}, written.Position)} {
			requireJSONOf(t, expected, encodeRowResponse(t, response))
			data, err := response.(interface{ MarshalVT() ([]byte, error) }).MarshalVT()
			require.NoError(t, err)
			var written bytes.Buffer
			require.NoError(t, response.WriteProtobuf(&written))
			require.Equal(t, string(data), written.String())
			require.Len(t, data, response.SizeVT())
			actual := expected.ProtoReflect().New().Interface()
			require.NoError(t, proto.Unmarshal(data, actual))
			require.True(t, proto.Equal(expected, actual))
		}
	})
}

func BenchmarkEncodeGetResponse(b *testing.B) {
	const rowCount, dimension = 100, 768
	random, rows := rand.New(rand.NewPCG(1, 2)), make([]*querypb.Row, rowCount)
	for index := range rows {
		rows[index] = &querypb.Row{Key: "key"}
		for range dimension {
			rows[index].Vector = append(rows[index].Vector, float32(random.NormFloat64()/28))
		}
	}
	response, err := NewRows(&veclogv1.GetResponse{}, "rows", ConvertRows(b.Context(), rows, vectortype.Float32))
	require.NoError(b, err)
	for b.Loop() {
		encodeRowResponse(b, response)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount*dimension), "ns/component")
}
