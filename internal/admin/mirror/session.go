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
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

const (
	// checkpointInterval is also the time within which a session notices a promotion, another mirror, or a new source ID.
	checkpointInterval = time.Second
	// settingsInterval separates the comparisons of the indexes and the snapshot schedule.
	settingsInterval = 5 * time.Second
	// cleanupTimeout bounds each call that follows the end of a session's context.
	cleanupTimeout = 10 * time.Second
)

// session is the copying of one source ID under one write fence of the target.
type session struct {
	mirror         *Mirror
	source, target client.Collection
	// sourceName resolves to source. It may be an alias, which is all that the API key needs to cover.
	sourceName string
	producerID record.ProducerID
	// writer has producerID.
	writer *client.Client
	parts  *partTable
	// writeMutex is held shared during the write of a page, and exclusively while extra keys are checked and deleted.
	writeMutex        sync.RWMutex
	extraKeysPosition atomic.Pointer[string]
	// verificationMutex is held during verifyCheckpoint, which sets checkpoint and isTargetRolledBack.
	verificationMutex  sync.Mutex
	positions          positionLedger
	checkpoint         atomic.Pointer[veclogv1.MirrorCheckpoint]
	isTargetRolledBack atomic.Bool
	// settingsMutex is held during copySettings.
	settingsMutex   sync.Mutex
	scheduleWarning sync.Once
	// hasImportHistory is set once the target has the source's import history, through lastImportRunID.
	hasImportHistory bool
	lastImportRunID  uint64
	// hasFailed is set once the session has met an error that ends the command.
	hasFailed atomic.Bool
	// fence is nil until a switch tries to fence the source. It belongs to runToGoal until followSource has returned.
	fence *sourceFence
	// lastWriteTime is when the last write to the target succeeded, or when the session began.
	lastWriteTime atomic.Pointer[time.Time]
}

var errGoalReached = errors.New("the session has reached its end")

func (m *Mirror) runSession(ctx context.Context, discardsCheckpoint bool) (err error) {
	s := &session{mirror: m, producerID: record.NewMirrorProducerID()}
	if err := s.describeCollections(ctx); err != nil {
		return err
	}
	if m.config.SwitchAlias != "" {
		if isCommitted, err := s.resumeSwitch(ctx); isCommitted {
			return err
		}
		if _, err := m.checkSwitch(ctx, s.source, s.target); err != nil {
			return err
		}
	}
	if err := s.claimTarget(ctx); err != nil {
		return err
	}
	if err = s.copySource(ctx, discardsCheckpoint); m.config.SwitchAlias == "" {
		return err
	}
	return s.endSwitch(ctx, err)
}

// resumeSwitch reports whether an earlier run has committed the switch, and then finishes it.
func (s *session) resumeSwitch(ctx context.Context) (isCommitted bool, _ error) {
	m, state := s.mirror, s.source.WriteState
	switch {
	case state.Mode == client.Retired && state.PeerID == s.target.ID:
		return true, m.finishSwitch(ctx, s.source, s.target, time.Now().Add(maxStaleness), false)
	case s.source.ID == s.target.ID && s.sourceName == m.config.SwitchAlias && s.sourceName != s.target.Name &&
		state.Mode == client.Writable && len(s.target.PredecessorIDs) > 0:
		// The command names its source by the alias that has moved.
		return true, m.finishSwitch(ctx, s.source, s.target, time.Time{}, true)
	}
	return false, nil
}

// copySource follows the source once the session has claimed its target.
func (s *session) copySource(ctx context.Context, discardsCheckpoint bool) (err error) {
	m := s.mirror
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
	return s.followSource(ctx)
}

// isStalled reports whether the target receives no changes from some part. A mirror that a supervisor keeps restarting, and that
// fails each time, thus stays reported as stopped.
func (s *session) isStalled() bool {
	advanceTime := s.parts.getAdvanceTime()
	if advanceTime.IsZero() && !s.target.WriteState.IsMirrorStopped {
		advanceTime = s.parts.creationTime
	}
	return s.hasFailed.Load() || time.Since(advanceTime) >= writestate.MirrorTimeout
}

