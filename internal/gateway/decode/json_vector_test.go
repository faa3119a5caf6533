package decode

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

func BenchmarkJSON(b *testing.B) {
	const rowCount, dimension = 100, 768
	random := rand.New(rand.NewPCG(1, 2))
	rows := make([]any, rowCount)
	for rowIndex := range rows {
		// Python prints a float32 with the 17 digits of a float64.
		components := make([]float64, dimension)
		for index := range components {
			components[index] = float64(float32(random.NormFloat64() / math.Sqrt(dimension)))
		}
		rows[rowIndex] = map[string]any{"key": strconv.Itoa(rowIndex), "vector": components}
	}
	body, err := json.Marshal(map[string]any{"rows": rows})
	require.NoError(b, err)
	for name, decodeBody := range map[string]func([]byte, proto.Message) error{"strict": UnmarshalJSON, "protojson": protojson.Unmarshal} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, decodeBody(body, &veclogv1.InsertRequest{}))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount*dimension), "ns/component")
		})
	}
}
