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

// A replaced process that lacks the meta nodes keeps sending the counter of store 2, after its successor on store 3 has sent its own.
func TestReplacedProcessHidesNoCounterOfItsSuccessor(t *testing.T) {
	store, err := logstore.Open(logstore.Config{Directory: t.TempDir(), FileSize: 1 << 20})
	require.NoError(t, err)
	defer store.Close()
	var counters, restarted Counters
	require.NoError(t, counters.Load(nil, "peer"))
	counters.Attach(store)
	for value := range uint64(10) {
		counters.Record("node", &peerpb.SyncCounter{StoreId: 3, Value: value})
		counters.Record("node", &peerpb.SyncCounter{StoreId: 2, Value: 5})
	}
	require.NoError(t, restarted.Load(store.GetMetadata(), "peer"))
	compareStart := func(storeID, syncCounter uint64) error {
		return CompareWitness(newReinstatement(2).DescribeStart(logstore.Identity{StoreID: storeID, SyncCounter: syncCounter}), "peer", restarted.Get("node"))
	}
	require.NoError(t, compareStart(3, 9))
	require.ErrorIs(t, compareStart(3, 8), ErrOldDisk, "an old copy of the successor's disk")
	require.ErrorIs(t, compareStart(2, 5), ErrOldDisk, "the replaced disk")
}
