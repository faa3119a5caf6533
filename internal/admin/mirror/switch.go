package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
)

// A switch first checks and prepares all that it can while the source accepts writes. It then fences the source, copies and flushes
// the last changes, and commits. Within one cluster the commit is a single call. Between clusters it is the retirement of the
// source, which the promotion of the target follows (successor.go). Until the commit, promoting the source cancels the switch,
// and the source's cluster does that by itself after the fence timeout.
//
// Invariant: a source is retired only if its successor has every write that the source has acknowledged. The commit
// therefore requires the epoch of the fence, which every promotion ends:
//
//  1. A mirror fences the source, copies it, and is paused.
//  2. The source is promoted, and acknowledges more writes.
//  3. The mirror resumes. If it could retire the source and switch the alias now, those writes would be lost.

const (
	// maxStaleness is the time after which every bounded read sees a write.
	maxStaleness = time.Second
	// maxLagBeforeFence is the time for a round of copying below which the source is fenced at once.
	maxLagBeforeFence = time.Second
)

// sourceFence is the attempt of one session to stop the writes of its source.
type sourceFence struct {
	deadline time.Time
	// source is the last description of the source. It has the session's fence once isCommitted is set.
	source                     client.Collection
	isCommitted, isSourceLocal bool
}

func (m *Mirror) getFenceTimeout() time.Duration {
	return cmp.Or(m.config.FenceTimeout, DefaultFenceTimeout)
}

// checkSwitch returns the errors that a switch would otherwise meet under the fence, and whether source is in the target's cluster.
func (m *Mirror) checkSwitch(ctx context.Context, source, target client.Collection) (isSourceLocal bool, _ error) {
	parsedSource, parsedTarget, err := parseCollections(source, target)
	if err == nil {
		_, err = writestate.Fence(parsedSource, parsedTarget, 0)
	}
	if err != nil {
		return false, err
	}
	request := m.buildSwitchRequest(source, target)
	request.ValidateOnly = true
	response, err := retryCall(ctx, m, "check the switch", func() (*veclogv1.CompleteSwitchResponse, error) { return m.target.CompleteSwitch(ctx, request) })
	if status.Code(err) == codes.Unimplemented {
		return false, fmt.Errorf("--switch-alias needs feature version 6 in the target's cluster; upgrade it first: %w", err)
	}
	return response.GetIsSourceLocal(), err
}

func (m *Mirror) buildSwitchRequest(source, target client.Collection) *veclogv1.CompleteSwitchRequest {
	return &veclogv1.CompleteSwitchRequest{
		Collection: target.Name, ExpectedId: target.ID, ExpectedEpoch: target.WriteState.Epoch, Source: encodeCollection(source), Alias: m.config.SwitchAlias,
	}
}

// prepareSwitch returns nil once the source is fenced and the target can replace it. endSwitch must follow, also after an error.
func (s *session) prepareSwitch(ctx context.Context) error {
	// This flush leaves little for the one under the fence.
	for _, step := range []func(context.Context) error{s.waitForIndexes, s.flushTarget, s.waitForLowLag} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	source, err := s.describeSource(ctx)
	if err != nil {
		return err
	}
	isSourceLocal, err := s.mirror.checkSwitch(ctx, source, s.target)
	if err != nil {
		return err
	}
	s.fence = &sourceFence{deadline: time.Now().Add(s.mirror.getFenceTimeout()), source: source, isSourceLocal: isSourceLocal}
	return s.runUnderFence(ctx, s.copyUnderFence)
}

