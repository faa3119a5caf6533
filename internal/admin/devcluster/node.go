package devcluster

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/base/ports"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const maxLogReplicaCount = 3

// Node describes one node at one moment. It is also the node's entry in cluster.json.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// PID belongs to the node's latest process, which may have exited.
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
	// LogFile receives the node's output. It is outside DataDirectory.
	LogFile string `json:"log_file"`
	// Address is the internal gRPC address.
	Address      string `json:"address"`
	AdminAddress string `json:"admin_address"`
	// Gateways only.
	HTTPAddress string `json:"http_address,omitempty"`
	GRPCAddress string `json:"grpc_address,omitempty"`
	// Meta nodes only.
	EtcdClientAddress string `json:"etcd_client_address,omitempty"`

	Running bool `json:"-"`
	// UnexpectedExitCount counts exits that KillNode, StopNode and Stop did not cause.
	UnexpectedExitCount int `json:"-"`
	// ExitState is nil while the node is running.
	ExitState *os.ProcessState `json:"-"`
}

// describeNode derives a node's addresses and command from the layout. The caller holds c.mutex.
func (c *Cluster) describeNode(layout nodeLayout) Node {
	name := layout.getName()
	node := Node{
		Name:          name,
		Role:          layout.Role,
		DataDirectory: filepath.Join(c.config.DataDirectory, name),
		LogFile:       filepath.Join(c.config.DataDirectory, logDirectoryName, name+".log"),
		Address:       ports.FormatAddress(layout.InternalPort),
		AdminAddress:  ports.FormatAddress(layout.AdminPort),
	}
	command := []string{
		c.config.Binary, "node", node.Role,
		"--name", name,
		"--data-dir", node.DataDirectory,
		"--listen-address", node.Address,
		"--admin-address", node.AdminAddress,
		"--memory-limit", fmt.Sprintf("%dMiB", c.layout.getMemoryShare(int64(c.config.MemoryLimit), node.Role)>>20),
	}
	if !slices.Contains(c.config.ExtraFlags[node.Role], "--meta-endpoints") {
		command = append(command, "--meta-endpoints", strings.Join(c.layout.listMetaEndpoints(), ","))
	}
	if zones := c.config.Zones; len(zones) > 0 {
		command = append(command, "--zone", zones[layout.Index%len(zones)])
	}
	if generation := c.layout.AddressGeneration; generation > 0 {
		command = append(command, "--address-generation", strconv.Itoa(generation))
	}
	if c.config.FaultInjection {
		command = append(command, "--fault-injection")
	}
	switch node.Role {
	case metapb.RoleMeta:
		node.EtcdClientAddress = ports.FormatAddress(layout.RolePorts[0])
		command = append(command,
			"--etcd-client-address", node.EtcdClientAddress,
			"--etcd-peer-address", ports.FormatAddress(layout.RolePorts[1]),
			"--log-replicas", strconv.Itoa(min(maxLogReplicaCount, len(c.layout.listNodes(metapb.RoleLog)))))
	case metapb.RoleQuery, metapb.RoleFlush:
		command = append(command, "--object-store", c.GetObjectStoreURL())
	case metapb.RoleGateway:
		node.HTTPAddress, node.GRPCAddress = ports.FormatAddress(layout.RolePorts[0]), ports.FormatAddress(layout.RolePorts[1])
		if layout.Index == 0 {
			node.HTTPAddress = resolvePort(c.config.HTTPAddress, layout.RolePorts[0])
			node.GRPCAddress = resolvePort(c.config.GRPCAddress, layout.RolePorts[1])
		}
		command = append(command, "--http-address", node.HTTPAddress, "--grpc-address", node.GRPCAddress)
	}
	node.Command = slices.Concat(c.config.CommandPrefix, command, c.config.Security.FormatFlags(), c.config.ExtraFlags[node.Role])
	return node
}

func (l *layout) getMemoryShare(totalBytes int64, role string) int64 {
	var totalWeight int64
	for _, node := range l.Nodes {
		totalWeight += memoryWeights[node.Role]
	}
	return max(minNodeMemory, totalBytes/totalWeight*memoryWeights[role])
}

func (l *layout) listMetaEndpoints() []string {
	var endpoints []string
	for _, node := range l.listNodes(metapb.RoleMeta) {
		endpoints = append(endpoints, ports.FormatAddress(node.RolePorts[0]))
	}
	return endpoints
}

// resolvePort substitutes freePort in an address that is empty or has port 0.
func resolvePort(address string, freePort int) string {
	if host, port, err := net.SplitHostPort(address); err == nil && port == "0" {
		return net.JoinHostPort(host, strconv.Itoa(freePort))
	}
	return cmp.Or(address, ports.FormatAddress(freePort))
}
