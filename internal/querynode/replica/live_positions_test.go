package replica_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func TestLivenessTesterAgreesWithTheLog(t *testing.T) {
	const keyCount, writesPerSegment = 20_000, 2500
	m, random := newModel(2, 0, 0), rand.New(rand.NewPCG(1, 2))
	// The second segment has tombstones, the fourth is compacted, and the last writes are not sealed.
	for segmentIndex := range 6 {
		for range writesPerSegment {
			row := m.newInsert(random.IntN(keyCount), 0, 0)
			if segmentIndex == 1 && random.IntN(10) == 0 {
				row = record.Row{Key: row.Key, Deleted: true}
			}
			m.log.Append(row)
		}
		if segmentIndex < 5 {
			m.sealRecords(t, writesPerSegment)
		}
	}
	m.compactSegments(t, 3, 4)
	m.applyRecords(t, int(m.log.Head())-10)
	require.NoError(t, m.installManifest(t, m.getLatestManifest()))
	view := m.replica.AcquireView()
	defer view.Release()

	livePositions := m.log.Replay(view.Applied())
	for _, maxStep := range []uint64{1, 20, 2000} {
		tester := view.NewLivenessTester()
		for position := uint64(1); position <= m.log.Head(); position += 1 + random.Uint64N(maxStep) {
			require.Equal(t, livePositions[string(m.log.GetRow(position).Key)] == position, tester.IsLive(position), "position %d", position)
		}
	}
}
