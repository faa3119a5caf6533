package test

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestFlushNodesEraseOnlyTheHiddenVersionsOfGarbage(t *testing.T) {
	t.Parallel()
	ctx, config := t.Context(), buildEagerCompactionConfig()
	config.ObjectStore = s3test.CreateFakeBucket(t)
	location, err := url.Parse(config.ObjectStore)
	require.NoError(t, err)
	bucket := location.Host
	s3, err := minio.New(strings.TrimPrefix(location.Query().Get("endpoint"), "http://"), &minio.Options{Creds: credentials.NewEnvAWS(), Region: "us-east-1"})
	require.NoError(t, err)
	require.NoError(t, s3.EnableVersioning(ctx, bucket))
	cluster := harness.StartCluster(t, config)
	listSegments := func(prefix string, isCurrent bool) (keys []string) {
		for version := range s3.ListObjectsIter(ctx, bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: true}) {
			if require.NoError(t, version.Err); !version.IsDeleteMarker && version.IsLatest == isCurrent && strings.HasSuffix(version.Key, ".arrow") {
				keys = append(keys, version.Key)
			}
		}
		return keys
	}
	createShard := func(name string) (prefix string) {
		created, err := cluster.Client.CreateCollection(ctx, client.Collection{Name: name, Dimension: 1, Metric: client.L2, ShardCount: 1})
		require.NoError(t, err)
		insertRows(t, cluster.Client, name, client.Row{Key: "a", Vector: []float32{1}})
		requireCommand(t, cluster, "flush", name)
		return location.Path[1:] + "/collections/" + created.ID + "/"
	}
	hideVersion := func(key string) {
		_, err := s3.PutObject(ctx, bucket, key, strings.NewReader("rows"), 4, minio.PutObjectOptions{DisableContentSha256: true})
		require.NoError(t, err)
		require.NoError(t, s3.RemoveObject(ctx, bucket, key, minio.RemoveObjectOptions{}))
	}

	live, purged, pinned := createShard("live"), createShard("purged"), createShard("pinned")
	requireCommand(t, cluster, "collection", "drop", "pinned")
	require.NoError(t, cluster.Client.PurgeCollection(ctx, "purged", ""))
	harness.WaitUntil(t, "the purge is complete", func() bool { return len(listSegments(purged, true)) == 0 })
	// The first is a seal after the checkpoint, and the others are an operator's mistakes.
	expected := slices.Concat([]string{live + "0000/seal-000000000100-000000000101.arrow"}, listSegments(live, true), listSegments(pinned, true))
	hideVersion(expected[0])
	for _, key := range expected[1:] {
		require.NoError(t, s3.RemoveObject(ctx, bucket, key, minio.RemoveObjectOptions{}))
	}
	// The second round proves that a whole sweep has followed the deletions.
	for range 2 {
		garbage := []string{live + "0000/seal-000000000000-000000000099.arrow", purged + "0000/seal-000000000000-000000000001.arrow"}
		for _, key := range garbage {
			hideVersion(key)
		}
		harness.WaitUntil(t, "the garbage is erased", func() bool {
			return !slices.ContainsFunc(listSegments("", false), func(key string) bool { return slices.Contains(garbage, key) })
		})
	}
	require.Len(t, expected, 3)
	require.ElementsMatch(t, expected, listSegments("", false))
}
