package rowfile

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

func TestVersionColumnIsSelectedOrRefused(t *testing.T) {
	path, asAttribute := filepath.Join(t.TempDir(), "rows.jsonl"), map[string]any{"version": json.Number("7")}
	for _, test := range []struct {
		members       string
		options       ReadOptions
		expected      client.Row
		expectedError string
	}{
		{members: `"version": 7`, expected: client.Row{Attributes: asAttribute}},
		{members: `"version": 7`, options: ReadOptions{AcceptsVersions: true}, expectedError: "--version-column="},
		{members: `"version": 7`, options: ReadOptions{AcceptsVersions: true, HasNoVersionColumn: true}, expected: client.Row{Attributes: asAttribute}},
		{members: `"version": 7`, options: ReadOptions{VersionColumn: "version"}, expected: client.Row{Version: 7}},
		{members: `"version": 7, "revision": 8`, options: ReadOptions{VersionColumn: "revision"}, expected: client.Row{Version: 8, Attributes: asAttribute}},
		{members: `"version": "18446744073709551615", "attributes": {"version": 7}`, expected: client.Row{Version: 1<<64 - 1, Attributes: asAttribute}},
		{members: `"version": null, "attributes": {}`},
		{members: `"version": 7, "attributes": {}`, options: ReadOptions{HasNoVersionColumn: true}, expected: client.Row{Attributes: asAttribute}},
		{members: `"revision": null`, options: ReadOptions{VersionColumn: "revision"}, expectedError: "has no version"},
		{members: `"other": 1`, options: ReadOptions{VersionColumn: "revision"}, expectedError: "has no version"},
		{members: `"revision": 0`, options: ReadOptions{VersionColumn: "revision"}, expectedError: "version is 0"},
		{members: `"revision": 1e17`, options: ReadOptions{VersionColumn: "revision"}, expectedError: "version is 1e17"},
	} {
		rows, err := readContent(t, path, `{"key": "a", "vector": [1], `+test.members+"}", test.options)
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, test.members)
			continue
		}
		require.NoError(t, err, test.members)
		test.expected.Key, test.expected.Vector = "a", []float32{1}
		require.Equal(t, []client.Row{test.expected}, rows, test.members)
	}
}