// runUnderFence gives step the deadline of the fence.
func (s *session) runUnderFence(ctx context.Context, step func(context.Context) error) error {
	cause := fmt.Errorf("the switch has not copied and flushed the last changes within --fence-timeout %s", s.mirror.getFenceTimeout())
	ctx, cancel := context.WithDeadlineCause(ctx, s.fence.deadline, cause)
	defer cancel()
	if err := step(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (s *session) flushTarget(ctx context.Context) error { return s.mirror.flushTarget(ctx, s.target) }

// waitForLowLag returns once a round of copying is short, or no shorter than the round before it.
func (s *session) waitForLowLag(ctx context.Context) error {
	for previous := time.Duration(0); ; {
		startTime := time.Now()
		err := s.parts.waitUntilCopied(ctx, startTime)
		duration := time.Since(startTime)
		if err != nil || duration < maxLagBeforeFence || previous != 0 && duration >= previous {
			return err
		}
		previous = duration
	}
}

func (s *session) copyUnderFence(ctx context.Context) error {
	s.mirror.config.Logger.Info("fencing the source; its writes wait until the switch has ended")
	if err := s.fenceSource(ctx); err != nil {
		return err
	}
	if err := s.parts.waitUntilCopied(ctx, time.Now()); err != nil {
		return err
	}
	steps, stepCtx := errgroup.WithContext(ctx)
	// A flush of the source may have confirmed any of the copied rows.
	steps.Go(func() error { return s.flushTarget(stepCtx) })
	steps.Go(func() error { return s.waitForIndexes(stepCtx) })
	steps.Go(func() error { return s.verifyCheckpoint(stepCtx) })
	if err := steps.Wait(); err != nil {
		return err
	}
	// Between clusters only the promotion follows the commit, so the target must be reachable and this session its owner.
	return s.saveCheckpoint(ctx)
}

// fenceSource replaces the fence of an earlier switch to the same target, which can then no longer commit.
func (s *session) fenceSource(ctx context.Context) error {
	fence := s.fence
	for {
		request := &veclogv1.SetWriteStateRequest{
			Mode: string(client.Fenced), Peer: s.target.Name, PeerId: s.target.ID, FenceTimeout: durationpb.New(s.mirror.getFenceTimeout()),
		}
		state, err := retryCall(ctx, s.mirror, "fence the source", func() (client.WriteState, error) {
			return setWriteState(ctx, s.mirror.source, fence.source, request)
		})
		if err == nil {
			fence.source.WriteState, fence.isCommitted = state, true
			return nil
		} else if !errors.Is(err, client.ErrConflict) {
			return err
		}
		// An earlier attempt, another switch or the fence timeout has changed the epoch. The cluster refuses any other mode again.
		current, describeErr := s.describeSource(ctx)
		if describeErr != nil || current.WriteState.Epoch == fence.source.WriteState.Epoch {
			return cmp.Or(describeErr, err)
		}
		fence.source = current
	}
}

// endSwitch commits the switch if copyErr, the result of followSource, is nil. Unless the source is then retired, it cancels the switch.
func (s *session) endSwitch(ctx context.Context, copyErr error) error {
	err := copyErr
	if err == nil {
		err = s.runUnderFence(ctx, s.commitSwitch)
	}
	mayBeFenced := s.fence != nil && (s.fence.isCommitted || !errors.Is(err, client.ErrAccessDenied))
	if err != nil && (!mayBeFenced || !s.cancelSwitch(ctx)) {
		s.releaseTarget(ctx)
		return err
	}
	return s.mirror.finishSwitch(ctx, s.source, s.target, s.getVisibilityTime(), err == nil && s.fence.isSourceLocal)
}

// getVisibilityTime returns the time from which every read of the target sees the copied writes. No read through the alias may
// reach the target earlier, because it ignores the source's tokens and could return to an earlier state.
func (s *session) getVisibilityTime() time.Time { return s.lastWriteTime.Load().Add(maxStaleness) }

func (s *session) commitSwitch(ctx context.Context) error {
	m, source := s.mirror, s.fence.source
	if !s.fence.isSourceLocal {
		_, err := retryCall(ctx, m, "retire the source", func() (client.WriteState, error) { return m.retireSource(ctx, source, s.target, true) })
		return err
	}
	if err := wait.Sleep(ctx, time.Until(s.getVisibilityTime())); err != nil {
		return err
	}
	_, err := retryCall(ctx, m, "complete the switch", func() (*veclogv1.CompleteSwitchResponse, error) {
		return m.target.CompleteSwitch(ctx, m.buildSwitchRequest(source, s.target))
	})
	return err
}

// cancelSwitch makes the source writable, unless another command has changed it, and so ends every attempt that is still in transit.
// It reports whether the source turns out to be retired in favor of the target.
func (s *session) cancelSwitch(ctx context.Context) (isRetired bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	for logger := s.mirror.config.Logger; ; {
		source, err := s.mirror.describeCollectionWithID(ctx, s.mirror.source, s.source)
		state := source.WriteState
		isFenced, isUnchanged := state.Mode == client.Fenced && state.PeerID == s.target.ID, state.Epoch == s.fence.source.WriteState.Epoch
		// fenceSource may have described the state of another command, such as a demotion, so an equal epoch is not sufficient.
		if err == nil && (isFenced && (isUnchanged || !s.fence.isCommitted) || state.Mode == client.Writable && isUnchanged) {
			state, err = setWriteState(ctx, s.mirror.source, source, &veclogv1.SetWriteStateRequest{Mode: string(client.Writable)})
		}
		switch {
		case ctx.Err() == nil && (isRetryable(err) || errors.Is(err, client.ErrConflict)) && wait.Sleep(ctx, pollInterval) == nil:
			continue
		case err != nil:
			logger.Error("a fence of the source lasts until its timeout; if `veclog status` then reports the switch, run this command again",
				"source", s.source.Name, "error", err)
		case state.Mode == client.Retired && state.PeerID == s.target.ID:
			return true
		default:
			logger.Warn("the switch is canceled", "source", s.source.Name, "mode", state.Mode)
		}
		return false
	}
}

// releaseTarget lets a mirror without a switch claim the target at once, instead of after writestate.MirrorTimeout.
func (s *session) releaseTarget(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	request := &veclogv1.SetWriteStateRequest{Mode: string(client.Standby), Peer: s.target.WriteState.Peer, PeerId: s.source.ID, MirrorProducerId: s.producerID[:]}
	if _, err := setWriteState(ctx, s.mirror.target, s.target, request); err != nil && !errors.Is(err, client.ErrConflict) {
		s.mirror.config.Logger.Warn("the target may still be reserved for this switch", "timeout", writestate.MirrorTimeout, "error", err)
	}
}
