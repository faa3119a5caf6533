package bucket

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// A restore that trusted a changed id or shard_count would succeed without the rows of some shards.
func TestNoFlippedBitChangesADocument(t *testing.T) {
	ctx, store := t.Context(), objectstore.NewMemory()
	collection := &metapb.Collection{Id: 77, Name: "images", Dimension: 768, Metric: metapb.Metric_METRIC_L2, ShardCount: 256}
	require.NoError(t, WriteSchema(ctx, store, collection, 42))
	expected, err := ReadSchema(ctx, store, collection.Id)
	require.NoError(t, err)
	intact, err := objectstore.ReadAll(ctx, store, GetSchemaKey(collection.Id))
	require.NoError(t, err)
	for bit := range 8 * len(intact) {
		corrupt, corruptStore := bytes.Clone(intact), objectstore.NewMemory()
		corrupt[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, objectstore.CreateFromBytes(ctx, corruptStore, GetSchemaKey(collection.Id), corrupt))
		actual, err := ReadSchema(ctx, corruptStore, collection.Id)
		require.NotErrorIs(t, err, ErrUnusable, "bit %d: a flush node must retry a corrupt read", bit)
		if actual.Checksum = expected.Checksum; err == nil {
			require.Equal(t, expected, actual, "bit %d", bit)
		}
	}
}

func TestDocumentWithoutChecksumIsAccepted(t *testing.T) {
	store := objectstore.NewMemory()
	require.NoError(t, objectstore.CreateFromBytes(t.Context(), store, identityKey, []byte(`{"format_version": 1, "cluster_id": "a", "bucket_id": "b"}`)))
	require.NoError(t, Claim(t.Context(), store, "a", feature.Latest, &memoryRegistry{bucketID: "b"}))
}

func TestSchemaWithoutChecksumIsValidated(t *testing.T) {
	for _, fields := range []string{`"id": "8", "shard_count": 1`, `"id": "7", "shard_count": 0`, `"id": "7", "shard_count": 4000000000`} {
		store := objectstore.NewMemory()
		require.NoError(t, objectstore.CreateFromBytes(t.Context(), store, GetSchemaKey(7), []byte(`{"format_version": 1, `+fields+"}")))
		_, err := ReadSchema(t.Context(), store, 7)
		require.ErrorIs(t, err, ErrCorrupt, fields)
	}
}
