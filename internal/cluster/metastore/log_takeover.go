package metastore

import (
	"context"
	"errors"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// The first write of a log node's record gives the name to its process. An earlier process that still runs, as after a pause,
// must neither receive the Raft messages for that name nor create the replicas of later placements, which would then exist twice.

// logProcessPrefix has a key for each log node, which accompanies the first record of each process. Unlike the record, it outlives a drain.
const logProcessPrefix = "/veclog/log-processes/"

// ErrReplaced means that a log node that started later has taken the name of this process.
var ErrReplaced = errors.New("another process has taken this log node's name")

// Replaced receives ErrReplaced once the registration has ended for that reason. The catalog does not show a successor that has
// the same address and a copy of the directory.
func (r *Registration) Replaced() <-chan error { return r.replaced }

// compareRecord returns ErrReplaced if stored, which is the record at revision, belongs to a later process.
func (r *Registration) compareRecord(stored *metapb.Node, revision int64) error {
	own, firstRevision := r.record.Load(), r.firstRevision.Load()
	if firstRevision == 0 || revision <= firstRevision || stored.Address == own.Address && stored.DirectoryId == own.DirectoryId {
		return nil
	}
	return fmt.Errorf("%w: %q is registered at %s", ErrReplaced, own.Name, stored.Address)
}

// CheckLogNodeName returns ErrReplaced if state may include a placement that a successor of this process has received.
// It reads from the meta nodes only if state lacks the node's record.
func (r *Registration) CheckLogNodeName(ctx context.Context, state *CatalogState) error {
	if stored := state.Nodes[r.record.Load().Name]; stored != nil {
		return r.compareRecord(stored, state.Revision)
	}
	return r.ConfirmLogNodeName(ctx)
}

// ConfirmLogNodeName returns ErrReplaced if a successor has registered before the call.
func (r *Registration) ConfirmLogNodeName(ctx context.Context) error {
	_, err := r.etcd.requireLogNodeName(ctx, r)
	return err
}

// requireLogNodeName returns ErrReplaced, or conditions that fail once a successor has registered.
func (c *etcdConnection) requireLogNodeName(ctx context.Context, owner *Registration) ([]clientv3.Cmp, error) {
	name, firstRevision := owner.record.Load().Name, owner.firstRevision.Load()
	if firstRevision == 0 {
		return nil, nil
	}
	// A successor of an earlier release writes only the record.
	isLastProcess := requireNoWriteAfter(logProcessPrefix+name, firstRevision)
	response, err := c.commitTransaction(ctx, transaction{conditions: []clientv3.Cmp{isLastProcess}, onSuccess: []clientv3.Op{clientv3.OpGet(nodePrefix + name)}})
	if err != nil {
		return nil, err
	}
	if !response.Succeeded {
		return nil, fmt.Errorf("%w: %q has started again since revision %d", ErrReplaced, name, firstRevision)
	}
	for _, pair := range response.Responses[0].GetResponseRange().Kvs {
		stored := &metapb.Node{}
		if err = stored.UnmarshalVT(pair.Value); err == nil {
			err = owner.compareRecord(stored, pair.ModRevision)
		}
	}
	return []clientv3.Cmp{isLastProcess, requireNoWriteAfter(nodePrefix+name, response.Header.Revision)}, err
}

// ListEarlierPlacements waits for the first write of the record, and returns the sorted IDs of the collections that were placed before it.
// An earlier process of the node can have created replicas of only those.
func (r *Registration) ListEarlierPlacements(ctx context.Context) (collectionIDs []uint64, err error) {
	if err := r.WaitUntilStored(ctx); err != nil {
		return nil, err
	}
	response, err := r.etcd.readRange(ctx, placementPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithMaxCreateRev(r.firstRevision.Load()))
	if err != nil {
		return nil, err
	}
	for _, pair := range response.Kvs {
		// The catalog ignores an undecodable key too.
		if id, err := parseCollectionID(strings.TrimPrefix(string(pair.Key), placementPrefix)); err == nil {
			collectionIDs = append(collectionIDs, id)
		}
	}
	return collectionIDs, nil
}
