package devcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// claimAndSave does to the layout of directory what a start with --object-store storeURL does.
func claimAndSave(t *testing.T, directory, storeURL string) error {
	stored, err := readLayout(directory)
	require.NoError(t, err)
	if err := stored.claimObjectStore(Config{DataDirectory: directory, ObjectStore: storeURL}); err != nil {
		return err
	}
	stored.Bootstrapped = true
	return writeJSONFile(filepath.Join(directory, layoutFileName), stored)
}

func copyDirectory(t *testing.T, source string) (target string) {
	target = t.TempDir()
	require.NoError(t, os.CopyFS(target, os.DirFS(source)))
	return target
}

func TestCopyOfADirectoryRefusesEverySpellingOfTheOriginalsStore(t *testing.T) {
	storeDirectory, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(storeDirectory, link))
	for storeURL, spellings := range map[string][]string{
		"file://" + storeDirectory: {"", "file://" + storeDirectory + "/", "file://" + link},
		"s3://bucket/prefix":       {"", "s3://bucket/prefix/", "s3://bucket/prefix?region=a"},
	} {
		original := t.TempDir()
		require.NoError(t, claimAndSave(t, original, storeURL))
		for _, spelling := range spellings {
			require.ErrorContains(t, claimAndSave(t, copyDirectory(t, original), spelling), "uses the same object store", spelling)
		}
		require.NoError(t, claimAndSave(t, copyDirectory(t, original), "file://"+t.TempDir()))
	}

	original := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(original, "objects"), 0o700))
	require.NoError(t, claimAndSave(t, original, ""))
	require.ErrorContains(t, claimAndSave(t, copyDirectory(t, original), "file://"+original+"/objects"), "uses the same object store")
	require.NoError(t, claimAndSave(t, copyDirectory(t, original), ""))
}

func TestOnlyARenamedDirectoryKeepsItsStoreWithoutAFlag(t *testing.T) {
	original, renamed, storeURL := t.TempDir(), filepath.Join(t.TempDir(), "renamed"), "file://"+t.TempDir()
	require.NoError(t, claimAndSave(t, original, storeURL))
	require.NoError(t, os.Rename(original, renamed))
	copied := copyDirectory(t, renamed)
	require.ErrorContains(t, claimAndSave(t, copied, ""), "which is no longer there")
	require.NoError(t, claimAndSave(t, renamed, ""))
	require.NoError(t, claimAndSave(t, copied, storeURL), "a move to another file system looks like this")
}
