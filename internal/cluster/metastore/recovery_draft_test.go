package metastore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestRebuildKeepsAMirrorCheckpointOnlyWithItsWriteState(t *testing.T) {
	checkpointKey := formatCollectionKey(mirrorCheckpointPrefix, 1)
	buildCopy := func(revision int64, epoch uint64) *metapb.MetadataCopy {
		next := &change{}
		next.putMessage(clusterKey, &metapb.Cluster{Id: "cluster", FeatureVersion: uint32(feature.Latest)})
		next.putMessage(collectionPrefix+"standby", &metapb.Collection{Id: 1, Name: "standby"})
		next.putMessage(formatCollectionKey(writeStatePrefix, 1), &metapb.WriteState{Mode: metapb.WriteState_MODE_STANDBY, Epoch: epoch})
		result := &metapb.MetadataCopy{Revision: revision, Entries: []*metapb.MetadataEntry{{Key: checkpointKey}}}
		for _, write := range next.writes {
			result.Entries = append(result.Entries, &metapb.MetadataEntry{Key: string(write.KeyBytes()), Value: write.ValueBytes()})
		}
		return result
	}
	for laterEpoch, isKept := range map[uint64]bool{5: true, 15: false} {
		draft, err := NewRecoveryDraft([]*metapb.MetadataCopy{buildCopy(10, 5)}, []*metapb.MetadataCopy{buildCopy(20, laterEpoch)}, 100)
		require.NoError(t, err)
		request, err := draft.BuildRequest()
		require.NoError(t, err)
		require.Equal(t, isKept, slices.ContainsFunc(request.Entries, func(entry *metapb.MetadataEntry) bool { return entry.Key == checkpointKey }))
	}
}
