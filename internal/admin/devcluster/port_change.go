package devcluster

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/ports"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
	"github.com/gunnarsen-visual/veclog/internal/metanode/membership"
)

// acquireStoredPorts takes the ports of c.layout, or gives every node new ones if any is in use.
// The caller holds c.mutex.
func (c *Cluster) acquireStoredPorts(ctx context.Context) error {
	if conflict := c.ports.LockPorts(c.layout.listPorts()); conflict != nil {
		if err := c.checkPortsCanChange(ctx); err != nil {
			return fmt.Errorf("%w; cannot move to other ports: %w", conflict, err)
		}
		c.config.Logger.Warn("moving the cluster to other ports", "reason", conflict)
		if err := c.replacePorts(); err != nil {
			return err
		}
	}
	if !c.layout.IsChangingPorts {
		return nil
	}
	if err := c.storeMetaAddresses(); err != nil {
		return err
	}
	c.layout.IsChangingPorts = false
	return c.writeLayout()
}

func (c *Cluster) checkPortsCanChange(ctx context.Context) error {
	for _, node := range c.layout.Nodes {
		// The port's user may be this node itself, started from its command.
		lock, err := lockDirectory(ctx, c.config.getPath(node.getName()))
		if err != nil {
			return err
		}
		lock.Close()
	}
	return nil
}

func (c *Cluster) replacePorts() error {
	usedPorts := c.layout.listPorts()
	for index, node := range c.layout.Nodes {
		replacement, err := c.allocateNode(node.Role, node.Index, slices.Concat(usedPorts, c.layout.listPorts()))
		if err != nil {
			return err
		}
		c.layout.Nodes[index] = replacement
	}
	c.layout.AddressGeneration++
	c.layout.IsChangingPorts = true
	return c.writeLayout()
}

func (c *Cluster) storeMetaAddresses() error {
	addressesByName := map[string]etcdserver.MemberAddresses{}
	for _, node := range c.layout.listNodes(metapb.RoleMeta) {
		addressesByName[node.getName()] = etcdserver.MemberAddresses{Client: ports.FormatAddress(node.RolePorts[0]), Peer: ports.FormatAddress(node.RolePorts[1])}
	}
	for name := range addressesByName {
		if err := membership.SetAddresses(filepath.Join(c.config.getPath(name), etcdserver.DirectoryName), name, addressesByName); err != nil {
			return fmt.Errorf("change the ports of %s: %w", name, err)
		}
	}
	return nil
}
