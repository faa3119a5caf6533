package etcdserver

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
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
		if wait.Sleep(ctx, defragmentCheckInterval+rand.N(defragmentCheckInterval)) != nil {
			return
		}
		if err := m.reclaimSpace(ctx); err != nil {
			logger.Error("etcd defragmentation failed", "error", err)
		}
	}
}

// reclaimSpace also clears this member's quota alarm, which would otherwise refuse writes until an
// operator cleared it. etcd raises it again if the file is still too large.
func (m *Member) reclaimSpace(ctx context.Context) error {
	if backend := m.Server.Backend(); needsDefragmentation(backend.Size(), backend.SizeInUse()) {
		if err := m.Server.Defragment(); err != nil {
			return err
		}
	}
	for _, alarm := range m.Server.Alarms() {
		if alarm.Alarm == etcdserverpb.AlarmType_NOSPACE && alarm.MemberID == uint64(m.Server.MemberID()) {
			_, err := m.Server.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
			return err
		}
	}
	return nil
}

// needsDefragmentation allows for the used size halving at every compaction under a steady load.
func needsDefragmentation(fileBytes, usedBytes int64) bool {
	return fileBytes-usedBytes >= minReclaimableBytes && fileBytes >= 4*usedBytes
}
