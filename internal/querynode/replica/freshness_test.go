package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestFreshTimeCoversOnlyAppliedWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var freshness Freshness
		var applied uint64
		// heads is indexed by time.
		heads := []uint64{0}
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				heads = append(heads, heads[len(heads)-1]+rapid.Uint64Range(0, 2).Draw(t, "rowCount"))
			},
			"apply": func(t *rapid.T) {
				applied = rapid.Uint64Range(applied, heads[len(heads)-1]).Draw(t, "applied")
				freshness.ObserveApplied(applied)
			},
			"observeHead": func(t *rapid.T) {
				requestTime := rapid.IntRange(0, len(heads)-1).Draw(t, "requestTime")
				confirmationTime := rapid.IntRange(requestTime, len(heads)-1).Draw(t, "confirmationTime")
				freshness.ObserveHead(heads[confirmationTime], time.Duration(requestTime), applied)
			},
			"": func(t *rapid.T) {
				if freshTime := freshness.GetFreshTime(); freshTime != NeverFresh {
					require.GreaterOrEqual(t, applied, heads[freshTime])
				}
			},
		})
	})
}

func TestFreshTimeAdvancesUnderConstantLag(t *testing.T) {
	const lag = 5
	var freshness Freshness
	for applied := uint64(0); applied < 1000; applied++ {
		freshness.ObserveApplied(applied)
		freshness.ObserveHead(applied+lag, time.Duration(applied+lag), applied)
		if applied >= lag {
			require.EqualValues(t, applied, freshness.GetFreshTime())
		}
	}
}

func TestPendingHeadsAreBounded(t *testing.T) {
	var freshness Freshness
	for head := uint64(1); head <= 1000; head++ {
		freshness.ObserveHead(head, time.Duration(head), 0)
	}
	require.Len(t, freshness.pendingHeads, maxPendingHeadCount)
	require.Equal(t, NeverFresh, freshness.GetFreshTime())
	freshness.ObserveApplied(1000)
	require.EqualValues(t, 1000, freshness.GetFreshTime())
}
