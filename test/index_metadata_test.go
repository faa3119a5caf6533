package test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestUnpublishedExtensionIsNotCollectedAndIsReplacedIfLost(t *testing.T) {
	// About 55% of the topic's rows are outliers. Their number must exceed the threshold of 4,096 by more than its sampling error.
	const baseRowCount, rowCount = 20_000, 32_000
	c := startSyntheticCollection(t, buildIndexConfig(1, "--index-training-rows=20000"), client.Collection{})
	c.writeRows(0, baseRowCount, c.generator.FillRow)
	baseKey := indexfile.GetCodebookKey(c.id, c.waitForNewCodebook(nil).Id)
	c.cluster.AddFaults("query", faults.Rule{Point: objectstore.FaultAfterPut, Subject: ".codebook", Action: faults.Hang})
	c.writeRows(baseRowCount, rowCount, c.generator.SelectTopic(synthetic.UnseenTopic).FillRow)
	var paths []string
	harness.WaitUntil(t, "an extension is stored", func() bool {
		paths = slices.DeleteFunc(c.listIndexKeys(), func(path string) bool {
			return !strings.HasSuffix(path, ".codebook") || strings.HasSuffix(path, baseKey)
		})
		return len(paths) > 0
	})

	// A flush node collects codebooks when it starts, in the order of their IDs.
	unusedPath := paths[0][:strings.LastIndex(paths[0], "/")] + "/ffffffffffffffff.codebook"
	require.NoError(t, os.WriteFile(unusedPath, []byte("unused"), 0o600))
	c.cluster.RestartNodes("flush")
	harness.WaitUntil(t, "the unused codebook is collected", func() bool { return !slices.Contains(c.listIndexKeys(), unusedPath) })
	require.FileExists(t, paths[0])

	require.NoError(t, os.RemoveAll(paths[0]))
	c.cluster.ClearFaults("query")
	c.waitForExtension(nil, 1, rowCount)
}
