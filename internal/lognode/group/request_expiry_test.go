package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/retrytable"
)

func TestRequestIDDoesNotAgeDuringAnOutageOfItsCollection(t *testing.T) {
	for name, beginOutage := range map[string]func(*Group){
		"full backlog": func(g *Group) { g.host.Usage.BacklogBytes.Store(1 << 41); g.state.shards[0].backlogBytes = 1 << 41 },
		"full disk":    func(g *Group) { g.host.Usage.FreeDiskBytes.Store(0); g.state.shards[0].backlogBytes = 1 << 20 },
		"no leader":    func(g *Group) { g.leaderID = raft.None },
	} {
		// Both are followers, and the entry is in the group without the outage.
		holder, failed := newAdmittingGroup(t), newAdmittingGroup(t)
		holder.leaderID, failed.leaderID, failed.collection = 1, 1, holder.collection
		header, retries := record.WriteHeader{Producer: record.ProducerID{1}}, holder.state.shards[0].retries
		retries.Insert(&header, 1, holder.state.getLogTime())
		lookUpAfter := func(duration time.Duration, groups ...*Group) retrytable.Outcome {
			for range duration / time.Second {
				holder.worker.now = holder.worker.now.Add(time.Second)
				failed.worker.now = holder.worker.now
				for _, g := range groups {
					g.postponeRequestExpiry()
				}
				retries.Expire(holder.state.getLogTime())
			}
			outcome, _ := retries.Lookup(&header)
			return outcome
		}
		beginOutage(failed)
		require.Equal(t, retrytable.Duplicate, lookUpAfter(3*limits.RetryWindow, failed, holder), name)
		require.Equal(t, retrytable.Duplicate, lookUpAfter(limits.RetryWindow, holder), "a whole window after %s", name)
		require.Equal(t, retrytable.Absent, lookUpAfter(limits.RetryWindow/2, holder), name)
	}
}

func TestRequestIDDoesNotAgeWhileItsReplicaIsPaused(t *testing.T) {
	g := newAdmittingGroup(t)
	g.leaderID = 1
	header, retries := record.WriteHeader{Producer: record.ProducerID{1}}, g.state.shards[0].retries
	retries.Insert(&header, 1, g.state.getLogTime())
	lookUpAfter := func(duration, maintenanceInterval time.Duration) retrytable.Outcome {
		for range duration / maintenanceInterval {
			g.worker.now = g.worker.now.Add(maintenanceInterval)
			g.postponeRequestExpiry()
			retries.Expire(g.state.getLogTime())
		}
		outcome, _ := retries.Lookup(&header)
		return outcome
	}
	require.Equal(t, retrytable.Duplicate, lookUpAfter(time.Second, time.Second))
	require.Equal(t, retrytable.Duplicate, lookUpAfter(2*limits.RetryWindow, 2*limits.RetryWindow))
	require.Equal(t, retrytable.Absent, lookUpAfter(2*limits.RetryWindow, outageLifetime+time.Second), "an idle replica is not paused")
}
