package metastore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// A revision does not identify a state of the metadata, because an old disk assigns the later revisions again. Each log node therefore
// commits a marker before it saves its copy, and stores the same marker in the copy. Only that process writes the marker, and only
// to metadata that has the previous one.
//
// Invariant: metadata that has a copy's marker continues that copy. A comparison of revisions allows this instead:
//
//  1. A collection is created at revision 102, and the log nodes save their copies.
//  2. The meta disk returns from a copy at revision 100. Registrations and lease expiries raise that to 105.
//  3. The log nodes accept revision 105, and overwrite the only copies that have the collection.

const (
	// HistoryMarkerPrefix is followed by the name of a log node. The value is a metapb.HistoryMarkers.
	HistoryMarkerPrefix = "/veclog/history-markers/"
	// maxMarkerCount is the number of a log node's processes whose markers are kept, so that an old log disk finds its own.
	maxMarkerCount = 64
)

// hasMarker takes the value of the marker's key, or nil.
func hasMarker(value []byte, marker *metapb.HistoryMarker) bool {
	stored := &metapb.HistoryMarkers{}
	if stored.UnmarshalVT(value) != nil {
		return false
	}
	isEvicted := len(stored.Markers) == maxMarkerCount && marker.Revision < stored.Markers[0].Revision
	return isEvicted || slices.ContainsFunc(stored.Markers, func(later *metapb.HistoryMarker) bool {
		return later.ProcessId == marker.ProcessId && later.Revision >= marker.Revision
	})
}

// LacksMarker reports whether entries, which include the cluster's key and all markers, do not continue the log node's copy.
// A rebuild continues every copy of an earlier generation.
func LacksMarker(entries []*metapb.MetadataEntry, logNodeCopy *metapb.MetadataCopy) bool {
	marker := logNodeCopy.GetMarker()
	if clusterID, generation := FindCluster(entries); marker == nil || clusterID != logNodeCopy.ClusterId || generation != marker.Generation {
		return false
	}
	return !slices.ContainsFunc(entries, func(entry *metapb.MetadataEntry) bool {
		return entry.Key == HistoryMarkerPrefix+marker.LogNode && hasMarker(entry.Value, marker)
	})
}

// commitMarker replaces the earlier marker of the same process.
func (c *etcdConnection) commitMarker(ctx context.Context, marker *metapb.HistoryMarker) error {
	key := HistoryMarkerPrefix + marker.LogNode
	for {
		current, err := c.readRange(ctx, key)
		if err != nil {
			return err
		}
		stored := &metapb.HistoryMarkers{}
		if current.Count > 0 {
			if err := stored.UnmarshalVT(current.Kvs[0].Value); err != nil {
				return fmt.Errorf("decode %s: %w", key, err)
			}
		}
		markers := append(slices.DeleteFunc(stored.Markers, func(earlier *metapb.HistoryMarker) bool { return earlier.ProcessId == marker.ProcessId }), marker)
		value, err := (&metapb.HistoryMarkers{Markers: markers[max(0, len(markers)-maxMarkerCount):]}).MarshalVT()
		if err != nil {
			return err
		}
		response, err := c.commitTransaction(ctx, transaction{
			conditions: []clientv3.Cmp{requireNoWriteAfter(key, current.Header.Revision)},
			onSuccess:  []clientv3.Op{clientv3.OpPut(key, string(value))},
		})
		if err != nil {
			return err
		}
		if response.Succeeded {
			c.history.requireMarker(marker)
			return nil
		}
	}
}

// LacksChanges reports whether source lacks a change of collections or their settings that other has. A copy that is only
// earlier can lack such changes too, but in one history no two copies lack changes of each other.
func LacksChanges(source, other *metapb.MetadataCopy) bool {
	sourceID, sourceGeneration := FindCluster(source.Entries)
	if otherID, otherGeneration := FindCluster(other.Entries); sourceID != otherID || sourceGeneration != otherGeneration {
		return sourceID == otherID && sourceGeneration < otherGeneration
	}
	if findEntry(source, recoveryKey).GetModRevision() < findEntry(other, recoveryKey).GetModRevision() {
		return true
	}
	state, err := DecodeCatalog(source)
	if err != nil || len(state.Dropped) >= MaxTombstoneCount {
		// A tombstone may have left the catalog.
		return false
	}
	return slices.ContainsFunc(other.Entries, func(entry *metapb.MetadataEntry) bool {
		collection := &metapb.Collection{}
		isCollection := strings.HasPrefix(entry.Key, collectionPrefix) && collection.UnmarshalVT(entry.Value) == nil
		return isCollection && state.Collections[collection.Id] == nil && !state.Dropped[collection.Id]
	})
}

func findEntry(source *metapb.MetadataCopy, key string) *metapb.MetadataEntry {
	if index := slices.IndexFunc(source.Entries, func(entry *metapb.MetadataEntry) bool { return entry.Key == key }); index >= 0 {
		return source.Entries[index]
	}
	return nil
}

// SelectLatestCopy returns the copy whose catalog a rebuild takes. The copies belong to one cluster, and there is at least one.
// The highest revision does not decide, because a lagging log node may have accepted an old meta disk that the others have refused.
func SelectLatestCopy(metaDiskCopies, logNodeCopies []*metapb.MetadataCopy) (*metapb.MetadataCopy, error) {
	candidates := slices.DeleteFunc(slices.Clone(metaDiskCopies), func(disk *metapb.MetadataCopy) bool {
		return slices.ContainsFunc(logNodeCopies, func(offered *metapb.MetadataCopy) bool { return LacksMarker(disk.Entries, offered) })
	})
	candidates = append(candidates, logNodeCopies...)
	slices.SortStableFunc(candidates, func(a, b *metapb.MetadataCopy) int { return CompareCopies(b, a) })
	var sources []string
	for _, candidate := range candidates {
		if !slices.ContainsFunc(candidates, func(other *metapb.MetadataCopy) bool { return LacksChanges(candidate, other) }) {
			return candidate, nil
		}
		state, err := DecodeCatalog(candidate)
		if err != nil {
			return nil, err
		}
		sources = append(sources, fmt.Sprintf("%s has the collections %v",
			cmp.Or(candidate.GetMarker().GetLogNode(), "a meta disk"), slices.Sorted(maps.Keys(state.CollectionsByName))))
	}
	return nil, fmt.Errorf("the copies of the metadata belong to different histories: %s; stop the log nodes whose history is to be given up, "+
		"restart the meta nodes with empty directories, and pass the names of those log nodes as arguments", strings.Join(sources, ", and "))
}
