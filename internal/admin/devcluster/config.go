package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

const (
	// defaultMemoryShare leaves the rest of the machine's memory to the page cache and to clients.
	defaultMemoryShare = 0.7
	minNodeMemory      = 256 << 20
)

// roles is the start order.
var roles = []string{metapb.RoleMeta, metapb.RoleLog, metapb.RoleQuery, metapb.RoleFlush, metapb.RoleGateway}

// memoryWeights gives each node's share of Config.MemoryLimit.
var memoryWeights = map[string]int64{metapb.RoleMeta: 1, metapb.RoleLog: 3, metapb.RoleQuery: 8, metapb.RoleFlush: 4, metapb.RoleGateway: 3}

// Config describes a cluster. Only DataDirectory is required: any other zero field means its default.
type Config struct {
	// Binary is the veclog executable. The default is the running one.
	Binary        string
	DataDirectory string
	// The node counts of a new directory default to 3, 3, 2, 2 and 1. A reopened directory keeps its
	// nodes; a larger count adds nodes.
	MetaNodeCount, LogNodeCount, QueryNodeCount, FlushNodeCount, GatewayCount int
	// HTTPAddress and GRPCAddress belong to the first gateway. Empty or port 0 means a free port.
	HTTPAddress, GRPCAddress string
	// ObjectStore is a URL. The default is the one last given for DataDirectory, or else its objects directory.
	ObjectStore string
	// MemoryLimit is divided among the nodes. The default is 70% of the machine's memory.
	MemoryLimit node.ByteSize
	// Zones are assigned in turn to the nodes of each role.
	Zones []string
	// NoRestart leaves a node down when it exits.
	NoRestart      bool
	FaultInjection bool
	Security       security.Config
	// ExtraFlags are appended to the command of each node of a role, so they override other flags.
	ExtraFlags map[string][]string
	// CommandPrefix precedes each node's command. It must replace itself with the node, as taskset does.
	CommandPrefix []string
	// Environment holds NAME=VALUE entries that are added to each node's environment.
	Environment []string
	// Logger reports nodes that exit unexpectedly. The default is slog.Default().
	Logger *slog.Logger
}

func (c *Config) applyDefaults() (err error) {
	if c.DataDirectory == "" {
		return errors.New("the data directory is required")
	}
	if c.DataDirectory, err = filepath.Abs(c.DataDirectory); err != nil {
		return err
	}
	if c.Security.Directory != "" {
		if c.Security.Directory, err = filepath.Abs(c.Security.Directory); err != nil {
			return err
		}
	}
	if c.Binary == "" {
		c.Binary, err = os.Executable()
	} else {
		c.Binary, err = filepath.Abs(c.Binary)
	}
	if err != nil {
		return fmt.Errorf("locate the veclog binary: %w", err)
	}
	if c.MemoryLimit == 0 {
		machineMemory, err := node.DetectMemory()
		if err != nil {
			return err
		}
		c.MemoryLimit = node.ByteSize(float64(machineMemory) * defaultMemoryShare)
	}
	c.Logger = cmp.Or(c.Logger, slog.Default())
	return nil
}

// resolveNodeCount returns how many nodes of role a directory that has existingCount of them should run.
func (c *Config) resolveNodeCount(role string, existingCount int) (int, error) {
	counts := map[string]struct{ requested, initial int }{
		metapb.RoleMeta:    {c.MetaNodeCount, 3},
		metapb.RoleLog:     {c.LogNodeCount, 3},
		metapb.RoleQuery:   {c.QueryNodeCount, 2},
		metapb.RoleFlush:   {c.FlushNodeCount, 2},
		metapb.RoleGateway: {c.GatewayCount, 1},
	}[role]
	count := cmp.Or(counts.requested, existingCount, counts.initial)
	if count < existingCount {
		return 0, fmt.Errorf("%d %s nodes requested, but %s already has %d", count, role, c.DataDirectory, existingCount)
	}
	return count, nil
}

func (c *Config) getDefaultObjectStore() string {
	return (&url.URL{Scheme: "file", Path: filepath.Join(c.DataDirectory, "objects")}).String()
}

func (c *Config) getPath(fileName string) string {
	return filepath.Join(c.DataDirectory, fileName)
}
