package querynode

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

func TestGroupNameDeeperThanAnyRowIsNoPath(t *testing.T) {
	deepest := "a" + strings.Repeat(".a", attributes.MaxDepth-1)
	require.Len(t, parseGrouping(&querypb.SearchRequest{GroupBy: deepest}).nestedPath, attributes.MaxDepth)

	parsed := parseGrouping(&querypb.SearchRequest{GroupBy: deepest + ".a"})
	require.Nil(t, parsed.nestedPath)
	row, err := attributes.EncodeMap(map[string]any{deepest + ".a": "group"})
	require.NoError(t, err)
	require.NotEmpty(t, parsed.appendGroup(nil, row))
}
