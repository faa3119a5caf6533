package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

const (
	// checkpointInterval is also the time within which a session notices a promotion, another mirror, or a new source ID.
	checkpointInterval = time.Second
	// cleanupTimeout bounds each call that follows the end of a session's context.
	cleanupTimeout = 10 * time.Second
)

// session is the copying of one source ID under one write fence of the target.
type session struct {
	mirror         *Mirror
	source, target client.Collection
	producerID     record.ProducerID
	// writer has producerID.
	writer *client.Client
	parts  *partTable
	// writeMutex is held shared during the write of a page, and exclusively while extra keys are checked and deleted.
	writeMutex        sync.RWMutex
	extraKeysPosition atomic.Pointer[string]
	// checkedRetention is the longest retention that raiseRetention has seen. It belongs to the task that checks the source.
	checkedRetention time.Duration
	// lastWriteTime is when the last write to the target succeeded, or when the session began.
	lastWriteTime atomic.Pointer[time.Time]
}

var errGoalReached = errors.New("the session has reached its end")

func (m *Mirror) runSession(ctx context.Context, discardsCheckpoint bool) error {
	source, err := m.waitForSource(ctx)
	if err != nil {
		return err
	}
	if err := requireTombstoneRetention("source", source); err != nil {
		return err
	}
	target, err := m.ensureTarget(ctx, source)
	if err != nil {
		return err
	}
	if m.config.SwitchAlias != "" {
		if hasSwitched(source, target) {
			return m.promoteTarget(ctx, source, target)
		}
		if err := m.checkSwitch(ctx, source, target); err != nil {
			return err
		}
	}
	s := &session{mirror: m, source: source, producerID: record.NewMirrorProducerID()}
	if s.target, err = m.claimTarget(ctx, source, target, s.producerID[:]); err != nil {
		return err
	}
	writerConfig := m.config.Target
	writerConfig.MirrorProducerID = s.producerID
	if s.writer, err = client.New(writerConfig); err != nil {
		return err
	}
	defer s.writer.Close()
	if err := s.loadCheckpoint(ctx, discardsCheckpoint); err != nil {
		return err
	}
	m.session.Store(s)
	if err := s.followSource(ctx); err != nil || m.config.SwitchAlias == "" {
		return err
	}
	return s.completeSwitch(ctx)
}

// waitForSource describes the source. After the first session it waits for a missing one, which a restore or an undrop may bring back.
func (m *Mirror) waitForSource(ctx context.Context) (client.Collection, error) {
	previous := m.session.Load()
	for isReported := false; ; isReported = true {
		if previous != nil {
			if _, err := previous.recordCheckpoint(ctx, nil); err != nil {
				return client.Collection{}, err
			}
		}
		source, err := m.describeCollection(ctx, m.source, m.config.SourceName)
		if !errors.Is(err, client.ErrNotFound) || previous == nil || m.config.UntilCaughtUp || m.config.SwitchAlias != "" {
			return source, err
		}
		if !isReported {
			m.config.Logger.Warn("waiting for the source, which was dropped; the target keeps its rows")
		}
		if err := wait.Sleep(ctx, checkpointInterval); err != nil {
			return source, err
		}
	}
}

// recordCheckpoint stores checkpoint unless it is nil, and returns the stored one.
func (s *session) recordCheckpoint(ctx context.Context, checkpoint *veclogv1.MirrorCheckpoint) (*veclogv1.MirrorCheckpoint, error) {
	request := &veclogv1.RecordMirrorCheckpointRequest{Collection: s.target.Name, ExpectedId: s.target.ID, MirrorProducerId: s.producerID[:], Checkpoint: checkpoint}
	stored, err := retryCall(ctx, s.mirror, "record the checkpoint", func() (*veclogv1.MirrorCheckpoint, error) {
		return s.mirror.target.RecordMirrorCheckpoint(ctx, request)
	})
	if errors.Is(err, client.ErrConflict) {
		return nil, fmt.Errorf("%w: %w", errSuperseded, err)
	}
	return stored, err
}

