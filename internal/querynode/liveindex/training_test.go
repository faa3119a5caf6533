package liveindex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

func TestOnlyALargeNodeExceedsTheUsualCodebook(t *testing.T) {
	const rowCount = 360_000_000
	usual := &metapb.Codebook{ListCount: uint32(ivf.ChooseListCount(rowCount))}
	for name, test := range map[string]struct {
		distinctCount int64
		headroom      float64
		age           time.Duration
		expected      bool
	}{
		"spare memory":          {40_000_000, 2, minEnlargedAge, true},
		"just started":          {40_000_000, 2, time.Minute, false},
		"little memory":         {40_000_000, 1, minEnlargedAge, false},
		"long lists":            {120_000_000, 1, minEnlargedAge, true},
		"few rows on each node": {4_000_000, 2, minEnlargedAge, false},
	} {
		require.Equal(t, test.expected, chooseCodebookSize(test.distinctCount, test.headroom).exceedsCodebook(usual, rowCount, test.age), name)
	}
}
