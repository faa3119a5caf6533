package shardowner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

// schedule interleaves the actions of several epochs of one shard at random.
type schedule struct {
	*fixture
	random   *rand.Rand
	keyCount int
	// machines ends with the current owner. The others are deposed, but may not know.
	machines []*Machine
	pending  []*pendingAction
}

type pendingAction struct {
	*Action
	machine  *Machine
	executed bool
	err      error
	// remainingDelay is how many more times the schedule passes over the action.
	remainingDelay int
}

func (s *schedule) runStep() {
	m := s.machines[max(0, len(s.machines)-1-s.random.IntN(5)/2)]
	switch choice := s.random.IntN(100); {
	case choice < 1:
		s.machines = append(s.machines, s.fenceShard())
	case choice < 10:
		s.writeKeys(fmt.Sprintf([]string{"key-%03d", "key-%03d", "-key-%03d"}[s.random.IntN(3)], s.random.IntN(s.keyCount)))
	case choice < 20:
		s.now = s.now.Add(time.Duration(s.random.IntN(20)) * time.Second)
	case choice < 50:
		s.deliverRecord(m)
	case len(s.pending) > 0:
		s.advanceAction(s.random.IntN(len(s.pending)))
	}
	for _, action := range m.Poll(s.now) {
		s.pending = append(s.pending, &pendingAction{Action: action, machine: m, remainingDelay: s.drawDelay()})
	}
}

func (s *schedule) drawDelay() int { return max(0, s.random.IntN(300)-270) }

func (s *schedule) advanceAction(index int) {
	action := s.pending[index]
	if action.remainingDelay--; action.remainingDelay >= 0 {
		return
	}
	if s.random.IntN(10) == 0 {
		action.executed, action.err = true, errTimeout
	}
	if action.executed {
		action.machine.Complete(s.now, action.Action, action.err)
		s.pending = slices.Delete(s.pending, index, index+1)
		return
	}
	action.executed, action.err, action.remainingDelay = true, s.executeAction(action.Action), s.drawDelay()
	if action.Kind == Commit || action.Kind == Collect {
		s.requireManifestMatchesLog(s.committed)
		s.requireBucketRestoresLog()
	}
}

func (f *fixture) requireBucketRestoresLog() {
	segments, err := f.getObjects().RecoverSegments(f.Context())
	require.NoError(f, err)
	recovered := manifest.Manifest{Segments: segments}
	if len(segments) > 0 {
		recovered.Checkpoint = segments[len(segments)-1].End
	}
	require.NoError(f, recovered.Validate())
	require.GreaterOrEqual(f, recovered.Checkpoint, f.committed.Checkpoint)
	f.requireManifestMatchesLog(recovered)
}

func TestRandomSchedulesKeepTheBucketRestorable(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := &schedule{fixture: newCompactingFixture(t, 3), random: rand.New(rand.NewPCG(seed, 0))}
			// Small rows are merged for their segment count, and large rows rewritten for their space.
			s.config.Dimension = []int{2, 128, 2048}[seed%3]
			// With many keys the first segment grows, so that merges leave it out and must keep tombstones.
			s.keyCount = []int{6, 100}[seed%2]
			s.config.Compaction.PurgeDelay = time.Duration(1+s.random.IntN(10)) * time.Minute
			s.config.Garbage = GarbageConfig{IdleInterval: 20 * time.Second}
			s.machines = []*Machine{s.fenceShard()}
			for range 3000 {
				s.runStep()
			}
			for _, m := range s.machines {
				m.Close()
			}
			s.advanceClock(s.fenceShard(), 11*time.Minute)
			s.requireCheckpoint(uint64(len(s.rows)))
			s.requireNoGarbage()
			require.Positive(t, s.environment.Counters.Compactions.Load())
			live := map[string]bool{}
			for _, row := range s.rows {
				live[string(row.Key)] = !row.Deleted
			}
			for key, expected := range live {
				require.Equal(t, expected, s.isTextStored(key), key)
				if !expected {
					delete(live, key)
				}
			}
			require.EqualValues(t, len(live), compaction.SumRowCounts(s.committed.Segments), "no replaced row remains")
		})
	}
}
