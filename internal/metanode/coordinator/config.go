package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

// Config holds the settings of a meta node. The Policy of whichever node is the coordinator applies.
type Config struct {
	EtcdClientAddress string
	EtcdPeerAddress   string
	Policy            placement.Policy
	// ReplacementDelay is how long a log or query node may be without a lease before it is replaced. A large query node gets longer.
	ReplacementDelay time.Duration
	TrustsDisk       node.DiskTrust
}

// DefaultConfig returns the default settings.
func DefaultConfig() Config {
	return Config{
		EtcdClientAddress: "127.0.0.1:7410",
		EtcdPeerAddress:   "127.0.0.1:7411",
		Policy:            placement.Policy{LogReplicaCount: 3, QueryReplicaCount: 2, MaxMovesPerNode: 16},
		ReplacementDelay:  10 * time.Second,
	}
}

// RegisterFlags binds every field to a flag, with its current value as the default.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	c.TrustsDisk.RegisterFlag(flags)
	flags.StringVar(&c.EtcdClientAddress, "etcd-client-address", c.EtcdClientAddress, "address on which this node serves as one of the --meta-endpoints")
	flags.StringVar(&c.EtcdPeerAddress, "etcd-peer-address", c.EtcdPeerAddress, "address of etcd replication between meta nodes")
	flags.IntVar(&c.Policy.LogReplicaCount, "log-replicas", c.Policy.LogReplicaCount, "replicas of each log group of a new collection")
	flags.IntVar(&c.Policy.QueryReplicaCount, "query-replicas", c.Policy.QueryReplicaCount, "query nodes that hold each shard")
	flags.IntVar(&c.Policy.MaxMovesPerNode, "max-moves-per-node", c.Policy.MaxMovesPerNode, "replicas that one node builds at the same time")
	flags.DurationVar(&c.ReplacementDelay, "replacement-delay", c.ReplacementDelay, "time without a lease after which a log or query node's replicas are rebuilt elsewhere; "+
		"a query node gets at least 5s for each GB of its segments, up to 10m, and a shard without any replica does not wait")
}

func (c Config) validate() error {
	if c.Policy.LogReplicaCount < 1 {
		return fmt.Errorf("--log-replicas is %d, expected at least 1", c.Policy.LogReplicaCount)
	}
	if c.Policy.QueryReplicaCount < 1 {
		return fmt.Errorf("--query-replicas is %d, expected at least 1", c.Policy.QueryReplicaCount)
	}
	if c.Policy.MaxMovesPerNode < 1 {
		return fmt.Errorf("--max-moves-per-node is %d, expected at least 1", c.Policy.MaxMovesPerNode)
	}
	if c.ReplacementDelay < 0 {
		return fmt.Errorf("--replacement-delay is %s, expected at least 0s", c.ReplacementDelay)
	}
	return nil
}

func (c Config) buildEtcdConfig(nodeConfig node.Config) (config etcdserver.Config, err error) {
	config = etcdserver.Config{Name: nodeConfig.Name, Directory: filepath.Join(nodeConfig.DataDirectory, etcdserver.DirectoryName), LogOutput: os.Stderr}
	nodeAddress := cmp.Or(nodeConfig.AdvertiseAddress, nodeConfig.ListenAddress)
	if config.ClientListenAddress, config.ClientAddress, err = resolveAddress(c.EtcdClientAddress, nodeAddress); err != nil {
		return config, fmt.Errorf("--etcd-client-address %q: %w", c.EtcdClientAddress, err)
	}
	if config.PeerListenAddress, config.PeerAddress, err = resolveAddress(c.EtcdPeerAddress, nodeAddress); err != nil {
		return config, fmt.Errorf("--etcd-peer-address %q: %w", c.EtcdPeerAddress, err)
	}
	return config, nil
}

// resolveAddress returns the IP address to listen on, which etcd requires, and the address to advertise.
// A wildcard host is advertised as the host of nodeAddress.
func resolveAddress(address, nodeAddress string) (listenAddress, advertisedAddress string, err error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return "", "", err
	}
	if resolved.Port == 0 {
		return "", "", errors.New("port is 0, expected a port that is stable across restarts")
	}
	if resolved.IP == nil {
		resolved.IP = net.IPv4zero
	}
	if !resolved.IP.IsUnspecified() {
		return resolved.String(), address, nil
	}
	host, _, err := net.SplitHostPort(nodeAddress)
	if err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return "", "", errors.New("a wildcard host requires --advertise-address")
	}
	return resolved.String(), net.JoinHostPort(host, strconv.Itoa(resolved.Port)), nil
}
