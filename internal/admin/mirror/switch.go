package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// A switch has four steps. It fences the source, copies the source's last changes, retires the source, and then promotes the
// target together with the alias. A rerun continues from any step. Until the third, promoting the source cancels the switch.
//
// Invariant: a source is retired only if its successor has every write that the source has acknowledged. The third step
// therefore requires the epoch of the fence, which every promotion ends:
//
//  1. A mirror fences the source, copies it, and is paused.
//  2. The operator promotes the source, which acknowledges more writes.
//  3. The mirror resumes. If it could retire the source and switch the alias now, those writes would be lost.

const (
	// maxStaleness is the time after which every bounded read sees a write.
	maxStaleness = time.Second
	// maxLagBeforeFence is the time for a round of copying below which the source is fenced at once.
	maxLagBeforeFence = time.Second
)

// hasSwitched reports whether an earlier run has stored the promotion of target.
func hasSwitched(source, target client.Collection) bool {
	isSuccessor := source.ID == target.ID || source.WriteState.Mode == client.Retired && source.WriteState.PeerID == target.ID
	return isSuccessor && target.WriteState.Mode == client.Writable && target.WriteState.Epoch != 0
}

// checkSwitch returns an error if the switch could not be completed, before the source is fenced.
func (m *Mirror) checkSwitch(ctx context.Context, source, target client.Collection) error {
	if state := source.WriteState; state.Mode == client.Standby || state.Mode != client.Writable && state.PeerID != target.ID {
		return fmt.Errorf("source %q is %s with the peer %q (ID %s); a switch to %q needs `veclog collection promote` on the source first",
			source.Name, state.Mode, state.Peer, state.PeerID, target.Name)
	}
	isAvailable, err := m.isAliasAvailable(ctx, source, target)
	if err == nil && !isAvailable {
		return fmt.Errorf("--switch-alias %q is the name of a collection, or an alias of another collection than the source", m.config.SwitchAlias)
	}
	return err
}

// isAliasAvailable reports whether the alias is missing, or names source or target.
func (m *Mirror) isAliasAvailable(ctx context.Context, source, target client.Collection) (bool, error) {
	named, err := m.describeCollection(ctx, m.target, m.config.SwitchAlias)
	if errors.Is(err, client.ErrNotFound) {
		return true, nil
	}
	return named.Name != m.config.SwitchAlias && (named.ID == source.ID || named.ID == target.ID), err
}

// retireSource runs the first three steps. Unless it or another switch succeeds, it leaves the source writable.
func (s *session) retireSource(ctx context.Context) error {
	if s.source.WriteState.Mode == client.Writable {
		if err := s.waitForIndexes(ctx); err != nil {
			return err
		}
		if err := s.waitForLowLag(ctx); err != nil {
			return err
		}
		if err := s.mirror.checkSwitch(ctx, s.source, s.target); err != nil {
			return err
		}
	}
	timeout := cmp.Or(s.mirror.config.FenceTimeout, DefaultFenceTimeout)
	fenceCtx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("the switch has not copied the last changes within --fence-timeout %s", timeout))
	defer cancel()
	_, err := retryCall(fenceCtx, s.mirror, "switch", func() (struct{}, error) { return struct{}{}, s.copyUnderFence(fenceCtx) })
	if err == nil {
		return nil
	}
	if fenceCtx.Err() != nil {
		err = context.Cause(fenceCtx)
	}
	deadline, _ := fenceCtx.Deadline()
	if ctx = context.WithoutCancel(ctx); !errors.Is(err, client.ErrAccessDenied) && (!errors.Is(err, errSuperseded) || !s.waitForEndOfFence(ctx, deadline)) {
		s.cancelSwitch(ctx)
	}
	return err
}

// waitForEndOfFence gives the mirror that has taken over until deadline to continue the switch. It may have no --switch-alias.
func (s *session) waitForEndOfFence(ctx context.Context, deadline time.Time) (hasEnded bool) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return wait.PollUntil(ctx, pollInterval, func() bool {
		source, err := s.mirror.describeSource(ctx, s.source.Name, s.source.ID)
		return errors.Is(err, errSourceReplaced) || err == nil && source.WriteState.Mode != client.Fenced
	}) == nil
}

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

