package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// Metric selects the distance function of a collection.
type Metric string

const (
	// L2 is the squared Euclidean distance.
	L2 Metric = "l2"
	// Cosine is 1 minus the cosine similarity.
	Cosine Metric = "cosine"
	// Dot is the negated dot product.
	Dot Metric = "dot"
)

// Collection is the schema of a collection. In CreateCollection, a zero ShardCount, SealInterval or
// LogGroupCount selects the server's default, and ID is ignored.
type Collection struct {
	Name      string
	Dimension int
	Metric    Metric
	// VectorType is Float32 if empty.
	VectorType VectorType
	ShardCount int
	// SealInterval is the age of a row at which its upload to object storage begins at the latest.
	SealInterval time.Duration
	// LogGroupCount is the number of Raft groups that replicate the shard logs.
	LogGroupCount int
	// AttributeTypes, unless empty, declares every attribute, such as "licence" or "camera.make". A type is "string", "number",
	// "integer", "boolean", "timestamp", "object", or "list<T>" of one of those. Any other attribute or type is then invalid.
	AttributeTypes map[string]string
	// TombstoneRetention is for how long the key and version of a delete are kept. Versions and Changes require it.
	TombstoneRetention time.Duration
	// ID changes when a collection is created again under the same name.
	ID string
	// WriteState is ignored by CreateCollection.
	WriteState WriteState
	// PredecessorIDs lists the last collections whose rows this one has received through switches, oldest first. CreateCollection ignores it.
	PredecessorIDs []string
}

// Shard is the placement and progress of one shard.
type Shard struct {
	Index      int      `json:"shard"`
	LogLeader  string   `json:"log_leader"`
	FlushNode  string   `json:"flush_node"`
	QueryNodes []string `json:"query_nodes"`
	// Head is the position of the last committed write.
	Head uint64 `json:"head"`
	// Checkpoint is the position of the last write in object storage.
	Checkpoint   uint64 `json:"checkpoint"`
	SegmentCount int    `json:"segment_count"`
}

// CreateCollection returns once the collection accepts writes and searches. Repeating an identical
// call succeeds; another schema under the same name fails with ErrConflict.
func (c *Client) CreateCollection(ctx context.Context, collection Collection) (Collection, error) {
	return c.createCollection(ctx, collection, false)
}

func (c *Client) createCollection(ctx context.Context, collection Collection, isStandby bool) (Collection, error) {
	if err := cmp.Or(checkCount("dimension", collection.Dimension), checkCount("shard_count", collection.ShardCount),
		checkCount("log_group_count", collection.LogGroupCount)); err != nil {
		return Collection{}, err
	}
	request := &veclogv1.CreateCollectionRequest{
		Name:           collection.Name,
		Dimension:      uint32(collection.Dimension),
		Metric:         string(collection.Metric),
		VectorType:     encodeVectorType(collection.VectorType),
		ShardCount:     encodeOptionalCount(collection.ShardCount),
		LogGroupCount:  encodeOptionalCount(collection.LogGroupCount),
		AttributeTypes: collection.AttributeTypes,
		IsStandby:      isStandby,
	}
	if collection.SealInterval != 0 {
		request.SealInterval = durationpb.New(collection.SealInterval)
	}
	if collection.TombstoneRetention != 0 {
		request.TombstoneRetention = durationpb.New(collection.TombstoneRetention)
	}
	response, err := invokeChange(ctx, c, veclogv1.VeclogClient.CreateCollection, request)
	c.vectorTypes.recordCollection(response)
	return decodeCollection(response), err
}

// SetTombstoneRetention changes Collection.TombstoneRetention, also for the tombstones that still exist. Zero ends the retention.
func (c *Client) SetTombstoneRetention(ctx context.Context, collection string, retention time.Duration) (Collection, error) {
	request := &veclogv1.SetTombstoneRetentionRequest{Collection: collection, Retention: durationpb.New(retention)}
	response, err := invokeChange(ctx, c, veclogv1.VeclogClient.SetTombstoneRetention, request)
	return decodeCollection(response), err
}

// ListCollections returns all collections in name order.
func (c *Client) ListCollections(ctx context.Context) ([]Collection, error) {
	response, err := invokeMethod(ctx, c, veclogv1.VeclogClient.ListCollections, &veclogv1.ListCollectionsRequest{})
	if err != nil {
		return nil, err
	}
	return convertSlice(response.Collections, decodeCollection), nil
}

