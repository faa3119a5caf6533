package etcdserver

import (
	"fmt"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/tlsutil"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

// configurePeerTLS makes etcd's replication verify node certificates as security.Policy.ListenInternal does.
func (c Config) configurePeerTLS(config *embed.Config) {
	if !c.Security.IsEnabled() {
		return
	}
	authorityPath, nodePath := c.Security.GetNodeFiles()
	config.TlsMinVersion = string(tlsutil.TLSVersion13)
	config.PeerTLSInfo = transport.TLSInfo{
		CertFile: nodePath, KeyFile: nodePath, TrustedCAFile: authorityPath, ClientCertAuth: true,
		ServerName: security.NodeName, AllowedHostnames: []string{security.NodeName},
		// This skips only the comparison with the peer's IP address; the chain and NodeName are still verified.
		SkipClientSANVerify: true,
	}
}

// checkStoredScheme detects a change of --security-dir. The members dial the URLs in etcd's own membership
// records, so they would never connect.
func (c Config) checkStoredScheme(server *etcdserver.EtcdServer) error {
	for _, member := range server.Cluster().Members() {
		for _, peerURL := range member.PeerURLs {
			if strings.HasPrefix(peerURL, "https:") != c.Security.IsEnabled() {
				return fmt.Errorf("the stored peer URL is %s: set --security-dir if and only if the cluster was bootstrapped with it", peerURL)
			}
		}
	}
	return nil
}
