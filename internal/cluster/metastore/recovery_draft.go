package metastore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// ClusterKey is the etcd key of the cluster's ID. Its create revision is the generation of the metadata.
const ClusterKey = clusterKey

// recoveryRevisionGap exceeds the revisions that the lost meta nodes can have committed after every surviving copy.
// It takes four months at 100 commits a second, and leaves room for a thousand recoveries in an exclusion's version.
const recoveryRevisionGap = 1_000_000_000

// collectionStatePrefixes are followed by a collection ID, and are outside the catalog.
var collectionStatePrefixes = []string{manifestPrefix, fencePrefix, recordedPrefix, restoreSourcePrefix, importPrefix, mirrorCheckpointPrefix}

// FindCluster returns the cluster ID and the generation in entries, or zero values.
func FindCluster(entries []*metapb.MetadataEntry) (clusterID string, generation int64) {
	for _, entry := range entries {
		if entry.Key == clusterKey {
			if clusterID, err := decodeClusterID(entry.Value); err == nil {
				return clusterID, entry.CreateRevision
			}
		}
	}
	return "", 0
}

// CompareCopies orders the copies of one history from the earliest to the latest.
func CompareCopies(a, b *metapb.MetadataCopy) int {
	return cmp.Or(cmp.Compare(a.GetRevision(), b.GetRevision()), cmp.Compare(a.GetLogDisksRevision(), b.GetLogDisksRevision()))
}

// RecoveryDraft builds the keys of a new etcd cluster from copies that may lack the last changes.
//
// Invariant: no number is used twice. Objects, log replicas and tickets hold revisions, owner epochs and manifest versions of the lost
// history. An epoch or a version rises only with the revision, so the draft starts all three at one number beyond that history. Otherwise:
//
//  1. The lost history has manifest version 9, and the object store has its copy.
//  2. The recovered metadata continues from version 7, and its owner deletes the segments that version 8 replaces.
//  3. A restore reads the highest copy, 9, whose segments are gone.
type RecoveryDraft struct {
	// State is the catalog of the latest copy, without the changes that the draft's methods make.
	State *CatalogState

	entries       map[string]*metapb.MetadataEntry
	firstRevision int64
	// changeCount is the number of values that applyChange has written.
	changeCount int64
}

// ChooseGeneration returns the generation of a rebuild. storeRevision is the highest revision that the object store records.
func ChooseGeneration(copies []*metapb.MetadataCopy, storeRevision int64) int64 {
	return max(slices.MaxFunc(copies, CompareCopies).Revision, storeRevision) + recoveryRevisionGap
}

// NewRecoveryDraft takes the catalog from SelectLatestCopy, and the other keys from the latest of metaDiskCopies.
// generation comes from ChooseGeneration. The copies belong to one cluster, and there is at least one.
func NewRecoveryDraft(metaDiskCopies, logNodeCopies []*metapb.MetadataCopy, generation int64) (*RecoveryDraft, error) {
	copies := slices.Concat(metaDiskCopies, logNodeCopies)
	if revision := slices.MaxFunc(copies, CompareCopies).Revision; revision >= generation {
		return nil, fmt.Errorf("a copy of the metadata has revision %d, so another rebuild has superseded generation %d", revision, generation)
	}
	latest, err := SelectLatestCopy(metaDiskCopies, logNodeCopies)
	if err != nil {
		return nil, err
	}
	state, err := DecodeCatalog(latest)
	if err != nil {
		return nil, err
	}
	d := &RecoveryDraft{State: state, entries: map[string]*metapb.MetadataEntry{}, firstRevision: generation}
	if len(metaDiskCopies) > 0 {
		diskCopy := slices.MaxFunc(metaDiskCopies, CompareCopies)
		diskState, err := DecodeCatalog(diskCopy)
		if err != nil {
			return nil, err
		}
		for _, entry := range diskCopy.Entries {
			// A call that is pending on this disk may have taken effect in a later catalog. Without its record, no attempt takes effect.
			isCall := strings.HasPrefix(entry.Key, callPrefix)
			if !isCall && !strings.HasPrefix(entry.Key, catalogPrefix) && !isStateOfUnknownCollection(state, entry.Key) {
				d.entries[entry.Key] = entry
			}
		}
		for id := range state.Collections {
			// A later write state may have deleted the checkpoint, because the rows no longer match it.
			if diskState.WriteStates[id].GetEpoch() != state.WriteStates[id].GetEpoch() {
				delete(d.entries, formatCollectionKey(mirrorCheckpointPrefix, id))
			}
		}
	}
	for _, source := range copies {
		for _, entry := range source.Entries {
			// The record of a log disk is never deleted, so the last write is current.
			isLaterDisk := strings.HasPrefix(entry.Key, logDiskPrefix) && entry.ModRevision > d.entries[entry.Key].GetModRevision()
			if isLaterDisk || source == latest && strings.HasPrefix(entry.Key, catalogPrefix) {
				d.entries[entry.Key] = entry
			}
		}
	}
	return d, d.resetLogNodeRecords()
}

