package producer

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestLowestPendingSequence(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, nextSequence := New(), uint64(1)
		var pending []uint64
		t.Repeat(map[string]func(*rapid.T){
			"begin": func(t *rapid.T) {
				require.Equal(t, nextSequence, p.BeginWrite())
				pending, nextSequence = append(pending, nextSequence), nextSequence+1
			},
			"finish": func(t *rapid.T) {
				if len(pending) == 0 {
					t.Skip()
				}
				index := rapid.IntRange(0, len(pending)-1).Draw(t, "index")
				p.FinishWrite(pending[index])
				pending = slices.Delete(pending, index, index+1)
			},
			"": func(t *rapid.T) {
				require.Equal(t, append(slices.Clip(pending), nextSequence)[0], p.GetLowestPendingSequence())
			},
		})
	})
}
