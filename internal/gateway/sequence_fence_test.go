package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// A write needs only its own shards, so its success cannot prove that every log group rejects the sequences below it.
func TestWriteSucceedsOnlyOnceEveryLogGroupHasItsSequenceFence(t *testing.T) {
	g := startGateway(t, defaultMaxInFlightBytes)
	g.setFaults(fakeFaults{appendErrors: map[uint32]*logclient.AppendError{0: {Code: logpb.Code_CODE_NOT_LEADER}}})
	id := record.ProducerID{1}
	_, err := g.client.Delete(t.Context(), &veclogv1.DeleteRequest{
		Collection: "items", Keys: []string{"a"}, Producer: &veclogv1.Producer{Id: id[:], Sequence: 2, LowestPendingSequence: 2},
	})
	require.Contains(t, g.getHeaders(), record.NewSequenceFence(id, 2))
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err, "the log group of shard 0 still accepts sequence 1") })
}
