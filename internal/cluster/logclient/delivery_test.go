package logclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

type slowConsumer struct {
	t         *testing.T
	positions []uint64
}

func (c *slowConsumer) Consume(firstPosition uint64, _ shard.EntryID, _ record.Record) bool {
	time.Sleep(time.Millisecond)
	c.positions = append(c.positions, firstPosition)
	return true
}

func (c *slowConsumer) Fail(err error) { c.t.Error(err) }

func TestSlowConsumersOfOneResponseRunConcurrentlyAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount, recordCount = 32, 3
		data := record.Format{Dimension: 1}.Build([]record.Write{{Rows: []record.Row{{Key: []byte("key"), Deleted: true}}}}).Bytes()
		shards, response := make([]Subscription, shardCount), &logpb.SubscribeResponse{}
		for index := range shards {
			shards[index].client, shards[index].consumer = &Client{}, &slowConsumer{t: t}
			shards[index].id = uint64(4 * (index + 1))
		}
		var subscriptions []*Subscription
		for index := range shardCount * recordCount {
			target := &shards[index%shardCount]
			subscriptions, response.SubscriptionIds = append(subscriptions, target), append(response.SubscriptionIds, target.id)
			response.FirstPositions, response.Records = append(response.FirstPositions, uint64(1+index/shardCount)), append(response.Records, data)
		}
		start := time.Now()
		deliverRecords(response, subscriptions, 4)
		require.Less(t, time.Since(start), shardCount*recordCount*time.Millisecond/2)
		for index := range shards {
			require.Equal(t, []uint64{1, 2, 3}, shards[index].consumer.(*slowConsumer).positions)
		}
	})
}
