package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// minFreeDiskBytes is the free space below which a run on a temporary cluster ends.
const minFreeDiskBytes = 1 << 30

var roles = []string{metapb.RoleGateway, metapb.RoleLog, metapb.RoleQuery, metapb.RoleFlush, metapb.RoleMeta}

// ClusterConfig selects an existing cluster or describes a temporary one. registerFlags describes the fields.
type ClusterConfig struct {
	Addresses, AdminAddresses []string
	// TLS and APIKey authenticate to Addresses.
	TLS    *tls.Config
	APIKey string

	// Binary is the veclog executable of the nodes. The default is the running one.
	Binary                                   string
	ParentDirectory, ObjectStore, ServerCPUs string
	KeepData, Secure                         bool
	NodeFlags                                []string
	GatewayCount, LogNodeCount               int
	QueryNodeCount, FlushNodeCount           int
	MetaNodeCount                            int
	faultInjection                           bool
}

func newClusterConfig() ClusterConfig {
	return ClusterConfig{GatewayCount: 1, LogNodeCount: 3, QueryNodeCount: 2, FlushNodeCount: 2, MetaNodeCount: 3}
}

func (c *ClusterConfig) registerFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&c.Addresses, "address", nil, "gRPC addresses of an existing cluster's gateways (default: start a temporary cluster)")
	flags.StringSliceVar(&c.AdminAddresses, "admin-address", nil, "ROLE=HOST:PORT of each node of an existing cluster, for CPU time, handoffs and profiles")
	flags.StringVar(&c.Binary, "server-binary", "", "veclog executable of the temporary cluster (default: this one)")
	flags.StringVar(&c.ParentDirectory, "temp-dir", "", "parent of the temporary cluster's directory (default: the system's)")
	flags.BoolVar(&c.KeepData, "keep-data", false, "keep the temporary cluster's directory, which holds the node logs")
	flags.BoolVar(&c.Secure, "secure", false, "run the temporary cluster with TLS and API keys")
	flags.StringVar(&c.ObjectStore, "object-store", "", "object store URL of the temporary cluster")
	flags.StringVar(&c.ServerCPUs, "server-cpus", c.ServerCPUs, "CPU list such as 0-15 to which taskset confines the nodes")
	flags.StringArrayVar(&c.NodeFlags, "node-flag", c.NodeFlags, "ROLE=--FLAG=VALUE passed to the nodes of a role, or of every role with all=; repeatable")
	flags.IntVar(&c.GatewayCount, "gateways", c.GatewayCount, "gateways of the temporary cluster")
	flags.IntVar(&c.LogNodeCount, "log-nodes", c.LogNodeCount, "log nodes of the temporary cluster")
	flags.IntVar(&c.QueryNodeCount, "query-nodes", c.QueryNodeCount, "query nodes of the temporary cluster")
	flags.IntVar(&c.FlushNodeCount, "flush-nodes", c.FlushNodeCount, "flush nodes of the temporary cluster")
	flags.IntVar(&c.MetaNodeCount, "meta-nodes", c.MetaNodeCount, "meta nodes of the temporary cluster")
}

// selectFirstCPUs lists the first cpuCount CPUs that this process may use. It returns "" if there are no others.
func selectFirstCPUs(cpuCount int) string {
	allowed := readProcessStatus(os.Getpid()).CpusAllowedList
	if len(allowed) <= cpuCount {
		return ""
	}
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(allowed[:cpuCount]), "[]"), " ", ",")
}

// readProcessStatus returns the zero value if /proc does not describe the process.
func readProcessStatus(pid int) (status procfs.ProcStatus) {
	if process, err := procfs.NewProc(pid); err == nil {
		status, _ = process.NewStatus()
	}
	return status
}

// groupByRole parses the ROLE=VALUE entries of a flag.
func groupByRole(flag string, entries []string) (map[string][]string, error) {
	values := map[string][]string{}
	for _, entry := range entries {
		selector, value, _ := strings.Cut(entry, "=")
		if value == "" || selector != "all" && !slices.Contains(roles, selector) {
			return nil, fmt.Errorf("--%s is %q, expected ROLE=VALUE with a role among %v", flag, entry, roles)
		}
		for _, role := range roles {
			if selector == role || selector == "all" {
				values[role] = append(values[role], value)
			}
		}
	}
	return values, nil
}

// cluster is the system under test.
type cluster struct {
	addresses []string
	adminClient
	// remoteNodes describes an existing cluster. The remaining fields are set only for a temporary one.
	remoteNodes []devcluster.Node
	local       *devcluster.Cluster
	directory   string
	keepData    bool
	// toleratedExitCounts maps a node name to the int number of exits that injected faults explain.
	toleratedExitCounts      sync.Map
	diskBytes, peakDiskBytes atomic.Uint64
	stopDiskSampling         context.CancelFunc
}

