package audit

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// injectNodeFault runs duringFault while one random fault of one of nodes lasts. The cluster remains available after a failover.
func injectNodeFault(t *testing.T, c *harness.Cluster, random *rand.Rand, nodes []devcluster.Node, duringFault func()) {
	node, kind := nodes[random.IntN(len(nodes))], []string{"kill", "empty-disk", "pause", "isolate", "stall-storage", "lag", "drain"}[random.IntN(7)]
	if kind == "lag" || kind == "drain" {
		node = c.SelectNodes("query")[random.IntN(2)]
	}
	t.Logf("%s %s %s", time.Now().Format("15:04:05.000"), kind, node.Name)
	switch kind {
	case "kill", "empty-disk":
		if c.KillNodes(node.Name); kind == "empty-disk" {
			c.DeleteNodeData(node.Name)
		}
		defer c.StartNodes(node.Name)
	case "pause":
		c.PauseNodes(node.Name)
		defer c.ResumeNodes(node.Name)
	case "isolate":
		c.IsolateNode(node.Name)
	case "stall-storage":
		c.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Action: faults.Hang})
	case "lag":
		c.BlockTraffic("log", node.Name)
	case "drain":
		_, err := c.Client.DrainNode(t.Context(), node.Name)
		require.NoError(t, err)
		defer func() { require.NoError(t, c.Client.CancelDrain(t.Context(), node.Name)) }()
	}
	time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
	duringFault()
	c.ClearFaults()
}

// corruptFiles flips one bit for each 4 KiB, and at most 64, in a quarter of the files below directory.
func corruptFiles(t *testing.T, directory string, random *rand.Rand) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && filepath.Dir(path) != directory && random.IntN(4) == 0 {
			err = flipBits(path, random)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
}

func flipBits(path string, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for range min((info.Size()+4095)/4096, 64) {
		data, offset := []byte{0}, random.Int64N(info.Size())
		if count, _ := file.ReadAt(data, offset); count == 1 {
			if _, err := file.WriteAt([]byte{data[0] ^ 1<<random.IntN(8)}, offset); err != nil {
				return err
			}
		}
	}
	return nil
}
