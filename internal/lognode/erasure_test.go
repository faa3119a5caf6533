package lognode

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiredQuarantineIsDeletedOnlyIfItsGroupsHaveAQuorum(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	c.appendWrite(c.createCollection(1, 1), newWrite(0, "a"))
	quarantineNodes := func(nodes ...*testNode) (path string) {
		for _, n := range nodes {
			c.killNode(n)
		}
		for _, n := range nodes {
			var err error
			path, err = quarantineWAL(n.directory, time.Now().Add(-quarantineRetention))
			require.NoError(t, err)
			c.startNode(n)
		}
		return path
	}
	path := quarantineNodes(c.nodes[0])
	c.waitUntil("the quarantined WAL is deleted", func() bool {
		_, err := os.Stat(path)
		return os.IsNotExist(err)
	})

	path = quarantineNodes(c.nodes[1:]...)
	time.Sleep(quarantineCheckInterval + 2*time.Second)
	require.DirExists(t, path)
}