func (s *session) loadCheckpoint(ctx context.Context, discardsCheckpoint bool) error {
	checkpoint, err := s.recordCheckpoint(ctx, nil)
	if err != nil {
		return err
	}
	// An empty cursor never expires, although its part may have written rows whose tombstones have been dropped since.
	if discardsCheckpoint || len(checkpoint.Cursors) == 0 || slices.Contains(checkpoint.Cursors, "") {
		counted, err := s.mirror.countTargetRows(ctx, s.target)
		if err != nil {
			return err
		}
		partCount := min(cmp.Or(s.mirror.config.PartCount, DefaultPartCount), s.source.ShardCount)
		checkpoint = &veclogv1.MirrorCheckpoint{Cursors: make([]string, partCount)}
		if position, err := token.Decode(counted.Position); err != nil || len(position.Entries) > 0 {
			checkpoint.ExtraKeysPosition = counted.Position
		}
		s.mirror.config.Logger.Info("copying all rows", "source", s.source.Name, "target", s.target.Name, "target_row_count", counted.RowCount)
	} else {
		s.mirror.config.Logger.Info("resuming from the checkpoint", "source", s.source.Name, "target", s.target.Name)
	}
	s.parts = newPartTable(checkpoint.Cursors)
	s.extraKeysPosition.Store(&checkpoint.ExtraKeysPosition)
	s.lastWriteTime.Store(new(time.Now()))
	if err := s.raiseRetention(ctx, s.source); err != nil {
		return err
	}
	_, err = s.copyIndexes(ctx)
	return err
}

func (s *session) saveCheckpoint(ctx context.Context) error {
	_, err := s.recordCheckpoint(ctx, &veclogv1.MirrorCheckpoint{Cursors: s.parts.listCursors(), ExtraKeysPosition: s.getExtraKeysPosition()})
	return err
}

// followSource copies changes until the session has reached the end that the Config names, or has failed.
func (s *session) followSource(ctx context.Context) error {
	tasks, taskCtx := errgroup.WithContext(ctx)
	// A task's error is the cause of taskCtx. Each check has a task of its own, because one cluster can be unreachable alone.
	repeatCheck := func(check func() error) {
		tasks.Go(func() (err error) {
			for err == nil {
				if err = wait.Sleep(taskCtx, checkpointInterval); err == nil {
					err = check()
				}
			}
			return err
		})
	}
	repeatCheck(func() error { return s.saveCheckpoint(taskCtx) })
	repeatCheck(func() error {
		source, err := s.mirror.describeSource(taskCtx, s.mirror.config.SourceName, s.source.ID)
		if err != nil {
			return err
		}
		return s.raiseRetention(taskCtx, source)
	})
	for index := range s.parts.listCursors() {
		s.startPart(taskCtx, tasks, index)
	}
	tasks.Go(func() error { return s.runToGoal(taskCtx) })
	err := tasks.Wait()
	if !errors.Is(err, errSuperseded) {
		saveCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		if saveErr := s.saveCheckpoint(saveCtx); errors.Is(saveErr, errSuperseded) && !errors.Is(err, errGoalReached) {
			// This is the cause of a refused write.
			return saveErr
		} else if saveErr != nil {
			s.mirror.config.Logger.Warn("the next run will repeat the last changes", "error", saveErr)
		}
	}
	if errors.Is(err, errGoalReached) {
		return nil
	}
	return err
}

// runToGoal returns errGoalReached at the end that the Config names, and nil if there is none.
func (s *session) runToGoal(ctx context.Context) error {
	err := s.parts.waitUntilCopied(ctx, s.mirror.startTime)
	if err == nil && s.getExtraKeysPosition() != "" {
		err = s.deleteExtraKeys(ctx)
	}
	if err == nil {
		err = s.copySnapshotSchedule(ctx)
	}
	switch config := s.mirror.config; {
	case err != nil:
		return err
	case config.SwitchAlias != "":
		return cmp.Or(s.retireSource(ctx), errGoalReached)
	case config.UntilCaughtUp:
		return errGoalReached
	}
	return nil
}
