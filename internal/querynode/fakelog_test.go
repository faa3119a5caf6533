package querynode

import (
	"context"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
)

// fakeLog implements logReader for one collection. It delivers records synchronously after each update.
type fakeLog struct {
	mutex  sync.Mutex
	shards []fakeShardLog
}

type fakeShardLog struct {
	replicatest.Log
	truncatedPosition                 uint64
	isDeliveryStopped, isLeaderAbsent bool
	isReportedServing                 bool
	subscription                      *fakeSubscription
}

type fakeSubscription struct {
	log        *fakeLog
	shardIndex uint32
	consumer   logclient.Consumer
	position   uint64
	isPaused   bool
}

func (l *fakeLog) updateShard(shardIndex uint32, update func(*fakeShardLog)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	shardLog := &l.shards[shardIndex]
	update(shardLog)
	for s := shardLog.subscription; s != nil && !s.isPaused && !shardLog.isDeliveryStopped && s.position < shardLog.Head(); {
		if s.position < shardLog.truncatedPosition {
			shardLog.subscription = nil
			s.consumer.Fail(logclient.ErrTruncated)
			return
		}
		next := shardLog.GetRecordAfter(s.position)
		if s.isPaused = !s.consumer.Consume(s.position+1, next); !s.isPaused {
			s.position += uint64(next.RowCount())
		}
	}
}

func (l *fakeLog) Subscribe(_ *metapb.Collection, shardIndex uint32, afterPosition uint64, consumer logclient.Consumer) logSubscription {
	subscription := &fakeSubscription{log: l, shardIndex: shardIndex, consumer: consumer, position: afterPosition}
	l.updateShard(shardIndex, func(s *fakeShardLog) { s.subscription = subscription })
	return subscription
}

func (s *fakeSubscription) Resume() {
	s.log.updateShard(s.shardIndex, func(*fakeShardLog) { s.isPaused = false })
}

func (s *fakeSubscription) Close() {
	s.log.updateShard(s.shardIndex, func(shardLog *fakeShardLog) { shardLog.subscription = nil })
}

func (l *fakeLog) ReadHeads(_ context.Context, _ *metapb.Collection, request logclient.HeadsRequest) (err error) {
	request.Versions[fakeLogNodeName] = &logpb.HeadVersion{Version: l.getHeadVersion()}
	for _, shardIndex := range request.Shards {
		l.updateShard(shardIndex, func(s *fakeShardLog) {
			if s.isLeaderAbsent {
				err = context.DeadlineExceeded
				return
			}
			_, s.isReportedServing = request.GetApplied(shardIndex)
			request.OnHead(shardIndex, s.Head())
		})
	}
	return err
}

const fakeLogNodeName = "log-0"

// getHeadVersion returns 0 while a leader is absent.
func (l *fakeLog) getHeadVersion() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	version := uint64(1)
	for index := range l.shards {
		if l.shards[index].isLeaderAbsent {
			return 0
		}
		version += l.shards[index].Head()
	}
	return version
}

func (l *fakeLog) ConfirmHeads(_ context.Context, versions []logclient.HeadVersions) (isConfirmed []bool) {
	for _, known := range versions {
		isConfirmed = append(isConfirmed, known[fakeLogNodeName].Version == l.getHeadVersion())
	}
	return isConfirmed
}
