package diskcheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// newReinstatement returns the check of a node that has run on three stores, and starts on the second, storeID, again.
func newReinstatement(storeID uint64) *Check {
	return &Check{Registered: &metapb.LogDisk{
		StoreId: storeID + 1, Generation: 3, HighestEarlierGeneration: 2, EarlierCollectionIds: []uint64{10, 11},
		Replaced: &metapb.LogDisk{StoreId: storeID, Generation: 2, EarlierCollectionIds: []uint64{10}}, ReplacedSyncCounter: 5,
	}, PlacedIDs: []uint64{10, 11, 12}}
}

func TestOnlyARecordOfTheSuccessorPreventsAReinstatement(t *testing.T) {
	identity := logstore.Identity{ClusterID: "cluster", StoreID: 2, SyncCounter: 5}
	for recordedStoreID, expected := range []error{nil, nil, nil, ErrOldDisk} {
		err := CompareWitness(newReinstatement(2).DescribeStart(identity), "peer", &peerpb.SyncCounter{StoreId: uint64(recordedStoreID), Value: 5})
		require.ErrorIs(t, err, expected, "the peer recorded store %d", recordedStoreID)
	}
}

func TestReinstatedDiskCreatesTheInitialVotersThatNoOtherDiskCouldHave(t *testing.T) {
	store, err := logstore.Open(logstore.Config{Directory: t.TempDir(), FileSize: 1 << 20})
	require.NoError(t, err)
	defer store.Close()
	disk := newReinstatement(store.GetIdentity().StoreID).DescribeDisk(store)
	require.EqualValues(t, 2, disk.Generation)
	require.Equal(t, []uint64{10, 12}, disk.EarlierCollectionIds)
}
