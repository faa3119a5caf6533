package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	identityKey = "cluster.json"
	// upgradedIdentityKey holds the identity in recordsFormatVersion if identityKey, which is immutable, has an older one.
	upgradedIdentityKey = "cluster-v2.json"
	probeKey            = "create-probe"
)

// Identity pairs a bucket with one cluster.
type Identity struct {
	documentHeader
	ClusterID string `json:"cluster_id"`
	BucketID  string `json:"bucket_id"`
}

// Registry is the cluster's record of its bucket.
type Registry interface {
	// GetBucketID returns "" if no bucket is registered.
	GetBucketID(ctx context.Context) (string, error)
	// RegisterBucketID stores bucketID unless a bucket is registered, and returns the stored ID.
	RegisterBucketID(ctx context.Context, bucketID string) (string, error)
}

// ReadIdentity returns objectstore.ErrNotFound for a bucket that no cluster has claimed.
func ReadIdentity(ctx context.Context, store objectstore.Store) (identity Identity, err error) {
	err = readDocument(ctx, store, identityKey, &identity)
	return identity, err
}

// ProbeRead reads one small object. A bucket that is not yet claimed passes.
func ProbeRead(ctx context.Context, store objectstore.Store) error {
	if _, err := store.GetSize(ctx, identityKey); !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	return nil
}

// Claim pairs an unused bucket with a cluster that has none, or confirms an existing pairing.
// Both directions matter: a flush node that wrote to a second bucket would commit segments that no
// other node can read, and the log would then discard their rows.
func Claim(ctx context.Context, store objectstore.Store, clusterID string, version feature.Version, registry Registry) error {
	// The identity is written before the registration and the collections, so it is read after them.
	registeredID, err := registry.GetBucketID(ctx)
	if err != nil {
		return err
	}
	identity, err := readOrCreateIdentity(ctx, store, clusterID, version, registeredID)
	if err != nil {
		return err
	}
	if identity.ClusterID != clusterID {
		return fmt.Errorf("%w: it belongs to cluster %s, and this is cluster %s; use an empty object store, and `veclog restore` to load this one",
			ErrUnusable, identity.ClusterID, clusterID)
	}
	// Only a running flush node can free a full store. A registered one has passed this check.
	if err := verifyConditionalCreate(ctx, store); err != nil && (registeredID == "" || !objectstore.IsFull(err)) {
		return err
	}
	registeredID, err = registry.RegisterBucketID(ctx, identity.BucketID)
	if err == nil && registeredID != identity.BucketID {
		err = fmt.Errorf("%w: it has bucket ID %s, but the cluster uses %s; all nodes must share one object store",
			ErrUnusable, identity.BucketID, registeredID)
	}
	return err
}

func readOrCreateIdentity(ctx context.Context, store objectstore.Store, clusterID string, version feature.Version, registeredID string) (Identity, error) {
	collections, err := store.List(ctx, manifest.CollectionsPrefix)
	if err != nil {
		return Identity{}, err
	}
	if registeredID == "" && len(collections) == 0 {
		if err := createIdentity(ctx, store, clusterID, version); err != nil {
			return Identity{}, err
		}
	}
	identity, err := ReadIdentity(ctx, store)
	switch {
	case !errors.Is(err, objectstore.ErrNotFound):
		return identity, err
	case len(collections) > 0:
		return Identity{}, fmt.Errorf("%w: it holds %d collections but no %s", ErrUnusable, len(collections), identityKey)
	default:
		return Identity{}, fmt.Errorf("%w: it is empty, but the cluster uses the one with bucket ID %s; all nodes must share one object store",
			ErrUnusable, registeredID)
	}
}

// createIdentity keeps an existing identity, and then writes nothing: the bucket may belong to another cluster.
func createIdentity(ctx context.Context, store objectstore.Store, clusterID string, version feature.Version) error {
	if _, err := store.GetSize(ctx, identityKey); !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	if isBackupStore, err := hasObject(ctx, store, backupIdentityKey); err != nil {
		return err
	} else if isBackupStore {
		return fmt.Errorf("%w: it has %s, so it is the target of backups; use an empty one", ErrUnusable, backupIdentityKey)
	}
	identity := Identity{documentHeader{FormatVersion: formatVersion}, clusterID, rand.Text()}
	if version >= feature.Version2 {
		identity.FormatVersion = recordsFormatVersion
		if err := WriteCatalog(ctx, store, 0, nil); err != nil {
			return err
		}
	}
	return createDocument(ctx, store, identityKey, identity)
}

// RequiresRecords reports whether the bucket is marked as one that has a catalog and checkpoint records.
func (i Identity) RequiresRecords(ctx context.Context, store objectstore.Store) (bool, error) {
	if i.FormatVersion >= recordsFormatVersion {
		return true, nil
	}
	return hasObject(ctx, store, upgradedIdentityKey)
}

func hasObject(ctx context.Context, store objectstore.Store, key string) (bool, error) {
	_, err := store.GetSize(ctx, key)
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// MarkRecordsRequired makes RequiresRecords true for a bucket that has a catalog.
func MarkRecordsRequired(ctx context.Context, store objectstore.Store) error {
	identity, err := ReadIdentity(ctx, store)
	if err != nil {
		return err
	}
	if isMarked, err := identity.RequiresRecords(ctx, store); isMarked || err != nil {
		return err
	}
	identity.documentHeader = documentHeader{FormatVersion: recordsFormatVersion}
	return createDocument(ctx, store, upgradedIdentityKey, identity)
}

// verifyConditionalCreate refuses a server that ignores If-None-Match, as older S3 implementations do.
func verifyConditionalCreate(ctx context.Context, store objectstore.Store) error {
	for range 2 {
		if err := createProbe(ctx, store); errors.Is(err, objectstore.ErrExists) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: it overwrote %s despite If-None-Match", ErrUnusable, probeKey)
}

// ProbeWrite returns nil if the store answers a write. It changes nothing in a claimed bucket.
func ProbeWrite(ctx context.Context, store objectstore.Store) error {
	if err := createProbe(ctx, store); !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	return nil
}

// createProbe writes random content, because a store takes an equal object for the result of its own repeated request.
func createProbe(ctx context.Context, store objectstore.Store) error {
	return objectstore.CreateFromBytes(ctx, store, probeKey, []byte(rand.Text()))
}
