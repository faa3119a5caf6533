package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// finishSwitch runs the steps that follow the retirement of source, all of which can be repeated. It promotes target no earlier
// than at promotionTime, unless isPromoted. It ignores an interrupt at first, because no collection may accept writes until then.
func (m *Mirror) finishSwitch(ctx context.Context, source, target client.Collection, promotionTime time.Time, isPromoted bool) error {
	delayedCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(cleanupTimeout, cancel) })()
	if !isPromoted {
		err := wait.Sleep(delayedCtx, time.Until(promotionTime))
		if err == nil {
			err = m.promoteSuccessor(delayedCtx, source, target)
		}
		if err != nil {
			return fmt.Errorf("the switch from %q is unfinished; if `veclog status` reports it, run this command again: %w", source.Name, err)
		}
	}
	// A flush also stores the aliases, without which a restore would not lead to the target.
	if err := m.flushTarget(delayedCtx, target); err != nil {
		return fmt.Errorf("the switch is complete; run `veclog flush %s` before you drop the source: %w", target.Name, err)
	}
	return nil
}

// promoteSuccessor promotes target if source is still retired in its favor, and then records that in the source's cluster.
func (m *Mirror) promoteSuccessor(ctx context.Context, source, target client.Collection) error {
	var err error
	for isCurrent := false; !isCurrent; {
		// The target is read first, so an operator who demotes it and then reopens the source fails one of the two checks.
		if target, err = m.describeCollectionWithID(ctx, m.target, target); err != nil {
			return err
		}
		if source, err = m.describeRetiredSource(ctx, source, target); err != nil {
			return err
		}
		_, err = m.target.CompleteSwitch(ctx, m.buildSwitchRequest(source, target))
		if isCurrent = err == nil; isRetryable(err) {
			m.config.Logger.Warn("retrying", "step", "promote the target", "error", err)
			_ = wait.Sleep(ctx, pollInterval) // The next call reports the end of ctx.
		} else if err != nil && !m.hasNewEpoch(ctx, target, err) {
			return fmt.Errorf("promote the target: %w", err)
		}
	}
	if source.WriteState.IsSwitching {
		_, err = retryCall(ctx, m, "record the promotion", func() (client.WriteState, error) { return m.retireSource(ctx, source, target, false) })
	}
	if errors.Is(err, client.ErrConflict) {
		// Another run may have recorded it.
		_, err = m.describeRetiredSource(ctx, source, target)
	}
	return err
}

// hasNewEpoch reports whether err may be due to a change of target since its description.
func (m *Mirror) hasNewEpoch(ctx context.Context, target client.Collection, err error) bool {
	if !errors.Is(err, client.ErrConflict) {
		return false
	}
	current, err := m.describeCollectionWithID(ctx, m.target, target)
	return err == nil && current.WriteState.Epoch != target.WriteState.Epoch
}

// describeRetiredSource returns an error unless source is retired in favor of target. It completes a retirement whose call has failed.
func (m *Mirror) describeRetiredSource(ctx context.Context, source, target client.Collection) (_ client.Collection, err error) {
	for {
		if source, err = m.describeCollectionWithID(ctx, m.source, source); err != nil {
			return source, err
		}
		switch state := source.WriteState; {
		case state.Mode != client.Retired || state.PeerID != target.ID:
			return source, fmt.Errorf("another command has made source %q %s, which cancels the switch", source.Name, state.Mode)
		case !state.IsPending:
			return source, nil
		}
		// A cluster of feature version 6 completes it by itself, and refuses this call for a successor of its own.
		_, _ = m.retireSource(ctx, source, target, source.WriteState.IsSwitching)
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return source, err
		}
	}
}

func (m *Mirror) retireSource(ctx context.Context, source, target client.Collection, isSwitching bool) (client.WriteState, error) {
	request := &veclogv1.SetWriteStateRequest{Mode: string(client.Retired), Peer: target.Name, PeerId: target.ID, IsSwitching: isSwitching}
	return setWriteState(ctx, m.source, source, request)
}

func (m *Mirror) flushTarget(ctx context.Context, target client.Collection) error {
	_, err := retryCall(ctx, m, "flush the target", func() (string, error) { return m.target.Flush(ctx, target.Name) })
	return err
}
