package termquery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

func TestExcludedElementsBecomeOneDifference(t *testing.T) {
	var selector *Selector
	for index := range 200 {
		selector = Intersect(selector, SelectTerms("keywords", AllContainers.Xor(NewTermSet(EncodeElement(EncodeString(fmt.Sprint("word", index)))))))
	}
	require.Equal(t, OperationDifference, selector.Operation)
	for keyword, isSelected := range map[string]bool{"word0": false, "word199": false, "word200": true} {
		encoded, err := attributes.EncodeMap(map[string]any{"keywords": []string{"other", keyword}})
		require.NoError(t, err)
		require.Equal(t, isSelected, selector.SelectsRow(nil, encoded), keyword)
	}
}
