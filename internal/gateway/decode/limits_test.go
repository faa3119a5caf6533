package decode

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

func TestStringsOfAllListsAreLimited(t *testing.T) {
	search, err := (&veclogv1.BatchSearchRequest{Searches: []*veclogv1.SearchRequest{{Positions: make([]string, 10_000)}}}).MarshalVT()
	require.NoError(t, err)
	update, err := (&veclogv1.UpdateRequest{Rows: []*veclogv1.RowUpdate{{Remove: make([]string, 10_000)}}}).MarshalVT()
	require.NoError(t, err)
	const message = "exceed the limit of 2560000 strings"
	assert.NoError(t, UnmarshalProtobuf(bytes.Repeat(update, 256), new(Update)))
	assert.ErrorContains(t, UnmarshalProtobuf(bytes.Repeat(update, 257), new(Update)), message)
	assert.ErrorContains(t, UnmarshalProtobuf(bytes.Repeat(search, 257), new(veclogv1.BatchSearchRequest)), message)
	row := `{"remove": [""` + strings.Repeat(`,""`, 9999) + `]},`
	assert.ErrorContains(t, UnmarshalJSON([]byte(`{"rows": [`+strings.Repeat(row, 257)+`{}]}`), new(Update)), message)
}
