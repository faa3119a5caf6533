package test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// hasFileWith reports whether a file below directory holds content. Files may be deleted meanwhile.
func hasFileWith(directory string, content []byte) (isFound bool) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		isFound = isFound || bytes.Contains(data, content)
		return nil
	})
	return isFound
}

func TestReplacedVectorsAndRemovedAttributesLeaveTheStoreAndQueryCaches(t *testing.T) {
	config := buildIndexConfig(2)
	// No merge for the segment count removes the rows by chance.
	config.ExtraFlags["flush"] = []string{"--purge-delay=2s", "--gc-grace-period=1s"}
	c := startSyntheticCollection(t, config, client.Collection{})
	replaced := buildVector(c.generator.FillQuery, 0)
	insertRows(t, c.cluster.Client, c.Name, client.Row{Key: "replaced", Vector: replaced},
		client.Row{Key: "updated", Vector: buildVector(c.generator.FillQuery, 1), Attributes: map[string]any{"owner": map[string]any{"mail": "removed@example.com"}}})
	_, err := c.cluster.Client.Flush(t.Context(), c.Name)
	require.NoError(t, err)
	c.writeRows(0, trainingRowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)

	directories := []string{filepath.Join(c.cluster.DataDirectory, "objects")}
	for _, node := range c.cluster.SelectNodes("query") {
		directories = append(directories, node.DataDirectory)
	}
	waitForContent := func(isExpected bool) {
		for _, directory := range directories {
			harness.WaitUntil(t, directory+" has the expected content", func() bool {
				return hasFileWith(directory, vector.AsBytes(replaced)) == isExpected && hasFileWith(directory, []byte("removed@")) == isExpected
			})
		}
	}
	waitForContent(true)
	insertRows(t, c.cluster.Client, c.Name, client.Row{Key: "replaced", Vector: buildVector(c.generator.FillQuery, 2)})
	_, err = c.cluster.Client.Update(t.Context(), c.Name, []client.RowUpdate{{Key: "updated", Remove: []string{"owner.mail"}}})
	require.NoError(t, err)
	_, err = c.cluster.Client.Flush(t.Context(), c.Name)
	require.NoError(t, err)
	c.cluster.RestartNodes("flush")
	waitForContent(false)

	// An index file holds codes, which a search for the vector's bytes cannot find.
	harness.WaitUntil(t, "every index file belongs to a stored segment", func() bool {
		var segments, indexedSegments []string
		for _, path := range listStoredObjects(t, c.cluster) {
			name, _, _ := strings.Cut(filepath.Base(path), ".")
			if !strings.HasPrefix(name, "seal-") && !strings.HasPrefix(name, "compacted-") {
				continue
			}
			if strings.Contains(strings.TrimPrefix(path, directories[0]), "/index") {
				indexedSegments = append(indexedSegments, name)
			} else {
				segments = append(segments, name)
			}
		}
		return len(indexedSegments) > 0 && !slices.ContainsFunc(indexedSegments, func(name string) bool { return !slices.Contains(segments, name) })
	})
}
