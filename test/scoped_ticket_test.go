package test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// aliasCaller has an API key for only the alias "live", whose first target is v1.
type aliasCaller struct {
	*secureCluster
	t      *testing.T
	stub   veclogv1.VeclogClient
	apiKey string
	ticket *veclogv1.WriteTicket
	// formerID is the ID of v1.
	formerID string
}

func startAliasCaller(t *testing.T) *aliasCaller {
	c := &aliasCaller{secureCluster: startSecureCluster(t), t: t}
	former, err := c.Client.CreateCollection(harness.NewContext(t), client.Collection{Name: "v1", Dimension: 1, Metric: "l2", ShardCount: 4, LogGroupCount: 2})
	require.NoError(t, err)
	createSmallCollection(t, c.Client, "v2", 1)
	setAlias(t, c.Client, "live", "v1")
	c.apiKey, err = harness.RunCommand(t, "credentials", "--output-dir", string(c.bundle), "--add-key", "write", "--collections", "live")
	require.NoError(t, err)
	connection, err := grpc.NewClient(c.GetGRPCAddresses()[0], grpc.WithTransportCredentials(credentials.NewTLS(c.tlsConfig)))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	c.stub, c.formerID = veclogv1.NewVeclogClient(connection), former.ID
	harness.WaitUntil(t, "the gateway accepts the key", func() bool {
		issued, err := c.stub.GetWriteTicket(c.newContext(), &veclogv1.GetWriteTicketRequest{Collection: "live"})
		c.ticket = issued.GetWriteTicket()
		return err == nil
	})
	return c
}

func (c *aliasCaller) newContext() context.Context {
	return metadata.AppendToOutgoingContext(harness.NewContext(c.t), "authorization", "Bearer "+strings.TrimSpace(c.apiKey))
}

// retryCall returns the first result of send that is not retryable.
func (c *aliasCaller) retryCall(send func(context.Context) error) (err error) {
	harness.WaitUntil(c.t, "the call has a final result", func() bool {
		err = send(c.newContext())
		return status.Code(err) != codes.Unavailable && status.Code(err) != codes.ResourceExhausted
	})
	return err
}

func (c *aliasCaller) insertRows(request *veclogv1.InsertRequest) error {
	return c.retryCall(func(ctx context.Context) error {
		_, err := c.stub.Insert(ctx, request)
		return err
	})
}

func (c *aliasCaller) buildInsert(keys ...string) *veclogv1.InsertRequest {
	request := &veclogv1.InsertRequest{Collection: "live", ExpectedId: c.formerID, WriteTicket: c.ticket}
	for _, key := range keys {
		request.Rows = append(request.Rows, &veclogv1.Row{Key: key, Vector: []float32{1}})
	}
	return request
}

func TestKeyForOnlyTheAliasLearnsItsOutcomeInTheFormerTargetAndWritesNothingThere(t *testing.T) {
	t.Parallel()
	c := startAliasCaller(t)
	plain, conditional, numbered := c.buildInsert("a", "b", "c"), c.buildInsert("d", "e", "f"), c.buildInsert("g", "h", "i")
	plain.RequestId, conditional.RequestId, conditional.Condition = "plain", "conditional", "true"
	numbered.Producer = &veclogv1.Producer{Id: []byte("0123456789abcdef"), Sequence: 1}
	// A producer can send the rows of one shard first, which equals a partly committed attempt.
	committed, partial := c.buildInsert("committed"), c.buildInsert("partial")
	committed.RequestId, partial.Producer = "committed", &veclogv1.Producer{Id: []byte("fedcba9876543210"), Sequence: 1}
	require.NoError(t, c.insertRows(committed))
	require.NoError(t, c.insertRows(partial))
	partial.Rows = append(partial.Rows, plain.Rows...)
	setAlias(t, c.Client, "live", "v2")

	require.NoError(t, c.insertRows(committed))
	for request, expectedCode := range map[*veclogv1.InsertRequest]codes.Code{
		plain: codes.PermissionDenied, conditional: codes.PermissionDenied, numbered: codes.NotFound, partial: codes.NotFound,
	} {
		err := c.insertRows(request)
		require.Equal(t, expectedCode, status.Code(err), "%v", err)
		require.Nil(t, status.Convert(err).Details()[0].(*veclogv1.ErrorDetail).WriteTicket)
	}
	require.Equal(t, codes.PermissionDenied, status.Code(c.retryCall(func(ctx context.Context) error {
		_, err := c.stub.Delete(ctx, &veclogv1.DeleteRequest{Collection: "live", ExpectedId: c.formerID, Filter: "true", RequestId: "filter"})
		return err
	})))
	keys := append(strings.Split("abcdefghi", ""), "committed", "partial")
	require.Equal(t, []string{"committed", "partial"}, listStoredKeys(t, c.Cluster, "v1", keys...))
	require.Empty(t, listStoredKeys(t, c.Cluster, "v2", keys...))
}

