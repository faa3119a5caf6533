package test

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/relay"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// secureCluster has credentials from the credentials command. Its Client has the admin key.
type secureCluster struct {
	*harness.Cluster
	bundle    security.Bundle
	tlsConfig *tls.Config
	// keys has no entry for security.Public.
	keys map[security.Permission]string
}

func startSecureCluster(t *testing.T, queryFlags ...string) *secureCluster {
	c := &secureCluster{bundle: security.Bundle(t.TempDir()), keys: map[security.Permission]string{}}
	_, err := harness.RunCommand(t, "credentials", "--output-dir", string(c.bundle))
	require.NoError(t, err)
	for permission := security.Read; permission <= security.Admin; permission++ {
		c.tlsConfig, c.keys[permission], err = c.bundle.ReadClientCredentials(permission)
		require.NoError(t, err)
	}
	c.Cluster = harness.StartCluster(t, devcluster.Config{
		Security: security.Config{Directory: c.bundle.GetNodeDirectory()}, ExtraFlags: map[string][]string{"query": queryFlags},
	})
	c.Client = c.newClient(security.Admin)
	return c
}

func (c *secureCluster) newClient(permission security.Permission) *client.Client {
	return c.NewClient(client.Config{TLS: c.tlsConfig, APIKey: c.keys[permission]})
}

func (c *secureCluster) getHTTPStatus(t *testing.T, permission security.Permission, serverName, method, addressAndPath, body string) int {
	request, err := http.NewRequestWithContext(harness.NewContext(t), method, "https://"+addressAndPath, strings.NewReader(body))
	require.NoError(t, err)
	if key, ok := c.keys[permission]; ok {
		request.Header.Set("Authorization", "Bearer "+key)
	}
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: c.tlsConfig.RootCAs, ServerName: serverName}}
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

// requireHTTPPermission requires that a call fails with every lower key and succeeds with the required one.
func (c *secureCluster) requireHTTPPermission(t *testing.T, required security.Permission, serverName, method, addressAndPath, body string) {
	for granted := security.Public; granted <= required; granted++ {
		expected := http.StatusForbidden
		switch granted {
		case required:
			expected = http.StatusOK
		case security.Public:
			expected = http.StatusUnauthorized
		}
		require.Equal(t, expected, c.getHTTPStatus(t, granted, serverName, method, addressAndPath, body), "%s %s with %s permission", method, addressAndPath, granted)
	}
}

func TestSecureClusterEnforcesPermissions(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	t.Run("HTTP", c.testHTTPPermissions)
	t.Run("gRPC", c.testGRPCPermissions)
	t.Run("admin addresses", c.testAdminPermissions)
	t.Run("internal addresses", c.testInternalAddresses)
	t.Run("relay", c.testRelay)
	t.Run("scoped keys", c.testScopedKeys)
	t.Run("revocation", c.testRevocation)
}

func (c *secureCluster) testHTTPPermissions(t *testing.T) {
	for _, call := range []struct {
		required           security.Permission
		method, path, body string
	}{
		{security.Admin, "POST", "/v1/collections", `{"name": "a", "dimension": 2, "metric": "l2", "shard_count": 2}`},
		{security.Read, "GET", "/v1/collections", ""},
		{security.Read, "GET", "/v1/collections/a", ""},
		{security.Read, "GET", "/v1/collections/a/shards", ""},
		{security.Write, "POST", "/v1/collections/a/insert", `{"rows": [{"key": "k", "vector": [1, 2]}]}`},
		{security.Read, "POST", "/v1/collections/a/search", `{"vector": [1, 2]}`},
		{security.Read, "POST", "/v1/collections/a/get", `{"keys": ["k"]}`},
		{security.Read, "POST", "/v1/collections/a/count", "{}"},
		{security.Read, "POST", "/v1/collections/a/explain", `{"key": "k"}`},
		{security.Read, "GET", "/v1/status", ""},
		{security.Public, "GET", "/", ""},
		{security.Write, "POST", "/v1/collections/a/delete", `{"keys": ["k"]}`},
		{security.Write, "POST", "/v1/collections/a/flush", "{}"},
		{security.Admin, "POST", "/v1/collections/a/snapshots", "{}"},
		{security.Read, "GET", "/v1/snapshots", ""},
		{security.Admin, "DELETE", "/v1/collections/a", ""},
	} {
		c.requireHTTPPermission(t, call.required, "", call.method, c.GetHTTPAddresses()[0]+call.path, call.body)
	}
}

func (c *secureCluster) testGRPCPermissions(t *testing.T) {
	ctx, name := harness.NewContext(t), c.CreateCollection(client.Collection{Dimension: 2}).Name
	requireCode := func(expected codes.Code, err error) {
		var failure *client.Error
		require.ErrorAs(t, err, &failure)
		require.Equal(t, expected, failure.Code, failure.Message)
		require.False(t, failure.Retryable)
	}
	insertKey := func(permission security.Permission) error {
		_, err := c.newClient(permission).Insert(ctx, name, []client.Row{{Key: permission.String(), Vector: []float32{1, 2}}})
		return err
	}
	requireCode(codes.Unauthenticated, insertKey(security.Public))
	requireCode(codes.PermissionDenied, insertKey(security.Read))
	require.NoError(t, insertKey(security.Write))
	requireCode(codes.PermissionDenied, c.newClient(security.Write).DropCollection(ctx, name))

	output, err := c.RunCommand("count", name, "--consistency", "strong", "--tls-ca", c.bundle.GetAuthorityPath(), "--api-key", c.keys[security.Read])
	require.NoError(t, err)
	require.Equal(t, "1", strings.TrimSpace(output))
}

