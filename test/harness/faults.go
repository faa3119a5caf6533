package harness

import (
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
)

// AddFaults adds rules to the running nodes of target. None of them may be paused.
func (c *Cluster) AddFaults(target string, rules ...faults.Rule) {
	c.t.Helper()
	for _, node := range c.selectRunningNodes(target) {
		c.rules[node.Name] = append(c.rules[node.Name], rules...)
		require.NoError(c.t, faults.SetRules(NewContext(c.t), node.AdminAddress, c.rules[node.Name]...))
	}
}

// ClearFaults removes all rules, partitions included, from the running nodes of targets.
func (c *Cluster) ClearFaults(targets ...string) {
	c.t.Helper()
	for _, node := range c.selectRunningNodes(targets...) {
		if c.rules[node.Name] != nil {
			delete(c.rules, node.Name)
			require.NoError(c.t, faults.SetRules(NewContext(c.t), node.AdminAddress))
		}
	}
}

// BlockTraffic holds back the bytes that the nodes of source send to those of destination, whichever
// side dialed, until ClearFaults. It does not affect clients or replication between meta nodes.
func (c *Cluster) BlockTraffic(source, destination string) {
	c.t.Helper()
	c.AddFaults(source, buildHangRules(faults.NetworkSend, c.SelectNodes(destination))...)
	c.AddFaults(destination, buildHangRules(faults.NetworkReceive, c.SelectNodes(source))...)
}

// PartitionNodes blocks the traffic between two targets in both directions.
func (c *Cluster) PartitionNodes(first, second string) {
	c.t.Helper()
	c.BlockTraffic(first, second)
	c.BlockTraffic(second, first)
}

// IsolateNode partitions the named node from all others.
func (c *Cluster) IsolateNode(name string) {
	c.t.Helper()
	for _, other := range c.Nodes() {
		if other.Name != name {
			c.PartitionNodes(name, other.Name)
		}
	}
}

func buildHangRules(point string, peers []devcluster.Node) (rules []faults.Rule) {
	for _, peer := range peers {
		for _, address := range []string{peer.Address, peer.EtcdClientAddress} {
			if address != "" {
				rules = append(rules, faults.Rule{Point: point, Subject: address, Action: faults.Hang})
			}
		}
	}
	return rules
}
