package decode

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

func TestCountJSONRowsEqualsTheDecodedCount(t *testing.T) {
	for _, body := range []string{
		`{}`,
		`{"rows": null, "producer": {"sequence": 1}}`,
		`{"request_id": "rows", "write_ticket": {}, "rows": [{"key": "a", "vector": [1]}], "producer": {}}`,
		`{"rows": [{"key": "\\", "attributes": {"rows": [{}, {}]}}, {"key": "\"}, {["}, {}], "condition": "[{}]"}`,
	} {
		var request Insert
		require.NoError(t, UnmarshalJSON([]byte(body), &request), body)
		require.Len(t, request.Rows, CountJSONRows([]byte(body)), body)
	}
	require.Zero(t, CountJSONRows([]byte(`{"rows": [{}`+strings.Repeat(",{}", limits.MaxRowCount)+"]}")))
	require.Equal(t, 1, CountJSONRows([]byte(`{"rows": [{"key": "\`)))
}
