package indexer

import (
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
)

func TestConcurrentReaderClaimsTheRowsOfAFailedReader(t *testing.T) {
	const shardRowCount = 100
	for _, test := range []struct {
		sampleRowCount, addedRowCount, expectedRowCount int64
		readError                                       error
	}{
		{100, 0, 100, io.ErrUnexpectedEOF},
		{110, 0, 100, io.ErrUnexpectedEOF},
		{110, 60, 50, io.ErrUnexpectedEOF},
		{110, 100, 10, nil},
		{100, 100, 0, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, secondClaim := newSampler(nil, test.sampleRowCount, parallel.Workers{}, nil), make(chan int64, 1)
			firstClaim := s.claimRows(shardRowCount)
			go func() { secondClaim <- s.claimRows(shardRowCount) }()
			synctest.Wait()
			s.recordShard(firstClaim, test.addedRowCount, test.readError)
			require.Equal(t, test.expectedRowCount, <-secondClaim, "%+v", test)
		})
	}
}
