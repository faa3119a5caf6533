package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestRestoreSendsNoKeyHashSecret(t *testing.T) {
	source := &sourceCollection{settings: &metapb.CollectionSettings{Schema: &metapb.Collection{Name: "a", KeyHashSecret: 7}}}
	schema := (&targetCollection{source: source, name: "b"}).buildSettings().Schema
	require.Equal(t, "b", schema.Name)
	require.Zero(t, schema.KeyHashSecret)
}
