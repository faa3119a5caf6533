package mirror

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// The target's cluster may return to old copies of its disks while a session runs. A session is the target's only writer, and each
// written row takes one log position, so the sum of the target's heads shows such a loss, also after further writes.
//
// Invariant: a checkpoint is stored only if the target had every row before it, and is discarded once a row is missing. Otherwise:
//
//  1. The target's disks are copied. The session copies 100 more rows.
//  2. The target returns to those copies, with the checkpoint before the 100 rows.
//  3. The session overwrites that checkpoint, and never copies the rows again.
//
// The loss may follow the last verification, so a stored checkpoint has the expected sum, and the next session verifies it again.

var errTargetRolledBack = errors.New("the target has lost rows that it had acknowledged")

// positionLedger predicts the sum of the target's heads. It is safe for concurrent use.
type positionLedger struct {
	mutex sync.Mutex
	// The sum is at least minSum. It is at most maxSum, unless a repeated write has been applied twice.
	minSum, maxSum uint64
}

func (l *positionLedger) raiseBounds(minIncrease, maxIncrease uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.minSum, l.maxSum = l.minSum+minIncrease, l.maxSum+maxIncrease
}

func (l *positionLedger) getBounds() (minSum, maxSum uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.minSum, l.maxSum
}

// verifyCheckpoint makes the session's progress the next checkpoint to be stored, or fails with errTargetRolledBack.
func (s *session) verifyCheckpoint(ctx context.Context) error {
	s.verificationMutex.Lock()
	defer s.verificationMutex.Unlock()
	if s.isTargetRolledBack.Load() {
		return errTargetRolledBack
	}
	checkpoint := &veclogv1.MirrorCheckpoint{Cursors: s.parts.listCursors(), ExtraKeysPosition: s.getExtraKeysPosition()}
	minSum, _ := s.positions.getBounds()
	counted, err := s.mirror.countTargetRows(ctx, s.target)
	if err != nil {
		return err
	}
	sum, err := sumPositions(counted.Position)
	if err != nil {
		return err
	}
	if sum < minSum {
		s.isTargetRolledBack.Store(true)
		// An empty cursor makes the next session copy all rows.
		s.checkpoint.Store(&veclogv1.MirrorCheckpoint{Cursors: []string{""}})
		return fmt.Errorf("%w: the logs of %q have %d positions, expected at least %d", errTargetRolledBack, s.target.Name, sum, minSum)
	}
	// Unaccounted positions would hide a later loss of as many rows.
	if _, maxSum := s.positions.getBounds(); sum > maxSum {
		s.positions.raiseBounds(sum-maxSum, sum-maxSum)
	}
	s.checkpoint.Store(checkpoint)
	return nil
}

func sumPositions(positionToken string) (sum uint64, _ error) {
	position, err := token.Decode(positionToken)
	for _, entry := range position.Entries {
		sum += entry.Position
	}
	return sum, err
}