// DescribeCollection returns the schema of a collection, or ErrNotFound.
func (c *Client) DescribeCollection(ctx context.Context, name string) (Collection, error) {
	response, err := invokeMethod(ctx, c, veclogv1.VeclogClient.DescribeCollection, &veclogv1.DescribeCollectionRequest{Name: name})
	c.vectorTypes.recordCollection(response)
	return decodeCollection(response), err
}

// DropCollection removes a collection, or returns ErrNotFound. UndropCollection can bring it back for 24 hours, unless the
// gateways set another time. It first reads the collection's ID, so that a retry cannot drop a successor of the same name.
// If no collection has the name, it cancels the name's unfinished undrop or restore.
func (c *Client) DropCollection(ctx context.Context, name string) error {
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	collection, err := c.DescribeCollection(ctx, name)
	if errors.Is(err, ErrNotFound) {
		return c.sendDrop(ctx, &veclogv1.DropCollectionRequest{Name: name, KeepLive: true})
	}
	if err != nil {
		return err
	}
	return c.DropCollectionWithID(ctx, name, collection.ID)
}

// DropCollectionWithID is DropCollection, but returns ErrNotFound unless the collection has expectedID.
// It is safe to call again after any error.
func (c *Client) DropCollectionWithID(ctx context.Context, name, expectedID string) error {
	if expectedID == "" {
		return newInvalidArgumentError("expected_id is empty, expected the ID of collection %q", name)
	}
	return c.sendDrop(ctx, &veclogv1.DropCollectionRequest{Name: name, ExpectedId: expectedID})
}

// PurgeCollection erases, beyond recovery, the collection of a name, the dropped ones that had the name, and all their snapshots.
// It returns ErrNotFound if there is none of these, or if expectedID is neither empty nor the ID of the live collection.
func (c *Client) PurgeCollection(ctx context.Context, name, expectedID string) error {
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	if expectedID == "" {
		collection, err := c.DescribeCollection(ctx, name)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
		expectedID = collection.ID
	}
	return c.sendDrop(ctx, &veclogv1.DropCollectionRequest{Name: name, ExpectedId: expectedID, Purge: true, KeepLive: expectedID == ""})
}

func (c *Client) sendDrop(ctx context.Context, request *veclogv1.DropCollectionRequest) error {
	if _, err := invokeChange(ctx, c, veclogv1.VeclogClient.DropCollection, request); err != nil {
		return err
	}
	c.session.removeCollection(request.Name, request.ExpectedId)
	c.collectionIDs.CompareAndDelete(request.Name, resolvedName{collectionID: request.ExpectedId})
	return nil
}

// ListShards returns the state of every shard of a collection, in index order.
func (c *Client) ListShards(ctx context.Context, collection string) ([]Shard, error) {
	response, err := invokeMethod(ctx, c, veclogv1.VeclogClient.ListShards, &veclogv1.ListShardsRequest{Collection: collection})
	if err != nil {
		return nil, err
	}
	return convertSlice(response.Shards, func(shard *veclogv1.Shard) Shard {
		return Shard{
			Index: int(shard.Shard), LogLeader: shard.LogLeader, FlushNode: shard.FlushNode, QueryNodes: shard.QueryNodes,
			Head: shard.Head, Checkpoint: shard.Checkpoint, SegmentCount: int(shard.SegmentCount),
		}
	}), nil
}

func decodeCollection(collection *veclogv1.Collection) Collection {
	return Collection{
		Name:           collection.GetName(),
		Dimension:      int(collection.GetDimension()),
		Metric:         Metric(collection.GetMetric()),
		VectorType:     cmp.Or(VectorType(collection.GetVectorType()), Float32),
		ShardCount:     int(collection.GetShardCount()),
		SealInterval:   collection.GetSealInterval().AsDuration(),
		LogGroupCount:  int(collection.GetLogGroupCount()),
		ID:             collection.GetId(),
		AttributeTypes: collection.GetAttributeTypes(),
		WriteState:     decodeWriteState(collection.GetWriteState()),
		PredecessorIDs: collection.GetPredecessorIds(),

		TombstoneRetention: collection.GetTombstoneRetention().AsDuration(),
	}
}

// checkCount rejects a value that conversion to uint32 would change. The server checks the field's own range.
func checkCount(field string, value int) error {
	if value < 0 || value > math.MaxInt32 {
		return newInvalidArgumentError("%s is %d, which is out of range", field, value)
	}
	return nil
}

func encodeOptionalCount(value int) *uint32 {
	if value == 0 {
		return nil
	}
	return new(uint32(value))
}

func convertSlice[From, To any](values []From, convert func(From) To) []To {
	result := make([]To, len(values))
	for index, value := range values {
		result[index] = convert(value)
	}
	return result
}
