// Package security opens every listener and every connection between nodes. With credentials it applies TLS and
// checks API keys; without them it refuses addresses other than loopback. docs/security.md describes the model.
package security

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/tcp"
)

// NodeName is the DNS name in every node certificate. Nodes verify it instead of each other's host names.
const NodeName = "veclog-node"

const reloadInterval = time.Second

// Config holds the security flags of a node.
type Config struct {
	Directory string
	// Insecure lets a cluster span machines without certificates or API keys. It is off because anyone who reaches a node can then
	// read and change all data. Turn it on only in an isolated network, such as that of a benchmark. See journal/security.md.
	Insecure bool
}

// RegisterFlags binds every field to a flag.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	c.RegisterDirectoryFlag(flags)
	flags.BoolVar(&c.Insecure, "insecure", false, "serve addresses other than loopback with no encryption or authentication")
}

// RegisterDirectoryFlag binds Directory to a flag, for a command that dials nodes and does not listen.
func (c *Config) RegisterDirectoryFlag(flags *pflag.FlagSet) {
	flags.StringVar(&c.Directory, "security-dir", "", "node directory written by the credentials command; enables TLS and API keys")
}

// FormatFlags returns the command-line form of c.
func (c Config) FormatFlags() (arguments []string) {
	if c.Directory != "" {
		arguments = append(arguments, "--security-dir", c.Directory)
	}
	if c.Insecure {
		arguments = append(arguments, "--insecure")
	}
	return arguments
}

// Policy applies a Config. The zero value permits only loopback, without TLS. Copies share their credentials.
type Policy struct {
	config Config
	// credentials is nil unless config.Directory is set.
	credentials *atomic.Pointer[credentials]
}

// Open reads the credentials of config, if it names any.
func Open(config Config) (Policy, error) {
	p := Policy{config: config}
	if config.Directory == "" {
		return p, nil
	}
	if config.Insecure {
		return Policy{}, errors.New("--insecure and --security-dir are both set, expected at most one")
	}
	loaded, err := readCredentials(config.Directory)
	if err != nil {
		return Policy{}, fmt.Errorf("--security-dir: %w", err)
	}
	p.credentials = new(atomic.Pointer[credentials])
	p.credentials.Store(loaded)
	return p, nil
}

// IsEnabled reports whether TLS and API keys are required.
func (p Policy) IsEnabled() bool { return p.credentials != nil }

// GetNodeFiles returns the paths of the certificate authority, and of the node certificate with its key.
func (p Policy) GetNodeFiles() (authorityPath, nodePath string) {
	return filepath.Join(p.config.Directory, authorityFile), filepath.Join(p.config.Directory, nodeFile)
}

// GetExpiry returns the time at which the first certificate expires. It requires IsEnabled.
func (p Policy) GetExpiry() time.Time { return p.credentials.Load().expiry }

// GetReloadError returns why the previous certificates or API keys are still in force, or nil.
func (p Policy) GetReloadError() error {
	if !p.IsEnabled() {
		return nil
	}
	return p.credentials.Load().reloadError
}

// ReloadPeriodically applies changes of the credential files until ctx ends. It requires IsEnabled.
// While a file is invalid, the previous certificates or API keys stay in force, whichever it holds.
func (p Policy) ReloadPeriodically(ctx context.Context, logger *slog.Logger) {
	lastMessage := ""
	for ticks := time.Tick(reloadInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		loaded, err := rereadCredentials(p.config.Directory, *p.credentials.Load())
		if p.replaceCredentials(loaded); err == nil {
			lastMessage = ""
		} else if err.Error() != lastMessage {
			lastMessage = err.Error()
			logger.Error("a credentials file is invalid, so its previous certificates or API keys stay in force", "error", err)
		}
	}
}

func (p Policy) replaceCredentials(loaded *credentials) {
	if previous := p.credentials.Load(); previous.authorities.Equal(loaded.authorities) {
		loaded.authoritiesReplaced = previous.authoritiesReplaced
	} else {
		defer close(previous.authoritiesReplaced)
	}
	p.credentials.Store(loaded)
}

