package mirror

import (
	"context"
	"errors"

	"github.com/gunnarsen-visual/veclog/client"
)

// copySettings gives the target the settings that the source has now. isReady is false while one of the target's indexes is being built.
func (s *session) copySettings(ctx context.Context) (isReady bool, _ error) {
	s.settingsMutex.Lock()
	defer s.settingsMutex.Unlock()
	isReady, err := s.copySettingsLocked(ctx)
	if errors.Is(err, client.ErrNotFound) {
		// The source may have been dropped or switched since its description.
		if _, sourceErr := s.describeSource(ctx); sourceErr != nil {
			return false, sourceErr
		}
	}
	return isReady, err
}

func (s *session) copySettingsLocked(ctx context.Context) (isReady bool, _ error) {
	source, err := s.describeSource(ctx)
	if err != nil {
		return false, err
	}
	// The calls below name no epoch, so a session that was paused must first learn whether its target has been promoted.
	if _, err := s.recordCheckpoint(ctx, nil); err != nil {
		return false, err
	}
	if err := s.raiseRetention(ctx, source); err != nil {
		return false, err
	}
	if err := s.copyImportHistory(ctx); err != nil {
		return false, err
	}
	if copiedTime, _ := s.parts.getProgress(); !copiedTime.IsZero() && s.getExtraKeysPosition() == "" {
		if err := s.copySnapshotSchedule(ctx); err != nil {
			return false, err
		}
	}
	return s.copyIndexes(ctx)
}

// raiseRetention keeps the target from dropping a tombstone that the described source retains.
func (s *session) raiseRetention(ctx context.Context, source client.Collection) error {
	_, err := retryCall(ctx, s.mirror, "raise the target's tombstone_retention", func() (client.Collection, error) {
		target, err := s.mirror.target.DescribeCollection(ctx, s.target.Name)
		if err != nil || target.TombstoneRetention >= source.TombstoneRetention || target.WriteState.Epoch != s.target.WriteState.Epoch {
			return target, err
		}
		return s.mirror.target.SetTombstoneRetention(ctx, s.target.Name, source.TombstoneRetention)
	})
	return err
}

// copySnapshotSchedule gives the target the source's schedule, unless it has one. The target must have caught up, or its first
// snapshot would be incomplete.
func (s *session) copySnapshotSchedule(ctx context.Context) error {
	_, err := retryCall(ctx, s.mirror, "copy the snapshot schedule", func() (none client.SnapshotSchedule, _ error) {
		original, err := s.mirror.source.GetSnapshotSchedule(ctx, s.source.Name)
		if errors.Is(err, client.ErrAccessDenied) {
			// The calls for snapshots accept no alias, and the key may cover only that.
			s.scheduleWarning.Do(func() { s.mirror.config.Logger.Warn("the source's snapshot schedule is not copied", "error", err) })
			return none, nil
		} else if err != nil || original == none {
			return none, err
		}
		if copied, err := s.mirror.target.GetSnapshotSchedule(ctx, s.target.Name); err != nil || copied != none {
			return none, err
		}
		return none, s.mirror.target.SetSnapshotSchedule(ctx, s.target.Name, original)
	})
	return err
}
