package metastore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// formatReplacedName returns the name of a node's record after another process has taken its own name. No node can have it.
func formatReplacedName(node *metapb.Node) string {
	// Only one process on a host can lock a directory. Another host may have a copy of it.
	host, _, _ := net.SplitHostPort(node.Address) // A node validates its address at its start.
	return fmt.Sprintf("%s~%.6x", node.Name, sha256.Sum256([]byte(cmp.Or(node.DirectoryId, node.Address)+"@"+host)))
}

// mayOutliveTakeover reports whether previous needs fences although next has its name.
func mayOutliveTakeover(previous, next *metapb.Node) bool {
	// Two processes can share a DNS name, but not an IP address and port. An earlier release has only its address to identify it.
	_, addressErr := netip.ParseAddrPort(next.Address)
	if previous.HasStopped || previous.Address == next.Address && (addressErr == nil || previous.DirectoryId == "") {
		return false
	}
	if previous.Role == metapb.RoleLog {
		// A log node's volume moves between hosts. Counting each move would block alias switches after a restart of all pods.
		return previous.DirectoryId != "" && previous.DirectoryId != next.DirectoryId
	}
	return previous.Role == metapb.RoleGateway && formatReplacedName(previous) != formatReplacedName(next)
}

// planTakeover returns what must accompany the write of node's record. If that replaces a process that may still run, the
// earlier record stays as that of a drained node, because the new process cannot confirm a change of the catalog for it.
func (r *Registration) planTakeover(ctx context.Context, node *metapb.Node) (takeover change, _ error) {
	if node.DirectoryId == "" {
		return takeover, nil
	}
	stored, err := r.etcd.readRange(ctx, nodePrefix+node.Name)
	previous := &metapb.Node{}
	if err == nil && stored.Count > 0 {
		err = previous.UnmarshalVT(stored.Kvs[0].Value)
	}
	if err != nil {
		return takeover, err
	}
	takeover.conditions = append(takeover.conditions, requireNoWriteAfter(nodePrefix+node.Name, stored.Header.Revision))
	takeover.deleteKey(nodePrefix + formatReplacedName(node))
	if stored.Count > 0 && mayOutliveTakeover(previous, node) {
		previous.Name = formatReplacedName(previous)
		takeover.putMessage(nodePrefix+previous.Name, previous)
		takeover.writes = append(takeover.writes, clientv3.OpPut(FormatDrainKey(previous.Name), ""))
	}
	return takeover, takeover.err
}