func openCluster(ctx context.Context, config ClusterConfig, progress io.Writer) (*cluster, error) {
	if len(config.Addresses) == 0 {
		return startTemporaryCluster(ctx, config, progress)
	}
	c := &cluster{addresses: config.Addresses, adminClient: newAdminClient(config.TLS, config.APIKey)}
	adminAddresses, err := groupByRole("admin-address", config.AdminAddresses)
	for role, addresses := range adminAddresses {
		for index, address := range addresses {
			c.remoteNodes = append(c.remoteNodes, devcluster.Node{Name: fmt.Sprintf("%s-%d", role, index), Role: role, AdminAddress: address})
		}
	}
	return c, err
}

func startTemporaryCluster(ctx context.Context, config ClusterConfig, progress io.Writer) (*cluster, error) {
	extraFlags, err := groupByRole("node-flag", config.NodeFlags)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(config.ParentDirectory, "veclog-bench-")
	if err != nil {
		return nil, err
	}
	localConfig := devcluster.Config{
		Binary: config.Binary, DataDirectory: directory, ObjectStore: config.ObjectStore, ExtraFlags: extraFlags, NoRestart: true,
		GatewayCount: config.GatewayCount, LogNodeCount: config.LogNodeCount, QueryNodeCount: config.QueryNodeCount,
		FlushNodeCount: config.FlushNodeCount, MetaNodeCount: config.MetaNodeCount, FaultInjection: config.faultInjection,
	}
	if config.ServerCPUs != "" {
		localConfig.CommandPrefix = []string{"taskset", "-c", config.ServerCPUs}
	}
	var admin adminClient
	if localConfig.Security, admin, err = prepareSecurity(config.Secure, directory); err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	fmt.Fprintf(progress, "starting a cluster in %s\n", directory)
	startCtx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	local, err := devcluster.Start(startCtx, localConfig)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	c := &cluster{addresses: local.GetGRPCAddresses(), adminClient: admin, local: local, directory: directory, keepData: config.KeepData}
	ctx, c.stopDiskSampling = context.WithCancel(ctx)
	go c.sampleDiskUse(ctx)
	return c, nil
}

func prepareSecurity(isEnabled bool, clusterDirectory string) (security.Config, adminClient, error) {
	if !isEnabled {
		return security.Config{}, newAdminClient(nil, ""), nil
	}
	bundle := security.Bundle(filepath.Join(clusterDirectory, "credentials"))
	generateErr := bundle.Generate(nil, 365*24*time.Hour)
	tlsConfig, apiKey, err := bundle.ReadClientCredentials(security.Admin)
	return security.Config{Directory: bundle.GetNodeDirectory()}, newAdminClient(tlsConfig, apiKey), cmp.Or(generateErr, err)
}

func (c *cluster) listNodes() []devcluster.Node {
	if c.local == nil {
		return c.remoteNodes
	}
	return c.local.Nodes()
}

func (c *cluster) countNodes(role string) (count int) {
	for _, node := range c.listNodes() {
		if node.Role == role {
			count++
		}
	}
	return count
}

// checkHealth returns an error if a node of a temporary cluster has crashed or its disk is nearly full.
func (c *cluster) checkHealth() error {
	if c.local == nil {
		return nil
	}
	for _, node := range c.local.Nodes() {
		if tolerated, _ := c.toleratedExitCounts.LoadOrStore(node.Name, 0); node.UnexpectedExitCount > tolerated.(int) {
			return fmt.Errorf("node %s exited unexpectedly", node.Name)
		}
	}
	space, err := disk.GetSpace(c.directory)
	if err != nil {
		return err
	}
	if space.FreeBytes < minFreeDiskBytes {
		return fmt.Errorf("only %d bytes are free in %s; use a shorter --duration or another --temp-dir", space.FreeBytes, c.directory)
	}
	return nil
}

// close stops and deletes a temporary cluster.
func (c *cluster) close(keepLogs bool, progress io.Writer) (err error) {
	if c.local == nil {
		return nil
	}
	c.stopDiskSampling()
	c.local.Stop()
	if c.keepData {
		return nil
	}
	if keepLogs {
		fmt.Fprintf(progress, "keeping the node logs in %s-logs\n", c.directory)
		err = os.Rename(filepath.Dir(c.local.Nodes()[0].LogFile), c.directory+"-logs")
	}
	return errors.Join(err, os.RemoveAll(c.directory))
}
