package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportRefusesAnEmptyFilter(t *testing.T) {
	command := newRootCommand()
	command.SetArgs([]string{"export", "photos", t.TempDir() + "/rows.jsonl", "--filter", "", "--address", "127.0.0.1:1", "--timeout", "100ms"})
	require.ErrorContains(t, command.ExecuteContext(t.Context()), "--filter is empty")
}
