package metarecovery

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// distantStore adds the latency of S3 to each read.
type distantStore struct{ objectstore.Store }

const storeLatency = 40 * time.Millisecond

func (s distantStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	time.Sleep(storeLatency)
	return s.Store.Get(ctx, key)
}

func (s distantStore) List(ctx context.Context, prefix string) ([]string, error) {
	time.Sleep(storeLatency)
	return s.Store.List(ctx, prefix)
}

func TestRebuildReadsAThousandCollectionsWithinTheDefaultTimeout(t *testing.T) {
	const collectionCount, defaultTimeout = 1000, 2 * time.Minute
	synctest.Test(t, func(t *testing.T) {
		identity, err := proto.Marshal(&metapb.Cluster{Id: "cluster", FeatureVersion: 1})
		require.NoError(t, err)
		copies := []*metapb.MetadataCopy{{Revision: 1, Entries: []*metapb.MetadataEntry{{Key: "/veclog/catalog/cluster", Value: identity}}}}
		draft, err := metastore.NewRecoveryDraft(nil, copies, metastore.ChooseGeneration(copies, 0))
		require.NoError(t, err)
		store := objectstore.NewMemory()
		draft.State.Collections = map[uint64]*metapb.Collection{}
		for id := uint64(1); id <= collectionCount; id++ {
			collection := &metapb.Collection{Id: id, Name: fmt.Sprint("collection-", id), Dimension: 1, ShardCount: 1}
			draft.State.Collections[id] = collection
			objects := bucket.NewShard(store, collection, 0)
			seal, err := objects.CreateSegment(t.Context(), manifest.SegmentID{End: 1}, func(writer *segment.Writer) error {
				return writer.Append(1, record.Row{Key: []byte("key"), Vector: make([]byte, 4)})
			})
			require.NoError(t, err)
			require.NoError(t, objects.WriteManifestCopy(t.Context(), manifest.Manifest{}.AppendSeal(seal)))
		}

		cluster, startTime := Cluster{Objects: distantStore{store}}, time.Now()
		require.NoError(t, cluster.recoverCollections(t.Context(), draft, bucket.Catalog{}, &Plan{}))
		duration := time.Since(startTime)
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.Less(t, duration, defaultTimeout) })
	})
}
