package querynode

import (
	"context"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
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
		if s.isPaused = !s.consumer.Consume(s.position+1, shard.EntryID{}, next); !s.isPaused {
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

// The log has one node, and one group for each shard.
func (*fakeLog) GetLeadership(shard.GroupID) logclient.Leadership {
	return logclient.Leadership{NodeName: "log-0", Term: 1}
}

func (*fakeLog) GetLeadershipVersion() (uint64, <-chan struct{}) { return 1, nil }

func (l *fakeLog) ReadNodeHeads(_ context.Context, _ string, request *logpb.ReadHeadsRequest, onResponse func(*logpb.ReadHeadsResponse)) error {
	response := &logpb.ReadHeadsResponse{Version: l.getHeadVersion()}
	for _, shardIndex := range request.Shards {
		l.updateShard(shardIndex, func(s *fakeShardLog) {
			if s.isLeaderAbsent {
				response.FailedShards = append(response.FailedShards, shardIndex)
				return
			}
			s.isReportedServing = slices.Contains(request.ServingShards, shardIndex)
			response.Shards, response.Heads = append(response.Shards, shardIndex), append(response.Heads, s.Head())
		})
	}
	onResponse(response)
	return nil
}

func (l *fakeLog) getHeadVersion() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	version := uint64(1)
	for index := range l.shards {
		version += l.shards[index].Head()
	}
	return version
}

func (l *fakeLog) ConfirmHeads(_ context.Context, _ string, versions []*logpb.HeadVersion) (isConfirmed []bool, err error) {
	currentVersion := l.getHeadVersion()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, known := range versions {
		lacksLeader := slices.ContainsFunc(known.Groups, func(group uint32) bool { return l.shards[group].isLeaderAbsent })
		isConfirmed = append(isConfirmed, known.Version == currentVersion && !lacksLeader)
	}
	return isConfirmed, nil
}
