package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/backup"
	"github.com/gunnarsen-visual/veclog/internal/admin/restore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	snapshotInterval = 2 * time.Second
	copyConcurrency  = 16
	restoredName     = "restored"
)

// Recovery holds the results of the recovery workload.
type Recovery struct {
	// Snapshot and Backup are measured under the load.
	Snapshot Latency    `json:"snapshot"`
	Backup   CopyResult `json:"backup"`
	// Restores last until the collection answers reads.
	Restores []CopyResult `json:"restores"`
}

// CopyResult describes a backup or a restore.
type CopyResult struct {
	Kind     string  `json:"kind"`
	Seconds  float64 `json:"seconds"`
	Bytes    uint64  `json:"bytes"`
	RowCount uint64  `json:"row_count,omitempty"`
}

func (r *Recovery) writeText(table io.Writer) {
	writeLatency(table, "snapshot", r.Snapshot)
	fmt.Fprintf(table, "%s\t%.1f s, %s\n", r.Backup.Kind, r.Backup.Seconds, formatByteRate(r.Backup.Bytes, r.Backup.Seconds))
	for _, result := range r.Restores {
		fmt.Fprintf(table, "%s\t%.1f s, %s, %.0f live rows/s\n", result.Kind, result.Seconds, formatByteRate(result.Bytes, result.Seconds), float64(result.RowCount)/result.Seconds)
	}
}

// recoveryTrial takes snapshots and a backup during the load, and then restores in each way.
type recoveryTrial struct {
	*target
	Recovery
	backupStore objectstore.Store
}

func runRecovery(ctx context.Context, config Config, progress io.Writer) (*Report, error) {
	if len(config.Cluster.Addresses) > 0 {
		return nil, errors.New("--address is set, but this workload backs up a whole cluster and needs a temporary one")
	}
	directory, err := os.MkdirTemp(config.Cluster.ParentDirectory, "veclog-backup-")
	if err == nil {
		defer os.RemoveAll(directory)
		directory, err = filepath.Abs(directory)
	}
	if err != nil {
		return nil, err
	}
	backupStore, err := objectstore.Open("file://"+directory, nil)
	if err != nil {
		return nil, err
	}
	return useTarget(ctx, config, progress, func(t *target) (report *Report, err error) {
		r := &recoveryTrial{target: t, backupStore: backupStore}
		var tasks errgroup.Group
		tasks.Go(func() error { return r.measureSnapshots(ctx, config.Duration) })
		tasks.Go(func() (err error) {
			r.Backup, err = r.runBackup(ctx)
			return err
		})
		report, err = t.runTrial(ctx, config)
		if err = errors.Join(err, tasks.Wait()); err == nil {
			report.Recovery, err = &r.Recovery, r.measureRestores(ctx)
		}
		return report, err
	})
}

func (r *recoveryTrial) measureSnapshots(ctx context.Context, duration time.Duration) error {
	latencies := newLatencyRecorder()
	defer func() { r.Snapshot = summarizeHistogram(latencies.total) }()
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		if err := sleepUntil(ctx, time.Now().Add(min(snapshotInterval, duration/2))); err != nil {
			return err
		}
		startTime := time.Now()
		if _, err := r.client.CreateSnapshot(ctx, r.collection, client.SnapshotOptions{Retention: snapshotInterval}); err != nil {
			return fmt.Errorf("create a snapshot: %w", err)
		}
		latencies.recordLatency(time.Since(startTime))
		latencies.endInterval()
	}
	return nil
}

func (r *recoveryTrial) runBackup(ctx context.Context) (CopyResult, error) {
	startTime := time.Now()
	report, err := backup.Run(ctx, backup.Config{Source: r.client, Target: r.backupStore, Concurrency: copyConcurrency, OnProgress: func(int64) {}})
	if err != nil {
		return CopyResult{}, fmt.Errorf("back up: %w", err)
	}
	return CopyResult{Kind: "backup", Seconds: time.Since(startTime).Seconds(), Bytes: uint64(report.Collections[0].CopiedBytes)}, nil
}

// measureRestores restores the state after the load, and compares its number of rows with the checked one.
func (r *recoveryTrial) measureRestores(ctx context.Context) error {
	expectedRowCount, err := r.countRows(ctx)
	if err != nil {
		return err
	}
	snapshot, err := r.client.CreateSnapshot(ctx, r.collection, client.SnapshotOptions{})
	if err != nil {
		return err
	}
	if _, err := r.runBackup(ctx); err != nil {
		return err
	}
	clusterStore, err := objectstore.Open(r.cluster.local.GetObjectStoreURL(), nil)
	if err != nil {
		return err
	}
	throughGateway := restore.Config{
		Source: r.backupStore, Target: r.client, Collection: r.collection, TargetName: restoredName, Concurrency: copyConcurrency, OnProgress: func(int64) {},
	}
	direct, inCluster := throughGateway, throughGateway
	direct.TargetStore, inCluster.Source, inCluster.Snapshot = clusterStore, nil, snapshot.Name
	for index, config := range []restore.Config{throughGateway, direct, inCluster} {
		kind, startTime := []string{"restore --from", "restore --target-store", "restore --snapshot"}[index], time.Now()
		report, err := restore.Run(ctx, config)
		if err != nil {
			return fmt.Errorf("%s: %w", kind, err)
		}
		rowCount := report.Collections[0].RowCount
		if r.Restores = append(r.Restores, CopyResult{kind, time.Since(startTime).Seconds(), uint64(snapshot.SizeBytes), rowCount}); rowCount != expectedRowCount {
			return fmt.Errorf("%s: the collection has %d rows, expected %d", kind, rowCount, expectedRowCount)
		}
		if err := r.client.PurgeCollection(ctx, restoredName, ""); err != nil {
			return err
		}
	}
	return nil
}
