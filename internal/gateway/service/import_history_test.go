package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

func TestImportRunTakesOverOnlyTheFingerprintsOfRunsThatItHasSeen(t *testing.T) {
	history := &veclogv1.ImportHistory{}
	first := &veclogv1.ImportRun{Id: 10, Sequence: 1, Fingerprints: []uint64{1, 2}}
	require.NoError(t, addImportRun(history, first))
	require.NoError(t, addImportRun(history, first), "a retry succeeds")
	require.ErrorContains(t, addImportRun(history.CloneVT(), &veclogv1.ImportRun{Id: 11, Sequence: 1, Fingerprints: []uint64{2}}), "another import")
	require.NoError(t, addImportRun(history, &veclogv1.ImportRun{Id: 12, Sequence: 1, Fingerprints: []uint64{3}}))
	require.NoError(t, addImportRun(history, &veclogv1.ImportRun{Id: 13, Sequence: 3, Fingerprints: []uint64{2, 3}}))
	expected := []*veclogv1.ImportRun{{Id: 10, Sequence: 1, Fingerprints: []uint64{1}}, {Id: 13, Sequence: 3, Fingerprints: []uint64{2, 3}}}
	require.Equal(t, expected, history.Runs)
}

func TestFullImportHistoryLosesItsEarliestRuns(t *testing.T) {
	history := &veclogv1.ImportHistory{}
	const runCount, smallFingerprintCount = 3000, 10
	for sequence := uint64(1); sequence <= runCount; sequence++ {
		run := &veclogv1.ImportRun{Id: sequence, Sequence: sequence, Fingerprints: make([]uint64, smallFingerprintCount)}
		if sequence == runCount {
			run.Fingerprints = make([]uint64, limits.MaxImportFingerprintCount)
		}
		for index := range run.Fingerprints {
			run.Fingerprints[index] = sequence<<32 + uint64(index)
		}
		require.NoError(t, addImportRun(history, run))
	}
	require.LessOrEqual(t, history.SizeVT(), maxImportHistorySize)
	require.Greater(t, history.SizeVT(), maxImportHistorySize*9/10)
	require.EqualValues(t, runCount+1-len(history.Runs), history.Runs[0].Id)
}

func TestFullImportHistoryKeepsTheInputsOfLargeRuns(t *testing.T) {
	history := &veclogv1.ImportHistory{}
	const runCount = 5
	for sequence := uint64(1); sequence <= runCount; sequence++ {
		run := &veclogv1.ImportRun{Id: sequence, Sequence: sequence}
		for index := range uint64(limits.MaxImportFingerprintCount) {
			run.Fingerprints = append(run.Fingerprints, sequence<<32+index)
		}
		require.NoError(t, addImportRun(history, run))
		require.LessOrEqual(t, history.SizeVT(), maxImportHistorySize)
	}
	require.Len(t, history.Runs, runCount)
	require.Equal(t, uint64(1)<<32, history.Runs[0].Fingerprints[0])
	require.Len(t, history.Runs[runCount-1].Fingerprints, limits.MaxImportFingerprintCount)
}
