package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// buildCatalogCopy returns a copy whose last change of collections has changeRevision.
func buildCatalogCopy(t *testing.T, revision, changeRevision int64, collections ...*metapb.Collection) *metapb.MetadataCopy {
	result := &metapb.MetadataCopy{ClusterId: "c", Revision: revision, Entries: []*metapb.MetadataEntry{
		{Key: clusterKey, Value: []byte(encodeCluster("c", feature.Latest)), CreateRevision: 2}, {Key: recoveryKey, ModRevision: changeRevision},
	}}
	for _, collection := range collections {
		value, err := collection.MarshalVT()
		require.NoError(t, err)
		result.Entries = append(result.Entries, &metapb.MetadataEntry{Key: collectionPrefix + collection.Name, Value: value})
	}
	return result
}

func TestRebuildTakesTheCopyThatLacksNoChange(t *testing.T) {
	photos, videos := &metapb.Collection{Id: 1, Name: "photos"}, &metapb.Collection{Id: 2, Name: "videos"}
	created := buildCatalogCopy(t, 20, 15, photos)
	latest, err := SelectLatestCopy(nil, []*metapb.MetadataCopy{buildCatalogCopy(t, 90, 5), created})
	require.NoError(t, err)
	require.Same(t, created, latest)

	dropped := buildCatalogCopy(t, 30, 25)
	dropped.Entries = append(dropped.Entries, &metapb.MetadataEntry{Key: formatCollectionKey(tombstonePrefix, photos.Id)})
	latest, err = SelectLatestCopy(nil, []*metapb.MetadataCopy{created, dropped})
	require.NoError(t, err)
	require.Same(t, dropped, latest)

	_, err = SelectLatestCopy(nil, []*metapb.MetadataCopy{created, buildCatalogCopy(t, 90, 80, videos)})
	require.ErrorContains(t, err, "different histories")
}

func TestOldLogDiskAcceptsMetadataThatHasEvictedItsMarker(t *testing.T) {
	stored, own := &metapb.HistoryMarkers{}, &metapb.HistoryMarker{ProcessId: 1000, Revision: 5}
	for index := range maxMarkerCount {
		stored.Markers = append(stored.Markers, &metapb.HistoryMarker{ProcessId: uint64(index), Revision: int64(10 + index)})
		value, err := stored.MarshalVT()
		require.NoError(t, err)
		require.Equal(t, index == maxMarkerCount-1, hasMarker(value, own))
	}
}
