package metastore

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// fenceFormat is the value of a fence key: the owner epoch, then the manifest version. etcd compares
// only whole values, so the two numbers that a commit depends on have a key of their own.
const fenceFormat = "%d/%d"

// firstFenceTimeSuffix follows a fence key, so that a drop by any release deletes both keys.
const firstFenceTimeSuffix = "/first-time"

// GetFirstFenceTime returns when the shard got its first owner, or the zero time if that is not recorded.
func (s *Store) GetFirstFenceTime(ctx context.Context, id shard.ID) (time.Time, error) {
	stored, err := s.keyReader.readKey(ctx, fencePrefix+id.String()+firstFenceTimeSuffix)
	if err != nil || stored.Count == 0 {
		return time.Time{}, err
	}
	return time.Parse(time.RFC3339Nano, string(stored.Kvs[0].Value))
}

// FenceShard takes a new owner epoch, after which no commit of an earlier epoch succeeds. It returns
// the manifest as of the fence, with Epoch and Owner replaced; the stored manifest and its version do not
// change. It returns ErrFenced if the collection was dropped.
func (s *Store) FenceShard(ctx context.Context, id shard.ID, owner string) (manifest.Manifest, error) {
	fenceKey := fencePrefix + id.String()
	for {
		fence, err := s.keyReader.readKey(ctx, fenceKey)
		if err != nil {
			return manifest.Manifest{}, err
		}
		var epoch, version uint64
		if fence.Count > 0 {
			if _, err := fmt.Sscanf(string(fence.Kvs[0].Value), fenceFormat, &epoch, &version); err != nil {
				return manifest.Manifest{}, fmt.Errorf("decode fence of shard %s: %w", id, err)
			}
		}
		operations := []clientv3.Op{clientv3.OpGet(manifestPrefix + id.String()), clientv3.OpPut(fenceKey, fmt.Sprintf(fenceFormat, epoch+1, version))}
		if epoch == 0 {
			operations = append(operations, clientv3.OpPut(fenceKey+firstFenceTimeSuffix, time.Now().UTC().Format(time.RFC3339Nano)))
		}
		response, err := s.fenceWriter.commitTransaction(ctx, fenceKey, transaction{
			conditions: []clientv3.Cmp{requireNoWriteAfter(fenceKey, fence.Header.Revision), requireNotDropped(id.Collection)},
			onSuccess:  operations,
			onFailure:  []clientv3.Op{clientv3.OpGet(formatCollectionKey(tombstonePrefix, id.Collection))},
		})
		if err != nil {
			return manifest.Manifest{}, err
		}
		if response.Succeeded {
			current, err := decodeManifest(id, getFirstValue(response))
			current.Epoch, current.Owner = epoch+1, owner
			return current, err
		}
		if response.Responses[0].GetResponseRange().Count > 0 {
			return manifest.Manifest{}, fmt.Errorf("%w: the collection of shard %s was dropped", ErrFenced, id)
		}
	}
}

// CommitManifest stores next if the shard's version is next.Version-1 and its epoch is next.Epoch.
// Repeating it succeeds while next is the stored manifest.
//
// After ErrFenced, no attempt can take effect any more. An earlier attempt may have done so before a
// new owner committed on top of it, so ErrFenced does not permit deleting the objects that next names.
// After any other error, an attempt may still take effect.
func (s *Store) CommitManifest(ctx context.Context, id shard.ID, next manifest.Manifest) error {
	if err := next.Validate(); err != nil {
		return fmt.Errorf("commit manifest of shard %s: %w", id, err)
	}
	value := next.Encode()
	fenceKey, manifestKey := fencePrefix+id.String(), manifestPrefix+id.String()
	expectedFence := fmt.Sprintf(fenceFormat, next.Epoch, next.Version-1)
	response, err := s.etcd.commitTransaction(ctx, transaction{
		conditions: []clientv3.Cmp{clientv3.Compare(clientv3.Value(fenceKey), "=", expectedFence)},
		onSuccess: []clientv3.Op{
			clientv3.OpPut(manifestKey, string(value)),
			clientv3.OpPut(fenceKey, fmt.Sprintf(fenceFormat, next.Epoch, next.Version)),
		},
		onFailure: []clientv3.Op{clientv3.OpGet(manifestKey)},
	})
	if err != nil {
		return err
	}
	if !response.Succeeded && !bytes.Equal(getFirstValue(response), value) {
		return fmt.Errorf("%w: shard %s is not at epoch %d and version %d", ErrFenced, id, next.Epoch, next.Version-1)
	}
	return nil
}

