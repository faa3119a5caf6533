package lognode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func TestFencesCoverShardsThatDoNotKnowTheProducer(t *testing.T) {
	const shardCount = 4
	c := startTestCluster(t, 3, disableRetention)
	collection := c.createCollection(shardCount, 2)
	closedID, fencedID := record.ProducerID{1}, record.ProducerID{2}
	for _, header := range []record.WriteHeader{record.NewProducerClose(closedID), record.NewSequenceFence(fencedID, 3), record.NewSequenceFence(fencedID, 2)} {
		for _, write := range logclient.BuildGroupWrites(collection, header, clock.Now()) {
			c.appendWrite(collection, write)
		}
	}
	c.killNode(c.findLeader(collection, 0))
	for shardIndex := range uint32(shardCount) {
		write := newWrite(shardIndex, "a")
		for _, id := range []record.ProducerID{closedID, fencedID} {
			write.Producer, write.Sequence = id, 2
			failure := c.tryAppend(collection, write).Err
			require.NotNil(t, failure, "shard %d accepted producer %x", shardIndex, id)
			require.Equal(t, logpb.Code_CODE_EXPIRED, failure.Code)
		}
		write.Sequence = 3
		require.EqualValues(t, 1, c.appendWrite(collection, write))
	}
	probe := logclient.BuildGroupWrites(collection, record.NewSequenceFence(closedID, 2), clock.Now())[0]
	require.Equal(t, logpb.Code_CODE_PAYLOAD_MISMATCH, c.tryAppend(collection, probe).Err.Code)
}

func TestLaterWriteOfAProducerFencesAParentInItsOwnShard(t *testing.T) {
	c := startTestCluster(t, 1, disableRetention)
	collection := c.createCollection(2, 1)
	later, abandoned := newWrite(1, "a"), newWrite(1, "a")
	later.Producer, later.Sequence, later.LowestPendingSequence = record.ProducerID{1}, 2, 2
	c.appendWrite(collection, later)
	abandoned.Parent = &record.WriteID{Producer: later.Producer, Sequence: 1}
	failure := c.tryAppend(collection, abandoned).Err
	require.NotNil(t, failure)
	require.Equal(t, logpb.Code_CODE_EXPIRED, failure.Code)
	abandoned.Parent.Sequence = 3
	require.EqualValues(t, 2, c.appendWrite(collection, abandoned))
}

func TestAppendRequestThatWasDelayedInTransitIsNotAppended(t *testing.T) {
	c := startTestCluster(t, 1, disableRetention)
	collection := c.createCollection(1, 1)
	c.appendWrite(collection, newWrite(0, "a"))
	log := c.connect(c.nodes[0])
	sendRequest := func(sendTime *logpb.ClockReading) error {
		stream, err := log.Append(c.newContext())
		require.NoError(t, err)
		encoded := record.Format{Dimension: testDimension}.Append(nil, []record.Write{newWrite(0, "a").Write})
		require.NoError(t, stream.Send(&logpb.AppendRequest{CollectionId: collection.Id, Shards: []uint32{0}, Records: [][]byte{encoded}, SendTime: sendTime}))
		_, err = stream.Recv()
		return err
	}
	now, err := log.ReadClock(c.newContext(), &logpb.ReadClockRequest{})
	require.NoError(t, err)
	for _, sendTime := range []*logpb.ClockReading{
		{ClockId: now.ClockId, TimeNs: now.TimeNs - int64(limits.MaxAppendTransitTime+time.Second)},
		{ClockId: now.ClockId + 1, TimeNs: now.TimeNs},
	} {
		require.Equal(t, codes.DeadlineExceeded, status.Code(sendRequest(sendTime)))
	}
	require.NoError(t, sendRequest(now))
	require.Equal(t, []uint64{2}, c.readHeads(collection))
}

func TestDuplicateOfARequestIDKeepsItsPositionThroughRenewals(t *testing.T) {
	c := startTestCluster(t, 3, disableRetention)
	collection := c.createCollection(1, 1)
	first, second := newWrite(0, "a"), newWrite(0, "b")
	binding := logclient.Write{Write: record.Write{WriteHeader: record.NewBinding(record.ProducerID{9}, 7, true)}}
	for round := range 3 {
		results := c.client.Append(c.newContext(), collection, []logclient.Write{first, binding, second, first})
		for index, expected := range map[int]uint64{0: 1, 2: 2, 3: 1} {
			require.Nil(t, results[index].Err)
			require.Equal(t, expected, results[index].Position)
		}
		require.Nil(t, results[1].Err)
		if round == 1 {
			c.killNode(c.findLeader(collection, 0))
		}
	}
	require.Equal(t, []uint64{2}, c.readHeads(collection))
}
