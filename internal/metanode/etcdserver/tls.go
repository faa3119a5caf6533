package etcdserver

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap"

	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

// buildPeerTLSInfo makes etcd's replication verify node certificates as security.Policy.ListenInternal does.
func (c Config) buildPeerTLSInfo(logger *zap.Logger) transport.TLSInfo {
	if !c.Security.IsEnabled() {
		return transport.TLSInfo{}
	}
	authorityPath, nodePath := c.Security.GetNodeFiles()
	return transport.TLSInfo{
		CertFile: nodePath, KeyFile: nodePath, TrustedCAFile: authorityPath, ClientCertAuth: true, MinVersion: tls.VersionTLS13,
		ServerName: security.NodeName, AllowedHostnames: []string{security.NodeName},
		// This skips only the comparison with the peer's IP address; the chain and NodeName are still verified.
		SkipClientSANVerify: true,
		HandshakeFailure: func(connection *tls.Conn, err error) {
			if !errors.Is(err, io.EOF) {
				logger.Warn("rejected a connection on the peer address", zap.Stringer("remote_address", connection.RemoteAddr()), zap.Error(err))
			}
		},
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