// WatchAuthorities returns a channel that is closed when the trusted authorities next change, or nil without TLS.
func (p Policy) WatchAuthorities() <-chan struct{} {
	if !p.IsEnabled() {
		return nil
	}
	return p.credentials.Load().authoritiesReplaced
}

// ResolveListenAddress resolves address, and returns an error if listening on it is not permitted.
func (p Policy) ResolveListenAddress(address string) (*net.TCPAddr, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err == nil && !resolved.IP.IsLoopback() && !p.IsEnabled() && !p.config.Insecure {
		return nil, fmt.Errorf("%s is not a loopback address; set --security-dir, or --insecure to serve it without authentication", address)
	}
	return resolved, err
}

// ListenInternal returns a listener that accepts only other nodes.
func (p Policy) ListenInternal(address string) (net.Listener, error) {
	return p.listen(address, tcp.Listen, func(c *credentials) *tls.Config {
		return &tls.Config{
			MinVersion: tls.VersionTLS13, Certificates: c.node, ClientCAs: c.authorities, ClientAuth: tls.RequireAndVerifyClientCert,
			VerifyConnection: func(state tls.ConnectionState) error { return state.PeerCertificates[0].VerifyHostname(NodeName) },
			// Full-size records from the start save system calls on long-lived streams.
			DynamicRecordSizingDisabled: true,
		}
	})
}

// ListenAdmin returns an HTTP listener that presents the node certificate. Its handlers must check API keys.
func (p Policy) ListenAdmin(address string) (net.Listener, error) {
	return p.listen(address, listenForClients, func(c *credentials) *tls.Config { return &tls.Config{Certificates: c.node} })
}

// ListenPublic returns a listener that presents the gateway certificate and negotiates the given ALPN protocol.
// Its handlers must check API keys.
func (p Policy) ListenPublic(address, protocol string) (net.Listener, error) {
	if p.IsEnabled() && p.credentials.Load().gateway == nil {
		return nil, fmt.Errorf("%s does not exist", filepath.Join(p.config.Directory, gatewayFile))
	}
	return p.listen(address, listenForClients, func(c *credentials) *tls.Config {
		return &tls.Config{Certificates: c.gateway, NextProtos: []string{protocol}}
	})
}

// listenForClients keeps the default TCP timeouts, because a client may be on a slow network.
func listenForClients(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func (p Policy) listen(address string, openListener func(string) (net.Listener, error), buildConfig func(*credentials) *tls.Config) (net.Listener, error) {
	resolved, err := p.ResolveListenAddress(address)
	if err != nil {
		return nil, err
	}
	listener, err := openListener(resolved.String())
	if err != nil || !p.IsEnabled() {
		return listener, err
	}
	return tls.NewListener(listener, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return buildConfig(p.credentials.Load()), nil
	}}), nil
}

// Dialer opens a connection to host:port.
type Dialer = func(ctx context.Context, address string) (net.Conn, error)

// DialNode opens a connection to the internal or admin address of a node.
func (p Policy) DialNode(ctx context.Context, address string) (net.Conn, error) {
	return p.WrapDialer(tcp.Dial)(ctx, address)
}

// GetDialOptions makes a gRPC client use DialNode.
func (p Policy) GetDialOptions() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithContextDialer(p.DialNode)}
}

// NewAdminClient returns a client of admin addresses. Its URLs have the scheme http, because DialNode applies
// TLS. It keeps no connection, which could belong to an earlier process at the same address.
func (p Policy) NewAdminClient() *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return p.DialNode(ctx, address) },
		DisableKeepAlives: true, DisableCompression: true,
	}}
}

// WrapDialer returns a DialNode that obtains its TCP connections from dial.
func (p Policy) WrapDialer(dial Dialer) Dialer {
	if !p.IsEnabled() {
		return dial
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		inner, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		c := p.credentials.Load()
		connection := tls.Client(inner, &tls.Config{
			MinVersion: tls.VersionTLS13, ServerName: NodeName, RootCAs: c.authorities, Certificates: c.node, DynamicRecordSizingDisabled: true,
		})
		if err := connection.HandshakeContext(ctx); err != nil {
			inner.Close()
			return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
		}
		return connection, nil
	}
}
