package termquery

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

func TestNumberTermsOrderAsNumbers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		left, right := rapid.Float64().Draw(t, "left"), rapid.Float64().Draw(t, "right")
		require.Equal(t, left < right, EncodeNumber(attributes.Number{Rounded: left}) < EncodeNumber(attributes.Number{Rounded: right}))
		integer := rapid.Int64Range(math.MinInt64+5000, math.MaxInt64-5000).Draw(t, "integer")
		other := integer + rapid.Int64Range(-5000, 5000).Draw(t, "difference")
		require.Equal(t, integer < other, EncodeNumber(attributes.NewInt64(integer)) < EncodeNumber(attributes.NewInt64(other)))
	})
}
