package etcdserver

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"
)

const (
	defragmentCheckInterval = time.Minute
	minReclaimableBytes     = 64 << 20
)

// DefragmentPeriodically shrinks the database file whenever it is mostly free pages, until ctx ends.
// Compaction alone lets etcd reuse pages but never shrinks the file, and the quota counts the file.
func (m *Member) DefragmentPeriodically(ctx context.Context, logger *slog.Logger) {
	for {
		// A member serves no reads while it defragments. The jitter keeps members from doing so together.
		select {
		case <-time.After(defragmentCheckInterval + rand.N(defragmentCheckInterval)):
		case <-ctx.Done():
			return
		}
		fileBytes := m.Server.Backend().Size()
		if !needsDefragmentation(fileBytes, m.Server.Backend().SizeInUse()) {
			continue
		}
		if err := m.Server.Defragment(); err != nil {
			logger.Error("etcd defragmentation failed", "error", err)
			continue
		}
		logger.Info("defragmented etcd", "bytes_before", fileBytes, "bytes_after", m.Server.Backend().Size())
	}
}

// needsDefragmentation allows for the used size halving at every compaction under a steady load.
func needsDefragmentation(fileBytes, usedBytes int64) bool {
	return fileBytes-usedBytes >= minReclaimableBytes && fileBytes >= 4*usedBytes
}
