package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const (
	layoutFileName      = "layout.json"
	layoutFormatVersion = 1
)

// layout is what a data directory keeps between runs.
type layout struct {
	FormatVersion int  `json:"format_version"`
	Bootstrapped  bool `json:"bootstrapped"`
	// ObjectStore is empty for the default, so that the directory can be moved.
	ObjectStore string `json:"object_store,omitempty"`
	// DataDirectory is where the cluster last ran. It is empty if ObjectStore is.
	DataDirectory string `json:"data_directory,omitempty"`
	// DirectoryInode is that of DataDirectory. A rename keeps it, and a copy has another.
	DirectoryInode uint64       `json:"directory_inode,omitempty"`
	Nodes          []nodeLayout `json:"nodes"`
	// AddressGeneration counts the changes of ports.
	AddressGeneration int `json:"address_generation,omitempty"`
	// IsChangingPorts is set until every meta node's data has the ports of Nodes.
	IsChangingPorts bool `json:"is_changing_ports,omitempty"`
}

type nodeLayout struct {
	Role         string `json:"role"`
	Index        int    `json:"index"`
	InternalPort int    `json:"internal_port"`
	AdminPort    int    `json:"admin_port"`
	// RolePorts are a meta node's etcd client and peer ports, or a gateway's HTTP and gRPC ports.
	RolePorts []int `json:"role_ports,omitempty"`
}

func (n nodeLayout) getName() string {
	return fmt.Sprintf("%s-%d", n.Role, n.Index)
}

func (l *layout) listNodes(role string) []nodeLayout {
	return slices.DeleteFunc(slices.Clone(l.Nodes), func(node nodeLayout) bool { return node.Role != role })
}

func (l *layout) listPorts() []int {
	var ports []int
	for _, node := range l.Nodes {
		ports = append(append(ports, node.InternalPort, node.AdminPort), node.RolePorts...)
	}
	return ports
}

// readLayout returns an empty layout for a new directory.
func readLayout(dataDirectory string) (*layout, error) {
	path := filepath.Join(dataDirectory, layoutFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return &layout{FormatVersion: layoutFormatVersion}, nil
	}
	if err != nil {
		return nil, err
	}
	stored := &layout{}
	if err := json.Unmarshal(content, stored); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if stored.FormatVersion != layoutFormatVersion {
		return nil, fmt.Errorf("%s has format_version %d, expected %d", path, stored.FormatVersion, layoutFormatVersion)
	}
	return stored, nil
}

// writeJSONFile replaces path atomically.
func writeJSONFile(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return disk.ReplaceFile(path, append(content, '\n'))
}

func (c *Cluster) allocateNode(role string, index int, usedPorts []int) (nodeLayout, error) {
	portCount := 2
	if role == metapb.RoleMeta || role == metapb.RoleGateway {
		portCount += 2
	}
	allocated, err := c.ports.AllocatePorts(portCount, usedPorts)
	if err != nil {
		return nodeLayout{}, err
	}
	return nodeLayout{Role: role, Index: index, InternalPort: allocated[0], AdminPort: allocated[1], RolePorts: allocated[2:]}, nil
}