// recordCheckpoint stores checkpoint unless it is nil, and returns the stored one.
func (s *session) recordCheckpoint(ctx context.Context, checkpoint *veclogv1.MirrorCheckpoint) (*veclogv1.MirrorCheckpoint, error) {
	request := &veclogv1.RecordMirrorCheckpointRequest{
		Collection: s.target.Name, ExpectedId: s.target.ID, MirrorProducerId: s.producerID[:], Checkpoint: checkpoint.CloneVT(),
	}
	stored, err := retryCall(ctx, s.mirror, "record the checkpoint", func() (*veclogv1.MirrorCheckpoint, error) {
		if checkpoint != nil {
			request.IsStalled = s.isStalled()
			request.Checkpoint.MinPositionSum, _ = s.positions.getBounds()
		}
		stored, err := s.mirror.target.RecordMirrorCheckpoint(ctx, request)
		if checkpoint != nil && isUnknownField(err) {
			request.IsStalled, request.Checkpoint.MinPositionSum = false, 0
			return s.mirror.target.RecordMirrorCheckpoint(ctx, request)
		}
		return stored, err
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
		s.positions.raiseBounds(checkpoint.MinPositionSum, checkpoint.MinPositionSum)
		s.mirror.config.Logger.Info("resuming from the checkpoint", "source", s.source.Name, "target", s.target.Name)
	}
	s.parts = newPartTable(checkpoint.Cursors)
	s.extraKeysPosition.Store(&checkpoint.ExtraKeysPosition)
	s.lastWriteTime.Store(new(time.Now()))
	if err := s.verifyCheckpoint(ctx); errors.Is(err, errTargetRolledBack) {
		// The rows of the next session would hide the loss from a later one that still finds the stored checkpoint.
		return cmp.Or(s.saveCheckpoint(ctx), err)
	} else if err != nil {
		return err
	}
	_, err = s.copySettings(ctx)
	return err
}

// saveCheckpoint stores the last verified checkpoint. It needs no query node of the target, because it also shows that the mirror runs.
func (s *session) saveCheckpoint(ctx context.Context) error {
	_, err := s.recordCheckpoint(ctx, s.checkpoint.Load())
	return err
}

// saveLastCheckpoint follows the end of the session's tasks.
func (s *session) saveLastCheckpoint(ctx context.Context) error {
	verifyCtx, cancelVerification := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout/2)
	defer cancelVerification()
	saveCtx, cancelSave := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancelSave()
	verifyErr := s.verifyCheckpoint(verifyCtx)
	return cmp.Or(s.saveCheckpoint(saveCtx), verifyErr)
}

// followSource copies changes until the session has reached the end that the Config names, or has failed.
func (s *session) followSource(ctx context.Context) error {
	tasks, taskCtx := errgroup.WithContext(ctx)
	// A task's error is the cause of taskCtx. Each check has a task of its own, because one cluster can be unreachable alone.
	repeatCheck := func(interval time.Duration, check func() error) {
		tasks.Go(func() (err error) {
			for err == nil {
				if err = wait.Sleep(taskCtx, interval); err == nil {
					err = check()
				}
			}
			return err
		})
	}
	repeatCheck(checkpointInterval, func() error { return s.verifyCheckpoint(taskCtx) })
	repeatCheck(checkpointInterval, func() error { return s.saveCheckpoint(taskCtx) })
	repeatCheck(checkpointInterval, func() error {
		source, err := s.describeSource(taskCtx)
		if err != nil || source.TombstoneRetention <= s.source.TombstoneRetention {
			return err
		}
		return s.raiseRetention(taskCtx, source)
	})
	repeatCheck(settingsInterval, func() error {
		_, err := s.copySettings(taskCtx)
		return err
	})
	for index := range s.parts.listCursors() {
		s.startPart(taskCtx, tasks, index)
	}
	tasks.Go(func() error { return s.runToGoal(taskCtx) })
	err := tasks.Wait()
	s.hasFailed.Store(ctx.Err() == nil && !errors.Is(err, errGoalReached) && !needsNewSession(err))
	if !errors.Is(err, errSuperseded) {
		if saveErr := s.saveLastCheckpoint(ctx); errors.Is(saveErr, errSuperseded) && !errors.Is(err, errGoalReached) {
			// This is the cause of a refused write.
			return saveErr
		} else if saveErr != nil && !errors.Is(saveErr, errTargetRolledBack) {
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
		_, err = s.copySettings(ctx)
	}
	switch config := s.mirror.config; {
	case err != nil:
		return err
	case config.SwitchAlias != "":
		return cmp.Or(s.prepareSwitch(ctx), errGoalReached)
	case config.UntilCaughtUp:
		return cmp.Or(s.verifyCheckpoint(ctx), errGoalReached)
	}
	return nil
}
