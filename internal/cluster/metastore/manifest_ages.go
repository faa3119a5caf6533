package metastore

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
)

const (
	// manifestAgeSuffix follows the key of a shard's fence.
	manifestAgeSuffix = "/manifest-age"
	manifestAgeFormat = "%d/%d"
)

// ManifestAge states that a version of a shard's manifest was committed at least Age ago. That stays true, so it needs no fence.
type ManifestAge struct {
	ShardIndex uint32
	Version    uint64
	Age        time.Duration
}

// PutManifestAges does nothing for a dropped collection. It requires feature version 6.
func (s *Store) PutManifestAges(ctx context.Context, collectionID uint64, ages []ManifestAge) error {
	for batch := range slices.Chunk(ages, maxBatchSize) {
		txn := transaction{conditions: []clientv3.Cmp{requireNotDropped(collectionID)}}
		for _, entry := range batch {
			key := fencePrefix + shard.ID{Collection: collectionID, Index: entry.ShardIndex}.String() + manifestAgeSuffix
			txn.onSuccess = append(txn.onSuccess, clientv3.OpPut(key, fmt.Sprintf(manifestAgeFormat, entry.Version, entry.Age)))
		}
		if _, err := s.etcd.commitTransaction(ctx, txn); err != nil {
			return err
		}
	}
	return nil
}

// GetManifestAge returns 0 unless the last value of PutManifestAges for the shard has version.
func (s *Store) GetManifestAge(ctx context.Context, id shard.ID, version uint64) (time.Duration, error) {
	stored, err := s.keyReader.readKey(ctx, fencePrefix+id.String()+manifestAgeSuffix)
	if err != nil || stored.Count == 0 {
		return 0, err
	}
	var entry ManifestAge
	if _, err := fmt.Sscanf(string(stored.Kvs[0].Value), manifestAgeFormat, &entry.Version, &entry.Age); err != nil {
		return 0, fmt.Errorf("decode the manifest age of shard %s: %w", id, err)
	}
	if entry.Version != version {
		return 0, nil
	}
	return entry.Age, nil
}
