package logcluster

import (
	"context"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const maxHeadInterval = 400 * time.Millisecond

// reader is a query node's replica of one shard, with its reads of the confirmed head.
type reader struct {
	subscriber
	replica  *replica.Replica
	segments replicatest.SegmentSet
	// confirmedHead is the last head that a leader returned, with its version and its source.
	confirmedHead uint64
	headVersion   *logpb.HeadVersion
	headSource    *machine
}

func (c *cluster) startReader(s *shardModel) *reader {
	r := &reader{segments: replicatest.SegmentSet{Allocator: &replicatest.Allocator{}, Space: space, ShardID: s.log.ShardID}}
	r.subscriber = subscriber{
		process: process{cluster: c, endpoint: c.addEndpoint()}, shard: s, consume: r.applyRecord, onTruncated: r.rebuildReplica,
		getPosition: func() (uint64, bool) { return r.replica.Applied(), true },
	}
	r.restart()
	r.repeatHandler(2*retryInterval, r.reconcile)
	c.RepeatEvent(math.MaxInt64, maxHeadInterval, r.requestHead)
	return r
}

// restart empties the replica.
func (r *reader) restart() {
	r.detach()
	r.replica = replica.New(replica.Config{Space: space, Allocator: r.segments.Allocator, HashKey: xxhash.Sum64, MinChunkSize: 512, MaxChunkSize: 1024})
}

func (r *reader) applyRecord(firstPosition uint64, committed record.Record) {
	harness.CheckNoError(r.replica.Apply(firstPosition, committed))
	r.checkView()
}

func (r *reader) rebuildReplica() {
	m := r.shard.manifest
	segments, err := r.segments.LoadManifest(m, func(id manifest.SegmentID) ([]byte, error) {
		return objectstore.ReadAll(context.Background(), r.objects, id.GetObjectKey(r.shard.log.ShardID))
	})
	harness.CheckNoError(err)
	r.replica.Rebuild(m, segments)
	r.RecordBranch(branchTruncatedReader)
	r.checkView()
}

func (r *reader) checkView() {
	view := r.replica.AcquireView()
	defer view.Release()
	harness.CheckNoError(r.shard.log.CheckView(view))
}

func (r *reader) requestHead() {
	if r.headVersion != nil && r.Random.IntN(3) == 0 {
		r.confirmHead()
	} else if leader := r.drawLeader(r.getGroupIndex()); leader != nil {
		r.readHead(leader)
	}
}

// checkHead requires that a confirmed head covers what had committed when its request arrived.
func (r *reader) checkHead(head, committedHead uint64) {
	harness.CheckCondition(head >= committedHead, "the confirmed head of shard %d is %d, but position %d was committed before", r.shard.index, head, committedHead)
	r.shard.committedHead = max(r.shard.committedHead, head)
	r.result.HeadCount++
}

func addAnswers(completed <-chan *group.TermQuery, addAnswer func(*group.TermQuery)) {
	for len(completed) > 0 {
		addAnswer(<-completed)
	}
}

func (r *reader) readHead(leader *machine) {
	c := r.connect(leader, func() {})
	c.sendRequest(func(n *logNode) {
		committedHead := r.shard.committedHead
		heads := n.host.StartHeadsCall(&logpb.ReadHeadsRequest{CollectionId: collectionID, Shards: []uint32{r.shard.index}})
		n.addCall(c, func() {
			addAnswers(heads.Completed(), heads.AddAnswer)
			response, _ := heads.TakeResponse()
			if response == nil {
				return
			}
			c.close()
			if r.RecordBranchIf(len(response.Heads) == 0, branchFailedHead); len(response.Heads) > 0 {
				r.checkHead(response.Heads[0], committedHead)
				r.confirmedHead, r.headSource = response.Heads[0], leader
				r.headVersion = &logpb.HeadVersion{CollectionId: collectionID, Version: response.Version, Groups: []uint32{r.getGroupIndex()}}
			}
		})
	})
}

func (r *reader) confirmHead() {
	c, head, version := r.connect(r.headSource, func() {}), r.confirmedHead, r.headVersion
	c.sendRequest(func(n *logNode) {
		committedHead := r.shard.committedHead
		confirmation := n.host.StartConfirmationCall(&logpb.ConfirmHeadsRequest{Versions: []*logpb.HeadVersion{version}})
		n.addCall(c, func() {
			addAnswers(confirmation.Completed(), confirmation.AddAnswer)
			if response := confirmation.GetResponse(); response != nil {
				if c.close(); response.IsConfirmed[0] {
					r.RecordBranch(branchConfirmedVersion)
					r.checkHead(head, committedHead)
				}
			}
		})
	})
}
