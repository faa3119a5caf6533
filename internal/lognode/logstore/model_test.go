package logstore

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal/crashfs"
)

type modelEntry struct {
	Term uint64
	Data string
}

// modelGroup omits the commit index, which the store may lose.
type modelGroup struct {
	ReplicaID, Term, Vote, SnapshotIndex uint64
	Snapshot                             modelEntry
	Entries                              []modelEntry
}

type modelState map[shard.GroupID]modelGroup

func readState(t *testing.T, store *Store) modelState {
	state := modelState{}
	for _, group := range store.ListGroups() {
		hardState, _, err := group.InitialState()
		require.NoError(t, err)
		snapshot, err := group.Snapshot()
		require.NoError(t, err)
		model := modelGroup{
			ReplicaID: group.ReplicaID(), Term: hardState.GetTerm(), Vote: hardState.GetVote(),
			SnapshotIndex: snapshot.GetMetadata().GetIndex(),
			Snapshot:      modelEntry{snapshot.GetMetadata().GetTerm(), string(snapshot.GetData())},
		}
		lastIndex, _ := group.LastIndex()
		entries, err := group.Entries(model.SnapshotIndex+1, lastIndex+1, math.MaxUint64)
		require.NoError(t, err)
		for _, entry := range entries {
			model.Entries = append(model.Entries, modelEntry{entry.GetTerm(), string(entry.GetData())})
		}
		state[group.ID()] = model
	}
	return state
}

// modelDriver applies random operations to a store and to its model.
type modelDriver struct {
	random *rand.Rand
	store  *Store
	groups map[shard.GroupID]*Group
	// history holds the state after each operation. Recovery must yield one of history[durableIndex:].
	history      []modelState
	durableIndex atomic.Int64
	retiresFiles bool
}

func (d *modelDriver) generateData() string {
	return strings.Repeat(fmt.Sprint(d.random.Uint32()), d.random.IntN(1+d.random.IntN(150)))
}

func (d *modelDriver) runOperation() error {
	state := maps.Clone(d.history[len(d.history)-1])
	// Low indexes are busy, and high ones are idle for long enough to be copied forward.
	id := shard.GroupID{Collection: 7, Index: uint32(d.random.IntN(1 + d.random.IntN(1+d.random.IntN(6))))}
	model, exists := state[id]
	var err error
	switch choice := d.random.IntN(100); {
	case !exists || choice == 99:
		state[id] = modelGroup{ReplicaID: d.random.Uint64()}
		d.groups[id], err = d.store.CreateGroup(id, state[id].ReplicaID, nil)
	case choice < 3:
		d.store.DeleteGroup(d.groups[id])
		d.installSnapshot(d.groups[id], model) // It must be ignored.
		delete(state, id)
	case choice < 8:
		state[id] = d.installSnapshot(d.groups[id], model)
	case choice < 30 && len(model.Entries) > 0:
		state[id], err = d.truncateLog(d.groups[id], model)
	default:
		state[id] = d.appendEntries(d.groups[id], model)
	}
	d.history = append(d.history, state)
	index := int64(len(d.history) - 1)
	d.store.Append(nil, func(err error) {
		if err == nil {
			d.durableIndex.Store(index)
		}
	})
	return err
}

func (d *modelDriver) appendEntries(group *Group, model modelGroup) modelGroup {
	update := Update{Group: group}
	keptCount := len(model.Entries)
	if d.random.IntN(5) == 0 {
		model.Term, model.Vote = model.Term+1, d.random.Uint64N(4)
		update.HardState = HardState{Term: model.Term, Vote: model.Vote, Commit: model.SnapshotIndex}
		keptCount = d.random.IntN(keptCount + 1)
	}
	model.Entries = slices.Clone(model.Entries[:keptCount])
	for range 1 + d.random.IntN(3) {
		data := d.generateData()
		model.Entries = append(model.Entries, modelEntry{model.Term, data})
		update.Entries = append(update.Entries, newEntry(model.SnapshotIndex+uint64(len(model.Entries)), model.Term, data))
	}
	d.store.Append([]Update{update}, nil)
	return model
}