func TestProducerWithAKeyForOnlyTheAliasIsFencedInTheFormerTarget(t *testing.T) {
	t.Parallel()
	c := startAliasCaller(t)
	buildInsert := func(producerID string, sequence uint64, keys ...string) *veclogv1.InsertRequest {
		request := c.buildInsert(keys...)
		request.Producer = &veclogv1.Producer{Id: []byte(producerID), Sequence: sequence, LowestPendingSequence: sequence}
		return request
	}
	const closedID, continuingID, unaliasedID = "0000000000000001", "0000000000000002", "0000000000000003"
	// This equals a first attempt that ends between its rows and its fence.
	later := buildInsert(continuingID, 2, "later")
	later.Producer.HasNoAbandonedWrites = true
	require.NoError(t, c.insertRows(later))
	setAlias(t, c.Client, "live", "v2")

	later.Producer.HasNoAbandonedWrites = false
	require.NoError(t, c.insertRows(later))
	require.NoError(t, c.retryCall(func(ctx context.Context) error {
		_, err := c.stub.CloseProducer(ctx, &veclogv1.CloseProducerRequest{Collection: "live", ExpectedId: c.formerID, ProducerId: []byte(closedID)})
		return err
	}))
	require.NoError(t, c.Client.DeleteAlias(harness.NewContext(t), "live"))
	assert.NoError(t, c.Client.CloseProducer(harness.NewContext(t), "live", c.formerID, [16]byte([]byte(unaliasedID))))

	setAlias(t, c.Client, "live", "v1")
	for _, producerID := range []string{closedID, continuingID, unaliasedID} {
		keys := []string{producerID + "a", producerID + "b", producerID + "c", producerID + "d"}
		require.Error(t, c.insertRows(buildInsert(producerID, 1, keys...)), producerID)
		require.Empty(t, listStoredKeys(t, c.Cluster, "v1", keys...))
	}
}

func TestResendGetsNoTicketForTheSuccessorOfItsDroppedCollection(t *testing.T) {
	t.Parallel()
	cluster, address := startAliasCluster(t)
	api, insert := httpAPI{t, address}, `{"rows": [{"key": "a", "vector": [1]}], "request_id": "a", `+fetchTicketFields(t, address)+"}"
	api.post("/test/insert", insert, http.StatusOK)
	setAlias(t, cluster.Client, "test", "v2")
	require.NoError(t, cluster.Client.DropCollection(harness.NewContext(t), "v1"))
	_, err := harness.RunCommand(t, "collection", "undrop", "v1", "--address", cluster.GetGRPCAddresses()[0])
	require.NoError(t, err)

	require.Nil(t, api.post("/test/insert", insert, http.StatusNotFound).fields["write_ticket"])
	require.NotEmpty(t, listStoredKeys(t, cluster, "v1", "a"))
	require.Empty(t, listStoredKeys(t, cluster, "v2", "a"))
}

func TestCloseReportsAWriteThatItCannotEndAfterADeletionOfTheAlias(t *testing.T) {
	t.Parallel()
	c := startAliasCaller(t)
	closeProducer := func() codes.Code {
		return status.Code(c.retryCall(func(ctx context.Context) error {
			_, err := c.stub.CloseProducer(ctx, &veclogv1.CloseProducerRequest{Collection: "live", ExpectedId: c.formerID, ProducerId: []byte("0123456789abcdef")})
			return err
		}))
	}
	require.NoError(t, c.Client.DeleteAlias(harness.NewContext(t), "live"))
	// The clients take NOT_FOUND as proof that no attempt can commit, but the alias can return to v1.
	require.Equal(t, codes.PermissionDenied, closeProducer())
	setAlias(t, c.Client, "live", "v2")
	require.Equal(t, codes.PermissionDenied, closeProducer())
	require.NoError(t, c.Client.DropCollection(harness.NewContext(t), "v1"))
	require.Equal(t, codes.NotFound, closeProducer())
}
