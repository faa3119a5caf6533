package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// claimTarget reports whether the target had no backups. An empty mount point looks like a new directory, so the cluster
// records the directories that it has been backed up to.
func claimTarget(ctx context.Context, config Config) (isNew bool, err error) {
	status, err := config.Source.GetStatus(ctx)
	if err != nil {
		return false, err
	}
	if err := feature.Require(feature.Version(status.FeatureVersion), feature.Minimum); err != nil {
		return false, err
	}
	recordTarget := func(checkOnly bool) (wasRecorded bool, err error) {
		if config.TargetDirectory == "" {
			return false, nil
		}
		return config.Source.GetObjectTransfer().RecordBackupTarget(ctx, &veclogv1.RecordBackupTargetRequest{Location: config.TargetDirectory, CheckOnly: checkOnly})
	}
	// A target is claimed before it is recorded, so it is read afterwards.
	wasRecorded, err := recordTarget(true)
	if err != nil {
		return false, err
	}
	isClaimed, err := bucket.IsBackupStore(ctx, config.Target)
	if err == nil && wasRecorded && !isClaimed && !config.AllowsNewTarget {
		err = fmt.Errorf("directory %s held backups of this cluster and now has none; mount its volume, or pass --new-target if you have emptied it", config.TargetDirectory)
	}
	if err == nil {
		err = bucket.ClaimForBackups(ctx, config.Target, status.ClusterId)
	}
	if err != nil {
		return false, fmt.Errorf("--to: %w", err)
	}
	_, err = recordTarget(false)
	return !isClaimed, err
}

func checkNameIsNewest(ctx context.Context, config Config, name string) error {
	names, err := bucket.ListBackups(ctx, config.Target)
	if err == nil && len(names) > 0 && names[len(names)-1] >= name {
		return fmt.Errorf("--to holds %s, which a restore would prefer to this %s; check this machine's clock", names[len(names)-1], name)
	}
	return err
}

// checkSnapshotStored reads a snapshot from the target as a restore would. It shares no state with the copy.
func checkSnapshotStored(ctx context.Context, config Config, key bucket.SnapshotKey) error {
	snapshot, err := shardcopy.ReadSnapshot(ctx, config.Target, key)
	if err != nil {
		return err
	}
	return shardcopy.CheckSegmentsStored(ctx, config.Target, snapshot.Settings.Schema, slices.All(snapshot.Manifests))
}
