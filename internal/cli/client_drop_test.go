package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPurgeIsConfirmedOnlyByTheName(t *testing.T) {
	require.NoError(t, confirmPurge(t.Context(), strings.NewReader("photos\n"), io.Discard, "photos"))
	for _, answer := range []string{"", "\n", "y\n", "Photos\n", "\nphotos\n"} {
		require.ErrorContains(t, confirmPurge(t.Context(), strings.NewReader(answer), io.Discard, "photos"), "nothing was erased", "%q", answer)
	}
}