// copyUnderFence continues from the stored state of the source, so it can be repeated after any error.
func (s *session) copyUnderFence(ctx context.Context) error {
	source, err := s.mirror.describeSource(ctx, s.source.Name, s.source.ID)
	if err != nil {
		return err
	}
	state := source.WriteState
	if state.Epoch != s.source.WriteState.Epoch && (state.Mode == client.Writable || state.Mode == client.Standby || state.PeerID != s.target.ID) {
		return fmt.Errorf("another command has made source %q %s, which cancels the switch", source.Name, state.Mode)
	}
	changeSource := func(mode client.WriteMode) (err error) {
		request := &veclogv1.SetWriteStateRequest{Mode: string(mode), Peer: s.target.Name, PeerId: s.target.ID}
		source.WriteState, err = setWriteState(ctx, s.mirror.source, source, request)
		return err
	}
	if state.Mode != client.Retired {
		s.mirror.config.Logger.Info("fencing the source; its writes wait until the switch has ended")
		if err := changeSource(client.Fenced); err != nil {
			return err
		}
	}
	if err := s.parts.waitUntilCopied(ctx, time.Now()); err != nil {
		return err
	}
	// After the retirement only the promotion is left, so the target's cluster must be reachable and this session its owner.
	if err := s.saveCheckpoint(ctx); err != nil || state.Mode == client.Retired {
		return err
	}
	return changeSource(client.Retired)
}

// cancelSwitch makes the source writable, unless it is retired. That also ends any attempt of the fence that is still in transit.
func (s *session) cancelSwitch(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	state, err := retryCall(ctx, s.mirror, "cancel the switch", func() (client.WriteState, error) {
		source, err := s.mirror.describeSource(ctx, s.source.Name, s.source.ID)
		if state := source.WriteState; err != nil || state.Mode != client.Writable && (state.Mode != client.Fenced || state.PeerID != s.target.ID) {
			return state, err
		}
		return setWriteState(ctx, s.mirror.source, source, &veclogv1.SetWriteStateRequest{Mode: string(client.Writable)})
	})
	switch logger := s.mirror.config.Logger; {
	case err != nil:
		logger.Error("the source may still be fenced; run this command again, or cancel the switch with `veclog collection promote`", "source", s.source.Name, "error", err)
	case state.Mode == client.Retired:
		logger.Error("the source is retired and accepts no writes; run this command again to complete the switch", "source", s.source.Name)
	default:
		logger.Warn("the switch is canceled", "source", s.source.Name, "mode", state.Mode)
	}
}

// completeSwitch runs the last step. It ignores an interrupt at first, because no collection accepts writes until it has ended.
func (s *session) completeSwitch(ctx context.Context) error {
	delayedCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(cleanupTimeout, cancel) })()
	// A read through the alias ignores the source's tokens, so a client sees its own last write only once every read does.
	err := wait.Sleep(delayedCtx, time.Until(s.lastWriteTime.Load().Add(maxStaleness)))
	if err == nil {
		err = s.mirror.promoteTarget(delayedCtx, s.source, s.target)
	}
	if err != nil {
		return fmt.Errorf("source %q is retired; run this command again to complete the switch: %w", s.source.Name, err)
	}
	return nil
}

// promoteTarget promotes target if it still has the described write state, and repeats a promotion that is already stored.
// It sets the alias in the same step.
func (m *Mirror) promoteTarget(ctx context.Context, source, target client.Collection) error {
	_, err := retryCall(ctx, m, "promote the target", func() (state client.WriteState, _ error) {
		current, err := m.describeCollection(ctx, m.target, target.Name)
		if err != nil {
			return state, err
		}
		if current.WriteState.Mode == client.Writable {
			target.WriteState = current.WriteState
		}
		isAvailable, err := m.isAliasAvailable(ctx, source, target)
		if err != nil {
			return state, err
		} else if !isAvailable {
			return state, fmt.Errorf("alias %q has been switched to another collection", m.config.SwitchAlias)
		}
		return setWriteState(ctx, m.target, target, &veclogv1.SetWriteStateRequest{Mode: string(client.Writable), SwitchAlias: m.config.SwitchAlias})
	})
	return err
}
