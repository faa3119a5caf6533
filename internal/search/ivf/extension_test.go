package ivf

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func generateTopicRows(dimension, start, count int) [][]float32 {
	topic, rows := synthetic.New(1, dimension).SelectTopic(synthetic.UnseenTopic), newMatrix(count, dimension)
	for index := range rows {
		topic.FillRow(rows[index], uint64(start+index))
	}
	return rows
}

func trainExtension(t testing.TB, earlier *Codebook, rows [][]float32, listCount int) *Codebook {
	trainer := earlier.NewExtensionTrainer(listCount, 5)
	for _, row := range rows {
		trainer.AddRow(row)
	}
	trained, err := trainer.Train(t.Context(), 2)
	require.NoError(t, err)
	fitter := trained.NewGateFitter()
	for _, row := range rows {
		fitter.AddRow(row)
	}
	extended, err := earlier.DecodeExtension(fitter.FitGate().Encode())
	require.NoError(t, err)
	return extended
}

func TestExtensionTakesANewTopicAndKeepsOtherEntries(t *testing.T) {
	for _, space := range []vector.Space{{Dimension: 64, Metric: vector.L2}, {Dimension: 64, Metric: vector.Dot}, {Dimension: 384, Metric: vector.Cosine}} {
		t.Run(fmt.Sprint(space), func(t *testing.T) {
			const oldRowCount, topicRowCount = 4000, 2500
			rows := slices.Concat(generateRows(space.Dimension, 0, oldRowCount), generateTopicRows(space.Dimension, 0, topicRowCount))
			base := trainCodebook(t, space.Metric, rows[:oldRowCount], 150)
			extended := trainExtension(t, base, rows[oldRowCount:], 100)
			require.Equal(t, space.Dimension == 384, extended.SketchSize() > 0)

			baseEncoder, encoder, query := base.NewEncoder(), extended.NewEncoder(), extended.NewQuery()
			baseEntry, entry, block := make([]byte, base.EntrySize()), make([]byte, base.EntrySize()), make([]byte, base.BlockSize())
			keptCount, movedCount := 0, 0
			for _, row := range rows {
				baseList, list := baseEncoder.EncodeRow(row, baseEntry), encoder.EncodeRow(row, entry)
				if extended.KeepsEntry(base, baseList, baseEntry) {
					require.Equal(t, baseList, list)
					require.Equal(t, baseEntry, entry)
					keptCount++
				} else if int(list) >= base.ListCount() {
					movedCount++
				}
				query.Prepare(row)
				extended.PutEntry(block, 0, entry)
				require.Equal(t, list, query.GetProbes(1)[0].List)
				require.EqualValues(t, 1, extended.MatchEntry(block, query.GetOwnEntry())&1)
			}
			require.Greater(t, keptCount, oldRowCount/3)
			require.InEpsilon(t, topicRowCount, movedCount, 0.1)

			isProbed := map[uint32]bool{}
			for _, probe := range query.GetProbes(2 * extended.ListCount()) {
				require.False(t, isProbed[probe.List])
				isProbed[probe.List] = true
			}
			require.Len(t, isProbed, extended.ListCount())

			queries := generateTopicRows(space.Dimension, 1<<30, 50)
			_, baseShare := buildIndex(base, rows).measureRecall(rows, queries, 25, 100)
			recall, share := buildIndex(extended, rows).measureRecall(rows, queries, 25, 100)
			require.Greater(t, recall, 0.9)
			require.Less(t, share, baseShare/2)
		})
	}
}

func FuzzDecodeExtension(f *testing.F) {
	base := trainCodebook(f, vector.L2, generateRows(8, 0, 100), 5)
	data := trainExtension(f, base, generateTopicRows(8, 0, 100), 5).Encode()
	for _, other := range []*Codebook{trainCodebook(f, vector.L2, generateRows(8, 0, 100), 4), trainCodebook(f, vector.Dot, generateRows(8, 0, 100), 5)} {
		_, err := other.DecodeExtension(data)
		require.ErrorContains(f, err, "invalid extension")
	}
	for index := range data {
		_, err := base.DecodeExtension(data[:index])
		require.Error(f, err)
		changed := slices.Clone(data)
		changed[index] ^= 1
		_, err = base.DecodeExtension(changed)
		require.Error(f, err)
	}
	// Both parts get a valid checksum, without which no mutation would reach the decoder.
	layerStart := bytes.Index(data, []byte(formatMagic))
	f.Add(trimChecksum(data[:layerStart]), trimChecksum(data[layerStart:]))
	f.Fuzz(func(t *testing.T, gate, layer []byte) {
		data := slices.Concat(appendChecksum(gate), appendChecksum(layer))
		if extended, err := base.DecodeExtension(data); err == nil {
			require.Equal(t, data, extended.Encode())
			requireInvariants(t, extended, append(generateTopicRows(8, 0, 4), getExtremeVectors(base.Space())...))
		}
	})
}
