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

// ErrReplaced means that a log node that started later has taken the name of this process.
var ErrReplaced = errors.New("another process has taken this log node's name")

// compareRecord returns ErrReplaced if stored, which is the record at revision, belongs to a later process.
func (r *Registration) compareRecord(stored *metapb.Node, revision int64) error {
	own, firstRevision := r.record.Load(), r.firstRevision.Load()
	if stored == nil || firstRevision == 0 || revision <= firstRevision || stored.Address == own.Address && stored.DirectoryId == own.DirectoryId {
		return nil
	}
	return fmt.Errorf("%w: %q is registered at %s", ErrReplaced, own.Name, stored.Address)
}

// CheckLogNodeName returns ErrReplaced if state may include a placement that a successor of this process has received.
func (r *Registration) CheckLogNodeName(state *CatalogState) error {
	return r.compareRecord(state.Nodes[r.record.Load().Name], state.Revision)
}

// requireLogNodeName returns ErrReplaced, or a condition that fails once a successor has registered.
func (c *etcdConnection) requireLogNodeName(ctx context.Context, owner *Registration) (clientv3.Cmp, error) {
	key := nodePrefix + owner.record.Load().Name
	response, err := c.readRange(ctx, key)
	if err != nil {
		return clientv3.Cmp{}, err
	}
	for _, pair := range response.Kvs {
		stored := &metapb.Node{}
		if err = stored.UnmarshalVT(pair.Value); err == nil {
			err = owner.compareRecord(stored, pair.ModRevision)
		}
	}
	return requireNoWriteAfter(key, response.Header.Revision), err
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