func (d *modelDriver) installSnapshot(group *Group, model modelGroup) modelGroup {
	staleIndex := model.SnapshotIndex + 1
	model.SnapshotIndex += 2 + d.random.Uint64N(5)
	model.Snapshot, model.Entries = modelEntry{model.Term, d.generateData()}, nil
	d.store.Append([]Update{{Group: group, Snapshot: newSnapshot(model.SnapshotIndex, model.Term, model.Snapshot.Data)}}, nil)
	// This fails if the entry is not durable yet, and must have no effect otherwise.
	_ = group.Truncate(staleIndex, nil, []byte("stale"))
	return model
}

func (d *modelDriver) truncateLog(group *Group, model modelGroup) (modelGroup, error) {
	if err := d.store.Sync(); err != nil {
		return model, err
	}
	count := 1 + d.random.IntN(len(model.Entries))
	model.SnapshotIndex += uint64(count)
	model.Snapshot = modelEntry{model.Entries[count-1].Term, d.generateData()}
	model.Entries = append([]modelEntry(nil), model.Entries[count:]...)
	return model, group.Truncate(model.SnapshotIndex, nil, []byte(model.Snapshot.Data))
}

// runUntilPowerLoss runs operations while another goroutine reclaims space.
func (d *modelDriver) runUntilPowerLoss(t *testing.T) {
	for _, group := range d.store.ListGroups() {
		d.groups[group.ID()] = group
	}
	var reclaimer sync.WaitGroup
	for step := 0; d.store.Err() == nil; step++ {
		if err := d.runOperation(); err != nil {
			require.ErrorIs(t, err, crashfs.ErrPowerLoss)
		}
		if step%16 == 0 {
			reclaimer.Wait()
			var overdueEnd uint32
			if d.retiresFiles && step%48 == 0 {
				overdueEnd = min(d.store.log.RetireFiles(), d.store.GetUsage().ActiveFile+1)
			}
			reclaimer.Go(func() { _ = d.store.reclaimSpace(overdueEnd) })
		}
	}
	reclaimer.Wait()
	require.ErrorIs(t, d.store.Close(), crashfs.ErrPowerLoss)
}

func TestRecoveryAfterPowerLossMatchesModel(t *testing.T) { checkRecoveryAgainstModel(t, false) }

func TestRecoveryWhileFilesAreRetiredMatchesModel(t *testing.T) { checkRecoveryAgainstModel(t, true) }

func checkRecoveryAgainstModel(t *testing.T, retiresFiles bool) {
	var copiedBytes int64
	for seed := range uint64(30) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 0)), crashfs.New()
		candidates := []modelState{{}}
		for range 12 {
			store := openStore(t, Config{FileSystem: fileSystem, CacheBytes: 1 + random.Int64N(2)*(4<<20)})
			state := readState(t, store)
			if !slices.ContainsFunc(candidates, func(candidate modelState) bool { return reflect.DeepEqual(candidate, state) }) {
				require.Equal(t, candidates[0], state, "seed %d: the recovered state is neither the acknowledged nor a later one", seed)
			}
			driver := &modelDriver{random: random, store: store, groups: map[shard.GroupID]*Group{}, history: []modelState{state}, retiresFiles: retiresFiles}
			fileSystem.LosePowerAfter(random.IntN(300))
			driver.runUntilPowerLoss(t)
			copiedBytes += store.GetUsage().CopiedBytes
			candidates = driver.history[driver.durableIndex.Load():]
			fileSystem = fileSystem.Crash(random, []float64{0, 0.5, 0.9, 1}[random.IntN(4)])
		}
	}
	require.Greater(t, copiedBytes, int64(100_000), "the test must exercise copy-forward")
}