// maxManifestReads bounds the concurrent calls of ListManifests, which a starting flush node makes for each collection.
const maxManifestReads = 32

// GetManifest reads the last committed manifest linearizably. It returns the zero value if there is none.
func (s *Store) GetManifest(ctx context.Context, id shard.ID) (manifest.Manifest, error) {
	stored, err := s.keyReader.readKey(ctx, manifestPrefix+id.String())
	if err != nil || stored.Count == 0 {
		return manifest.Manifest{}, err
	}
	return decodeManifest(id, stored.Kvs[0].Value)
}

// ListManifests reads a collection's committed manifests linearizably, by shard index.
func (s *Store) ListManifests(ctx context.Context, collectionID uint64) (map[uint32]manifest.Manifest, error) {
	if err := s.manifestReadPermits.Acquire(ctx, 1); err != nil {
		return nil, fmt.Errorf("meta nodes did not answer: %w", err)
	}
	defer s.manifestReadPermits.Release(1)
	listing, err := s.etcd.readRange(ctx, formatCollectionKey(manifestPrefix, collectionID), clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	manifests := make(map[uint32]manifest.Manifest, len(listing.Kvs))
	for _, pair := range listing.Kvs {
		id, decoded, err := decodeManifestPair(pair)
		if err != nil {
			return nil, err
		}
		manifests[id.Index] = decoded
	}
	return manifests, nil
}

// WatchManifests calls onManifest serially with every current manifest and then with each commit, until
// ctx ends or the Store is closed. After a reconnection it may skip versions and repeat the latest.
func (s *Store) WatchManifests(ctx context.Context, onManifest func(shard.ID, manifest.Manifest)) {
	s.etcd.followPrefix(ctx, manifestPrefix, manifestObserver{store: s, onManifest: onManifest})
}

// VisitManifests calls onManifest with every current manifest.
func (s *Store) VisitManifests(ctx context.Context, onManifest func(shard.ID, manifest.Manifest)) error {
	listing, err := s.etcd.readRange(ctx, manifestPrefix, clientv3.WithPrefix())
	if err == nil {
		manifestObserver{store: s, onManifest: onManifest}.applyListing(listing.Kvs, listing.Header.Revision)
	}
	return err
}

type manifestObserver struct {
	store      *Store
	onManifest func(shard.ID, manifest.Manifest)
}

func (o manifestObserver) applyListing(pairs []*mvccpb.KeyValue, _ int64) {
	for _, pair := range pairs {
		o.deliverManifest(pair)
	}
}

func (o manifestObserver) applyEvents(events []*clientv3.Event, _ int64) {
	for _, event := range events {
		if event.Type == clientv3.EventTypePut {
			o.deliverManifest(event.Kv)
		}
	}
}

func (o manifestObserver) deliverManifest(pair *mvccpb.KeyValue) {
	id, decoded, err := decodeManifestPair(pair)
	if err != nil {
		o.store.etcd.logger.Error("ignoring an undecodable manifest", "key", string(pair.Key), "error", err)
		return
	}
	o.onManifest(id, decoded)
}

func decodeManifestPair(pair *mvccpb.KeyValue) (shard.ID, manifest.Manifest, error) {
	id, err := parseShardID(string(pair.Key[len(manifestPrefix):]))
	if err != nil {
		return id, manifest.Manifest{}, err
	}
	decoded, err := decodeManifest(id, pair.Value)
	return id, decoded, err
}

// decodeManifest returns the zero manifest for a nil value.
func decodeManifest(id shard.ID, value []byte) (manifest.Manifest, error) {
	if value == nil {
		return manifest.Manifest{}, nil
	}
	decoded, err := manifest.Decode(value)
	if err != nil {
		return manifest.Manifest{}, fmt.Errorf("decode manifest of shard %s: %w", id, err)
	}
	return decoded, nil
}
