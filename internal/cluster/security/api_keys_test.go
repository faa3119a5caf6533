package security

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzReadAPIKeyScope checks that no text after the hash, other than a comment, gives a key for all collections.
func FuzzReadAPIKeyScope(f *testing.F) {
	for _, scope := range []string{"", "# comment", "photos,photos-v* # comment", ",", "*", "a b"} {
		f.Add(scope)
	}
	path := filepath.Join(f.TempDir(), "api-keys")
	f.Fuzz(func(t *testing.T, scope string) {
		scope, _, _ = strings.Cut(scope, "\n")
		require.NoError(t, os.WriteFile(path, []byte("write "+strings.Repeat("00", len(keyHash{}))+" "+scope), 0o600))
		if grants, err := readAPIKeys(path); err == nil {
			scope, _, _ = strings.Cut(scope, "#")
			require.Equal(t, Write, grants[keyHash{}].Permission)
			require.Equal(t, strings.TrimSpace(scope) != "", grants[keyHash{}].IsScoped())
		}
	})
}
