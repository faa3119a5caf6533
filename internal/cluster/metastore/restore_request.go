package metastore

import (
	"context"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// maxSourceCount requests are remembered for one restore.
const maxSourceCount = 8

// RestoreRequest is a call that copies a snapshot or a retained drop of CollectionName to TargetName.
type RestoreRequest struct {
	RequestID, CollectionName, TargetName string
	// IsUndrop selects the drop with DropID, or the last one if that is empty. Otherwise SnapshotName selects a snapshot.
	IsUndrop             bool
	DropID, SnapshotName string
}

// formatSource returns the Source of the request's restore. Its prefixes identify the request ID, and then the collection name.
func (q RestoreRequest) formatSource() string {
	return fmt.Sprintf("%q %q %t %q %q", q.RequestID, q.CollectionName, q.IsUndrop, strings.ToLower(q.DropID), q.SnapshotName)
}

// appendSource adds a line for a request that joins an unfinished restore. It keeps the last maxSourceCount.
func appendSource(sources, added string) string {
	lines := append(strings.Split(sources, "\n"), added)
	return strings.Join(lines[max(0, len(lines)-maxSourceCount):], "\n")
}

// hasSnapshotRequest reports whether a line of sources comes from a request that is no undrop.
func hasSnapshotRequest(sources string) bool {
	return slices.ContainsFunc(strings.Split(sources, "\n"), func(source string) bool {
		var request RestoreRequest
		_, err := fmt.Sscanf(source, "%q %q %t", &request.RequestID, &request.CollectionName, &request.IsUndrop)
		return err == nil && !request.IsUndrop
	})
}

func (q RestoreRequest) findSnapshot(catalog *CatalogState) (*metapb.CollectionSnapshot, error) {
	if !q.IsUndrop {
		return catalog.FindCollectionSnapshot(q.CollectionName, q.SnapshotName)
	}
	drops := catalog.ListCollectionSnapshots(func(record *metapb.CollectionSnapshot) bool {
		return record.Kind == metapb.SnapshotKind_SNAPSHOT_KIND_DROP && record.GetSchema().Name == q.CollectionName &&
			(q.DropID == "" || strings.EqualFold(q.DropID, shard.FormatCollectionID(record.Id)))
	})
	if len(drops) > 0 {
		return drops[len(drops)-1], nil
	}
	if q.DropID != "" {
		return nil, fmt.Errorf("%w: no dropped collection %.80q with ID %.64q is kept", ErrNotFound, q.CollectionName, q.DropID)
	}
	return nil, fmt.Errorf("%w: no dropped collection %.80q is kept: none was dropped, or it has expired, was purged or is already restored", ErrNotFound, q.CollectionName)
}

// BeginRestore returns the ID of the collection that request creates. If an earlier attempt has begun or completed it, or if another
// request is giving the same snapshot the same name, that is the ID of the existing copy. It returns ErrRequestReused if another
// request for the same collection name or target name has used the request ID, and ErrConflict if the target name is taken.
func (r SnapshotStore) BeginRestore(ctx context.Context, request RestoreRequest, admission Admission) (collectionID uint64, err error) {
	return r.commitCall(ctx, func(next *change) (err error) {
		if next.resultID, err = r.findEarlierAttempt(ctx, next.readState, request); next.resultID != 0 || err != nil {
			return err
		}
		record, err := request.findSnapshot(next.readState)
		if err == nil {
			err = next.readState.CheckNameIsFree(request.TargetName)
		}
		if err != nil {
			return err
		}
		restore := &metapb.Restore{Settings: record.Settings.CloneVT(), SnapshotId: record.Id, Source: request.formatSource()}
		restore.GetSchema().Name = request.TargetName
		next.resultID, err = r.addRestore(next, restore, admission)
		return err
	})
}

// findEarlierAttempt returns the ID of the unfinished restore or the live collection that request has created, or 0.
func (r SnapshotStore) findEarlierAttempt(ctx context.Context, readState *CatalogState, request RestoreRequest) (collectionID uint64, _ error) {
	// A source is written once, together with its collection, so a later revision has those of readState that are still live.
	completed, err := r.store.etcd.readRange(ctx, restoreSourcePrefix, clientv3.WithPrefix())
	if err != nil {
		return 0, err
	}
	sources := map[*metapb.Collection]string{}
	for _, pair := range completed.Kvs {
		if id, err := parseCollectionID(strings.TrimPrefix(string(pair.Key), restoreSourcePrefix)); err == nil && readState.checkLive(id) == nil {
			sources[readState.Collections[id]] = string(pair.Value)
		}
	}
	for _, restore := range readState.Restores {
		sources[restore.GetSchema()] = restore.Source
	}
	expected, idPrefix := request.formatSource(), fmt.Sprintf("%q ", request.RequestID)
	collectionPrefix := fmt.Sprintf("%s%q ", idPrefix, request.CollectionName)
	for schema, lines := range sources {
		isSameTarget := schema.Name == request.TargetName
		// An older gateway stores the request ID alone.
		if isSameTarget && lines == request.RequestID {
			return schema.Id, nil
		}
		for source := range strings.SplitSeq(lines, "\n") {
			if isSameTarget && (source == expected || source == request.RequestID) {
				return schema.Id, nil
			}
			if isSameTarget && strings.HasPrefix(source, idPrefix) || strings.HasPrefix(source, collectionPrefix) {
				err = fmt.Errorf("%w %.64q was already used for another request, whose target_name is %q", ErrRequestReused, request.RequestID, schema.Name)
			}
		}
	}
	return 0, err
}
