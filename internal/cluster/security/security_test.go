package security

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

func newBundle(t *testing.T) (Bundle, Policy) {
	bundle := Bundle(t.TempDir())
	require.NoError(t, bundle.Generate(nil, time.Hour))
	policy, err := Open(Config{Directory: bundle.GetNodeDirectory()})
	require.NoError(t, err)
	return bundle, policy
}

func readAuthorization(t *testing.T, bundle Bundle, permission Permission) string {
	_, key, err := bundle.ReadClientCredentials(permission)
	require.NoError(t, err)
	return "Bearer " + key
}

func TestOnlyLoopbackIsPermittedByDefault(t *testing.T) {
	_, enabled := newBundle(t)
	for address, isLoopback := range map[string]bool{"127.0.0.1:0": true, "[::1]:0": true, ":0": false, "": false, "0.0.0.0:0": false, "[::]:0": false} {
		_, err := Policy{}.ResolveListenAddress(address)
		require.Equal(t, isLoopback, err == nil, "address %q: %v", address, err)
		for _, policy := range []Policy{enabled, {config: Config{Insecure: true}}} {
			_, err := policy.ResolveListenAddress(address)
			require.NoError(t, err)
		}
	}
}

func TestAuthorizeComparesPermissions(t *testing.T) {
	bundle, policy := newBundle(t)
	for granted := Read; granted <= Admin; granted++ {
		for required := range Admin + 1 {
			expected := codes.PermissionDenied
			if required != 0 && required <= granted {
				expected = codes.OK
			}
			require.Equal(t, expected, status.Code(checkAuthorization(policy, readAuthorization(t, bundle, granted), required)), "%s key, %s call", granted, required)
		}
	}
	valid := readAuthorization(t, bundle, Admin)
	for _, authorization := range []string{"", "Bearer ", "Bearer wrong", valid + "x", valid[len("Bearer "):]} {
		require.Equal(t, codes.Unauthenticated, status.Code(checkAuthorization(policy, authorization, Read)))
		require.NoError(t, checkAuthorization(policy, authorization, Public))
	}
}

func TestInternalListenerAcceptsOnlyNodesOfItsAuthority(t *testing.T) {
	bundle, policy := newBundle(t)
	_, otherCluster := newBundle(t)
	listener, err := policy.ListenInternal("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = connection.Write([]byte("accepted"))
			connection.Close()
		}
	}()
	address, own := listener.Addr().String(), policy.credentials.Load()

	authority, err := bundle.readOrCreateAuthority()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "other.pem")
	require.NoError(t, writeKeyPair(path, &x509.Certificate{DNSNames: []string{"other"}, ExtKeyUsage: nodeUsages}, time.Hour, &authority))
	otherName, err := readKeyPair(path)
	require.NoError(t, err)
	for name, certificates := range map[string][]tls.Certificate{
		"node": own.node, "none": nil, "gateway": own.gateway, "other name": {otherName}, "other cluster": otherCluster.credentials.Load().node,
	} {
		connection, err := tls.Dial("tcp", address, &tls.Config{ServerName: NodeName, RootCAs: own.authorities, Certificates: certificates})
		require.NoError(t, err, "a TLS 1.3 client finishes its handshake before the server verifies it")
		response, _ := io.ReadAll(connection)
		connection.Close()
		require.Equal(t, name == "node", string(response) == "accepted", "certificate: %s", name)
	}
	_, err = otherCluster.DialNode(t.Context(), address)
	require.ErrorContains(t, err, "unknown authority")
}

func TestReloadAppliesRenewalAndRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bundle, policy := newBundle(t)
		go policy.ReloadPeriodically(t.Context(), slog.New(slog.DiscardHandler))
		waitForReload := func() {
			time.Sleep(reloadInterval)
			synctest.Wait()
		}
		oldKey, oldExpiry := readAuthorization(t, bundle, Write), policy.GetExpiry()
		require.NoError(t, os.Remove(bundle.GetAPIKeyPath(Write)))
		require.NoError(t, bundle.Generate(nil, 2*time.Hour))
		waitForReload()
		require.True(t, policy.GetExpiry().After(oldExpiry))
		require.NotEqual(t, oldKey, readAuthorization(t, bundle, Write))
		require.NoError(t, checkAuthorization(policy, readAuthorization(t, bundle, Write), Write))

		path := filepath.Join(bundle.GetNodeDirectory(), apiKeysFile)
		require.NoError(t, disk.ReplaceFile(path, []byte("malformed")))
		waitForReload()
		require.NoError(t, checkAuthorization(policy, oldKey, Write))
		require.NoError(t, disk.ReplaceFile(path, nil))
		waitForReload()
		require.Equal(t, codes.Unauthenticated, status.Code(checkAuthorization(policy, oldKey, Write)))
	})
}

func TestKeyIsRevokedWhileAnotherFileIsInvalid(t *testing.T) {
	for _, invalidFile := range []string{authorityFile, nodeFile, gatewayFile} {
		synctest.Test(t, func(t *testing.T) {
			bundle, policy := newBundle(t)
			go policy.ReloadPeriodically(t.Context(), slog.New(slog.DiscardHandler))
			key, expiry := readAuthorization(t, bundle, Write), policy.GetExpiry()
			require.NoError(t, disk.ReplaceFile(filepath.Join(bundle.GetNodeDirectory(), invalidFile), []byte("malformed")))
			require.NoError(t, disk.ReplaceFile(filepath.Join(bundle.GetNodeDirectory(), apiKeysFile), nil))
			time.Sleep(reloadInterval)
			synctest.Wait()
			require.Equal(t, codes.Unauthenticated, status.Code(checkAuthorization(policy, key, Write)), invalidFile)
			require.Equal(t, expiry, policy.GetExpiry())
		})
	}
}

func TestGenerateKeepsAuthorityAndRestrictsFiles(t *testing.T) {
	bundle, before := newBundle(t)
	require.NoError(t, bundle.Generate([]string{"*.veclog.example"}, time.Hour))
	require.NoError(t, bundle.Generate(nil, time.Hour))
	after, err := readCredentials(bundle.GetNodeDirectory())
	require.NoError(t, err)
	require.True(t, after.authorities.Equal(before.credentials.Load().authorities))
	require.Equal(t, before.credentials.Load().grants, after.grants)
	require.NoError(t, after.gateway[0].Leaf.VerifyHostname("a.veclog.example"))
	paths, err := filepath.Glob(filepath.Join(string(bundle), "*", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 8)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o600), info.Mode().Perm(), path)
	}

	require.ErrorContains(t, bundle.Generate([]string{"host:7400"}, time.Hour), `host is "host:7400"`)
	require.ErrorContains(t, bundle.Generate([]string{NodeName}, time.Hour), "other than")
	require.NoError(t, os.Remove(filepath.Join(string(bundle), "ca.pem")))
	require.ErrorContains(t, bundle.Generate(nil, time.Hour), "ca.pem does not exist")
}

func TestOpenRejectsInvalidCredentials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bundle, _ := newBundle(t)
		config := Config{Directory: bundle.GetNodeDirectory()}
		require.NoError(t, disk.ReplaceFile(filepath.Join(config.Directory, apiKeysFile), []byte("\nadmin veclog_SECRET")))
		_, err := Open(config)
		require.ErrorContains(t, err, "api-keys:2")
		require.NotContains(t, err.Error(), "SECRET")
		time.Sleep(2 * time.Hour)
		_, err = Open(config)
		require.ErrorContains(t, err, "expired")
	})
}

func checkAuthorization(policy Policy, authorization string, required Permission) error {
	_, err := policy.Authorize(authorization, required)
	return err
}
