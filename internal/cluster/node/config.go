package node

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

const (
	// defaultMemoryShare leaves the rest of the memory to the page cache, which holds mapped segments.
	defaultMemoryShare = 0.7
	// The indexes of a query node may leave as little as a tenth of the memory, but at least minPageCacheSize (journal/large-nodes.md).
	minPageCacheSize ByteSize = 6 << 30
)

// ChooseMemoryLimit returns the default of --memory-limit for a node of role on a machine with machineMemory.
func ChooseMemoryLimit(role string, machineMemory ByteSize) ByteSize {
	limit := ByteSize(float64(machineMemory) * defaultMemoryShare)
	if role == metapb.RoleQuery {
		return max(limit, machineMemory-max(machineMemory/10, minPageCacheSize))
	}
	return limit
}

// Config holds the settings that all roles share.
type Config struct {
	Name, Role       string
	DataDirectory    string
	ListenAddress    string
	AdvertiseAddress string
	AdminAddress     string
	Zone             string
	// RequiresZone makes an empty Zone an error, so that a missing label cannot put all replicas of a shard into one zone
	// unnoticed. It is off because a cluster within one failure domain has no zones. Turn it on if Zone comes from
	// the environment, as in deploy/kubernetes. journal/placement.md describes the spread over zones.
	RequiresZone  bool
	MetaEndpoints []string
	// AddressGeneration keeps a copy of a cluster from dialing the original, whose cluster ID and node names it shares.
	AddressGeneration uint32
	// Capacity is the node's weight in placement. Zero means 1.
	Capacity uint16
	// MemoryLimit bounds the process's anonymous memory. Open replaces zero with the default.
	MemoryLimit ByteSize
	// FaultInjection lets a test delay or fail the node's I/O through its admin address. It is off because any caller with access
	// to that address could then stop the node's work. Turn it on only in test clusters. See journal/multi-process-tests.md.
	FaultInjection bool
	SecurityConfig security.Config
}

// RegisterFlags binds every field except Role to a flag.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.Name, "name", "", "node name, unique in the cluster and stable across restarts (required)")
	flags.StringVar(&c.DataDirectory, "data-dir", "", "directory of the node's local state (required)")
	flags.StringVar(&c.ListenAddress, "listen-address", "127.0.0.1:0", "address of the internal gRPC server")
	flags.StringVar(&c.AdvertiseAddress, "advertise-address", "", "host:port at which other nodes reach --listen-address (default: that address)")
	flags.StringVar(&c.AdminAddress, "admin-address", "127.0.0.1:0", "HTTP address of /metrics, /healthz, /readyz and /debug/pprof")
	flags.Uint32Var(&c.AddressGeneration, "address-generation", 0, "ignore addresses that were registered with a lower value; veclog dev raises it when it changes ports")
	flags.StringVar(&c.Zone, "zone", "", "failure domain; replicas are spread over zones")
	flags.BoolVar(&c.RequiresZone, "require-zone", false, "refuse to start with an empty --zone")
	flags.Uint16Var(&c.Capacity, "capacity", 1, "share of its role's replicas that the node holds, relative to the other nodes")
	flags.StringSliceVar(&c.MetaEndpoints, "meta-endpoints", nil, "client addresses of the meta nodes")
	flags.Var(&c.MemoryLimit, "memory-limit", "memory limit, such as 8GiB (default: 70% of the cgroup limit or of the machine's memory; for a query node with over 20 GiB, up to 90%)")
	flags.BoolVar(&c.FaultInjection, "fault-injection", false, "accept fault rules on the admin address; for tests only")
	c.SecurityConfig.RegisterFlags(flags)
}

// ByteSize is a flag value such as "512MiB" or "8GB".
type ByteSize int64

func (s ByteSize) String() string {
	if s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(s))
}

// Set implements pflag.Value.
func (s *ByteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 512MiB", text)
	}
	*s = ByteSize(size)
	return nil
}

// Type implements pflag.Value.
func (*ByteSize) Type() string { return "size" }
