package metastore

import (
	"context"
	"net/netip"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// formatReplacedName returns the name of a gateway's record after another process has taken its own name. No node can have it.
func formatReplacedName(node *metapb.Node) string {
	return node.Name + "~" + node.DirectoryId
}

// planTakeover returns what must accompany the write of node's record. If that replaces a gateway that may still run, the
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
	// Two processes can share neither a directory's lock nor an IP address and port.
	_, addressErr := netip.ParseAddrPort(node.Address)
	hasEnded := previous.HasStopped || previous.DirectoryId == node.DirectoryId || previous.Address == node.Address && addressErr == nil
	if previous.DirectoryId != "" && !hasEnded {
		previous.Name = formatReplacedName(previous)
		takeover.putMessage(nodePrefix+previous.Name, previous)
		takeover.writes = append(takeover.writes, clientv3.OpPut(FormatDrainKey(previous.Name), ""))
	}
	return takeover, takeover.err
}
