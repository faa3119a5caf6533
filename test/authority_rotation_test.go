package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// waitForEtcdRestarts waits until each meta node has loaded new authorities expectedCount times and is ready again.
func (c *secureCluster) waitForEtcdRestarts(t *testing.T, expectedCount int) {
	for _, node := range c.SelectNodes("meta") {
		harness.WaitUntil(t, node.Name+" restarts its etcd member", func() bool {
			output, err := os.ReadFile(node.LogFile)
			require.NoError(t, err)
			return strings.Count(string(output), "restarting the etcd member") >= expectedCount
		})
	}
	require.NoError(t, c.WaitUntilReady(harness.NewContext(t), "meta-0", "meta-1", "meta-2"))
}

// reconnectAllRoles makes every kind of connection repeat its handshake. The loss of meta-0 proves that meta-1 replicates.
func (c *secureCluster) reconnectAllRoles(t *testing.T, collectionName string) {
	c.RestartNodes("meta-1", "log-0", "query-0", "flush-0", "gateway-0")
	c.KillNodes("meta-0")
	var err error
	c.tlsConfig, _, err = c.bundle.ReadClientCredentials(security.Admin)
	require.NoError(t, err)
	c.Client = c.newClient(security.Admin)
	collection := c.CreateCollection(client.Collection{Name: collectionName})
	collection.InsertKeys(0, 20)
	collection.Flush()
	collection.VerifyHistory()
}

func TestAuthorityRotationKeepsTheClusterServing(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	rotate := func(step string) error {
		_, err := harness.RunCommand(t, "credentials", "--output-dir", string(c.bundle), "--rotate-authority", step)
		return err
	}
	require.ErrorContains(t, rotate("switch"), `step is "switch", expected add`)
	oldTLS, background := c.tlsConfig, c.CreateCollection(client.Collection{}).StartLoad(sparseLoad)
	require.NoError(t, rotate("add"))
	require.NoError(t, rotate("add"))
	require.ErrorContains(t, rotate("remove"), "expected switch")
	c.waitForEtcdRestarts(t, 1)
	require.NoError(t, rotate("switch"))
	c.RestartNodes("meta-2")
	require.NoError(t, rotate("remove"))
	c.waitForEtcdRestarts(t, 2)
	background.WaitForProgress()
	background.StopAndVerify()
	c.reconnectAllRoles(t, "rotated")
	require.False(t, c.tlsConfig.RootCAs.Equal(oldTLS.RootCAs))
	authorities, err := os.ReadFile(c.bundle.GetAuthorityPath())
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(authorities), "BEGIN CERTIFICATE"))
}

func TestAuthorityReplacementInOneStep(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	require.NoError(t, os.Remove(filepath.Join(string(c.bundle), "ca.pem")))
	require.NoError(t, os.Remove(filepath.Join(c.bundle.GetNodeDirectory(), "ca.crt")))
	_, err := harness.RunCommand(t, "credentials", "--output-dir", string(c.bundle))
	require.NoError(t, err)
	c.waitForEtcdRestarts(t, 1)
	c.reconnectAllRoles(t, "replaced")
}
