package metastore

import (
	"context"
	"crypto/sha256"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	backupTargetPrefix = "/veclog/backup-targets/"
	// maxBackupTargetCount targets are recorded. The least recently used one is removed first.
	maxBackupTargetCount = 1024
)

func formatBackupTargetKey(location string) string {
	return fmt.Sprintf("%s%x", backupTargetPrefix, sha256.Sum256([]byte(location)))
}

// HasBackupTarget reports, linearizably, whether RecordBackupTarget has stored location.
func (r SnapshotStore) HasBackupTarget(ctx context.Context, location string) (bool, error) {
	stored, err := r.store.etcd.readRange(ctx, formatBackupTargetKey(location))
	return err == nil && stored.Count > 0, err
}

// RecordBackupTarget stores that location holds backups of this cluster.
func (r SnapshotStore) RecordBackupTarget(ctx context.Context, location string) error {
	stored, err := r.store.etcd.readRange(ctx, backupTargetPrefix, clientv3.WithFirstRev()...)
	if err != nil {
		return err
	}
	key := formatBackupTargetKey(location)
	writes := []clientv3.Op{clientv3.OpPut(key, "")}
	if stored.Count >= maxBackupTargetCount && string(stored.Kvs[0].Key) != key {
		writes = append(writes, clientv3.OpDelete(string(stored.Kvs[0].Key)))
	}
	_, err = r.store.etcd.commitTransaction(ctx, transaction{onSuccess: writes})
	return err
}