func (c *secureCluster) testAdminPermissions(t *testing.T) {
	for _, node := range c.Nodes() {
		for path, required := range map[string]security.Permission{"/readyz": security.Public, "/metrics": security.Read, "/debug/pprof/": security.Admin} {
			c.requireHTTPPermission(t, required, security.NodeName, "GET", node.AdminAddress+path, "")
		}
		c.requireHTTPPermission(t, security.Admin, security.NodeName, "PUT", node.AdminAddress+"/debug/faults", "[]")
	}
}

func (c *secureCluster) testInternalAddresses(t *testing.T) {
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: c.tlsConfig.RootCAs, ServerName: security.NodeName}}
	for _, node := range c.Nodes() {
		addresses := []string{node.Address}
		if node.EtcdClientAddress != "" {
			addresses = append(addresses, node.EtcdClientAddress, node.Command[slices.Index(node.Command, "--etcd-peer-address")+1])
		}
		for _, address := range addresses {
			connection, err := dialer.DialContext(harness.NewContext(t), "tcp", address)
			require.NoError(t, err)
			_, err = io.ReadFull(connection, make([]byte, 1))
			require.ErrorContains(t, err, "certificate required", "%s at %s", node.Name, address)
			connection.Close()
		}
	}
}

func (c *secureCluster) testRevocation(t *testing.T) {
	require.NoError(t, os.Truncate(filepath.Join(c.bundle.GetNodeDirectory(), "api-keys"), 0))
	harness.WaitUntil(t, "the removed key is refused", func() bool {
		return c.getHTTPStatus(t, security.Admin, "", "GET", c.GetHTTPAddresses()[0]+"/v1/collections", "") == http.StatusUnauthorized
	})
}

func TestSecureClusterSurvivesRenewalAndRestarts(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	collection := c.CreateCollection(client.Collection{})
	background := collection.StartLoad(load.Config{})
	background.WaitForProgress()
	_, err := harness.RunCommand(t, "credentials", "--output-dir", string(c.bundle))
	require.NoError(t, err)
	c.RestartNodes("log-0", "query-0", "flush-0")
	c.KillNodes("meta-1")
	c.DeleteNodeData("meta-1")
	c.StartNodes("meta-1")
	background.WaitForProgress()
	collection.Flush()
	background.StopAndVerify()

	c.Stop()
	_, err = harness.RunCommand(t, "dev", "--data-dir", c.DataDirectory, "--http-address", "127.0.0.1:0", "--grpc-address", "127.0.0.1:0")
	require.ErrorContains(t, err, "set --security-dir")
}

func TestNodesRefuseWildcardAddressesWithoutCredentials(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Config{})
	for _, override := range []struct{ node, flag string }{
		{"gateway-0", "--grpc-address"}, {"gateway-0", "--http-address"}, {"flush-0", "--admin-address"},
		{"flush-0", "--listen-address"}, {"meta-0", "--etcd-client-address"}, {"meta-0", "--etcd-peer-address"},
	} {
		require.NoError(t, c.KillNode(override.node))
		node := c.SelectNodes(override.node)[0]
		address := strings.Replace(node.Command[slices.Index(node.Command, override.flag)+1], "127.0.0.1", "0.0.0.0", 1)
		_, err := harness.RunCommand(t, slices.Concat(node.Command[1:], []string{override.flag, address, "--advertise-address", node.Address})...)
		require.ErrorContains(t, err, address+" is not a loopback address", override.flag)
	}
}

func (c *secureCluster) testRelay(t *testing.T) {
	runtime, err := node.Open(node.Config{
		Name: "caller", DataDirectory: t.TempDir(), MetaEndpoints: c.GetMetaEndpoints(),
		SecurityConfig: security.Config{Directory: filepath.Join(string(c.bundle), "node")},
	})
	require.NoError(t, err)
	defer runtime.Close()
	require.NoError(t, runtime.ConnectMeta(harness.NewContext(t)))
	for target, isRelayed := range map[string]bool{"log-0": true, "query-0": false, "unregistered": false} {
		connection, err := relay.Connect(runtime, "log-1", target)
		require.NoError(t, err)
		require.Equal(t, isRelayed, rpc.PingNode(harness.NewContext(t), connection), target)
		require.NoError(t, connection.Close())
	}
}

func TestInvalidKeyFileIsAProblem(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	path := filepath.Join(c.bundle.GetNodeDirectory(), "api-keys")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".new", append([]byte("read\n"), content...), 0o600))
	require.NoError(t, os.Rename(path+".new", path))
	waitForProblems(t, c.Cluster, `^warning .*gateway-0.* is invalid: .*api-keys:1: .*including revoked keys`)
	require.NoError(t, os.WriteFile(path+".new", content, 0o600))
	require.NoError(t, os.Rename(path+".new", path))
	waitForProblems(t, c.Cluster)
}