// DecodeCatalog returns the catalog of a copy. It has no live nodes.
func DecodeCatalog(source *metapb.MetadataCopy) (*CatalogState, error) {
	decoded := map[string]catalogEntry{}
	for _, entry := range source.Entries {
		if strings.HasPrefix(entry.Key, catalogPrefix) {
			var err error
			if decoded[entry.Key], err = decodeCatalogEntry(entry.Key, entry.Value, entry.CreateRevision, entry.ModRevision); err != nil {
				return nil, fmt.Errorf("decode %s: %w", entry.Key, err)
			}
		}
	}
	state := buildState(decoded, source.Revision)
	return state, checkFeatureVersion(state.FeatureVersion)
}

func isStateOfUnknownCollection(state *CatalogState, key string) bool {
	for _, prefix := range collectionStatePrefixes {
		if rest, hasPrefix := strings.CutPrefix(key, prefix); hasPrefix {
			idText, _, _ := strings.Cut(rest, "/")
			id, err := parseCollectionID(idText)
			return err != nil || state.Collections[id] == nil && state.Restores[id] == nil
		}
	}
	return false
}

// resetLogNodeRecords removes the exclusions and clean stops, which may have ended since the copy and would then let a log node
// vote too early. It also gives each registered disk the sync counter that RaiseSyncCounter compares with.
func (d *RecoveryDraft) resetLogNodeRecords() error {
	for _, key := range slices.Collect(maps.Keys(d.entries)) {
		name, isDisk := strings.CutPrefix(key, logDiskPrefix)
		if !isDisk {
			continue
		}
		logDisk := &metapb.LogDisk{}
		if err := logDisk.UnmarshalVT(d.entries[key].Value); err != nil {
			return fmt.Errorf("decode %s: %w", key, err)
		}
		if counter := d.entries[syncCounterPrefix+name].GetValue(); !strings.HasPrefix(string(counter), fmt.Sprintf("%016x/", logDisk.StoreId)) {
			d.putValue(syncCounterPrefix+name, fmt.Appendf(nil, syncCounterFormat, logDisk.StoreId, 0))
		}
		// The version also supersedes the exclusions that other log nodes have stored in place of the metadata.
		exclusions, err := encodeExclusions(&metapb.LogExclusions{Version: uint64(d.firstRevision) << exclusionsWriteBits})
		if err != nil {
			return err
		}
		d.putValue(logExclusionsPrefix+name, exclusions)
	}
	return nil
}

func (d *RecoveryDraft) putValue(key string, value []byte) {
	d.entries[key] = &metapb.MetadataEntry{Key: key, Value: value, CreateRevision: d.firstRevision, Version: 1}
}

// SetBucketID fails if the draft has another object store.
func (d *RecoveryDraft) SetBucketID(bucketID string) error {
	if stored := d.entries[bucketKey]; stored != nil && string(stored.Value) != bucketID {
		return fmt.Errorf("the object store has ID %q, but the cluster uses %q", bucketID, stored.Value)
	}
	d.putValue(bucketKey, []byte(bucketID))
	return nil
}

// GetManifest returns the manifest of the meta disk, or the zero value.
func (d *RecoveryDraft) GetManifest(id shard.ID) (manifest.Manifest, error) {
	return decodeManifest(id, d.entries[manifestPrefix+id.String()].GetValue())
}

// PutManifest stores recovered under a new version and owner epoch.
func (d *RecoveryDraft) PutManifest(id shard.ID, recovered manifest.Manifest) error {
	recovered.Version, recovered.Epoch = uint64(d.firstRevision), uint64(d.firstRevision)
	if err := recovered.Validate(); err != nil {
		return fmt.Errorf("recovered manifest of shard %s: %w", id, err)
	}
	d.putValue(manifestPrefix+id.String(), recovered.Encode())
	d.putValue(fencePrefix+id.String(), fmt.Appendf(nil, fenceFormat, recovered.Epoch, recovered.Version))
	return nil
}

// OmitCollection removes a collection without a tombstone, so that no node deletes its data.
func (d *RecoveryDraft) OmitCollection(collection *metapb.Collection) {
	delete(d.entries, collectionPrefix+collection.Name)
	d.OmitCollectionKeys(collection.Id)
}

// OmitCollectionKeys is OmitCollection for one of State.Restores, which has no name yet.
func (d *RecoveryDraft) OmitCollectionKeys(collectionID uint64) {
	for _, prefix := range slices.Concat(perCollectionPrefixes, []string{placementPrefix}) {
		prefix = formatCollectionKey(prefix, collectionID)
		maps.DeleteFunc(d.entries, func(key string, _ *metapb.MetadataEntry) bool { return strings.HasPrefix(key, prefix) })
	}
}

// BuildRequest keeps the order in which the keys were created, by which snapshots and tombstones are sorted.
func (d *RecoveryDraft) BuildRequest() (*metapb.InstallMetadataRequest, error) {
	entries := slices.SortedFunc(maps.Values(d.entries), func(a, b *metapb.MetadataEntry) int {
		return cmp.Or(cmp.Compare(a.CreateRevision, b.CreateRevision), strings.Compare(a.Key, b.Key))
	})
	index := slices.IndexFunc(entries, func(entry *metapb.MetadataEntry) bool { return entry.Key == clusterKey })
	if index < 0 {
		return nil, errors.New("the copy of the metadata has no cluster ID")
	}
	entries = slices.Concat(entries[index:index+1], entries[:index], entries[index+1:])
	return &metapb.InstallMetadataRequest{ClusterId: d.State.ClusterID, FirstRevision: d.firstRevision, Entries: entries}, nil
}
