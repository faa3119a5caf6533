package metastore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// AliasGrantorCount log nodes renew a gateway's alias lease. It is the quorum of a log group, so a gateway that can serve a collection has one.
const AliasGrantorCount = 2

// AliasLeaseDuration is how long a gateway resolves aliases from its catalog after it has begun a successful renewal.
const AliasLeaseDuration = 2 * time.Second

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
	// No node of a later generation can dial an earlier one.
	return (previous.Role == metapb.RoleGateway || previous.Role == metapb.RoleLog) &&
		previous.AddressGeneration >= next.AddressGeneration && formatReplacedName(previous) != formatReplacedName(next)
}

// GetSuccessor returns the record that has taken the name of the named one, or nil.
func (s *CatalogState) GetSuccessor(name string) *metapb.Node {
	if originalName, _, isReplaced := strings.Cut(name, "~"); isReplaced {
		return s.Nodes[originalName]
	}
	return nil
}

// CanGrantAliasLease reports whether the log nodes that are not in isExcluded may suffice to renew a gateway's alias lease.
//
// A successor with the same directory has a moved volume, or else a copy that becomes an outdated disk, which the fault model
// allows for one node at a time. All such predecessors count as one, together with those of earlier releases, which name no directory.
func (s *CatalogState) CanGrantAliasLease(isExcluded map[string]bool) bool {
	var count, movedCount int
	for name, node := range s.Nodes {
		if node.Role != metapb.RoleLog || isExcluded[name] {
			continue
		}
		if successor := s.GetSuccessor(name); successor != nil && (node.DirectoryId == "" || node.DirectoryId == successor.DirectoryId) {
			movedCount = 1
		} else {
			count++
		}
	}
	return count+movedCount >= AliasGrantorCount
}

// EndAliasLeases advances CatalogState.AliasesRevision, after which a log node renews no alias lease for an earlier catalog.
func (s *Store) EndAliasLeases(ctx context.Context, readState *CatalogState) error {
	return s.commitDecision(ctx, readState, nil, clientv3.OpPut(aliasDeletionKey, ""))
}

// planStop sets node.HasStopped, and returns the write of that record, which requires that the node still holds lease.
func planStop(node *metapb.Node, lease clientv3.LeaseID) (transaction, error) {
	node.HasStopped = true
	record, err := node.MarshalVT()
	return transaction{
		conditions: []clientv3.Cmp{clientv3.Compare(clientv3.LeaseValue(livenessPrefix+node.Name), "=", lease)},
		onSuccess:  []clientv3.Op{clientv3.OpPut(nodePrefix+node.Name, string(record)), clientv3.OpDelete(livenessPrefix + node.Name)},
	}, err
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
	r.chooseProcessID(node, previous)
	takeover.conditions = append(takeover.conditions, requireNoWriteAfter(nodePrefix+node.Name, stored.Header.Revision))
	takeover.deleteKey(nodePrefix + formatReplacedName(node))
	if stored.Count > 0 && mayOutliveTakeover(previous, node) {
		previous.Name = formatReplacedName(previous)
		takeover.putMessage(nodePrefix+previous.Name, previous)
		takeover.writes = append(takeover.writes, clientv3.OpPut(FormatDrainKey(previous.Name), ""))
	}
	return takeover, takeover.err
}
