package bucket

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

type memoryRegistry struct {
	bucketID string
	// beforeRegister runs once, to interleave another node's claim.
	beforeRegister func()
}

func (r *memoryRegistry) GetBucketID(context.Context) (string, error) { return r.bucketID, nil }

func (r *memoryRegistry) RegisterBucketID(_ context.Context, bucketID string) (string, error) {
	if hook := r.beforeRegister; hook != nil {
		r.beforeRegister = nil
		hook()
	}
	r.bucketID = cmp.Or(r.bucketID, bucketID)
	return r.bucketID, nil
}

func requireRefusal(t *testing.T, err error, message string) {
	t.Helper()
	require.ErrorIs(t, err, ErrUnusable)
	require.ErrorContains(t, err, message)
}

func TestClaimPairsOneBucketWithOneCluster(t *testing.T) {
	ctx, store, registry := t.Context(), objectstore.NewMemory(), new(memoryRegistry)
	require.NoError(t, Claim(ctx, store, "first", feature.Latest, registry))
	require.NoError(t, objectstore.CreateFromBytes(ctx, store, "collections/01/schema.json", nil))
	require.NoError(t, Claim(ctx, store, "first", feature.Latest, registry))

	requireRefusal(t, Claim(ctx, store, "second", feature.Latest, new(memoryRegistry)), "belongs to cluster first")
	requireRefusal(t, Claim(ctx, objectstore.NewMemory(), "first", feature.Latest, registry), "it is empty")

	require.NoError(t, store.Delete(ctx, identityKey))
	requireRefusal(t, Claim(ctx, store, "second", feature.Latest, new(memoryRegistry)), "no cluster.json")
	require.NoError(t, objectstore.CreateFromBytes(ctx, store, identityKey, []byte(`{"format_version": 3}`)))
	requireRefusal(t, Claim(ctx, store, "first", feature.Latest, registry), "format_version 3")
}

func TestConcurrentClaimsOfTwoEmptyBucketsHaveOneWinner(t *testing.T) {
	registry := new(memoryRegistry)
	registry.beforeRegister = func() {
		require.NoError(t, Claim(t.Context(), objectstore.NewMemory(), "cluster", feature.Latest, registry))
	}
	requireRefusal(t, Claim(t.Context(), objectstore.NewMemory(), "cluster", feature.Latest, registry), "all nodes must share one object store")
}

type overwritingStore struct{ objectstore.Store }

func (s overwritingStore) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	return cmp.Or(s.Delete(ctx, key), s.Store.Create(ctx, key, write))
}

func TestClaimRefusesAStoreThatOverwrites(t *testing.T) {
	requireRefusal(t, Claim(t.Context(), overwritingStore{objectstore.NewMemory()}, "cluster", feature.Latest, new(memoryRegistry)), "despite If-None-Match")
}

func TestClaimAcceptsAStoreThatThrottlesEachProbe(t *testing.T) {
	server, registry, probeCount := s3test.StartFaultyServer(t), new(memoryRegistry), 0
	store, err := objectstore.Open(server.URL, nil)
	require.NoError(t, err)
	server.SetFaults(func(request *http.Request) s3test.Fault {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, probeKey) {
			if probeCount++; probeCount%2 == 1 {
				return s3test.SlowDown
			}
		}
		return s3test.NoFault
	})
	for range 2 {
		require.NoError(t, Claim(t.Context(), store, "cluster", feature.Latest, registry))
	}
}

func TestClaimIsConfirmedOnAFullStore(t *testing.T) {
	injector, registry := new(faults.Injector), new(memoryRegistry)
	store, err := objectstore.Open("file://"+t.TempDir(), injector)
	require.NoError(t, err)
	require.NoError(t, Claim(t.Context(), store, "cluster", feature.Latest, registry))
	injector.SetRules(faults.Rule{Point: objectstore.FaultPut, Action: faults.NoSpace})
	require.NoError(t, Claim(t.Context(), store, "cluster", feature.Latest, registry))
}

func TestFirstClaimOfAFullStoreWaitsForTheProbe(t *testing.T) {
	injector, registry := new(faults.Injector), new(memoryRegistry)
	store, err := objectstore.Open("file://"+t.TempDir(), injector)
	require.NoError(t, err)
	injector.SetRules(faults.Rule{Point: objectstore.FaultPut, Subject: probeKey, Action: faults.NoSpace})
	err = Claim(t.Context(), overwritingStore{store}, "cluster", feature.Latest, registry)
	require.True(t, objectstore.IsFull(err), "%v", err)
	require.NotErrorIs(t, err, ErrUnusable)
	require.Empty(t, registry.bucketID)
	injector.SetRules()
	requireRefusal(t, Claim(t.Context(), overwritingStore{store}, "cluster", feature.Latest, registry), "despite If-None-Match")
}

func TestBackupTargetIsNoStoreOfACluster(t *testing.T) {
	ctx, store := t.Context(), objectstore.NewMemory()
	require.NoError(t, ClaimForBackups(ctx, store, "first"))
	requireRefusal(t, Claim(ctx, store, "second", feature.Latest, new(memoryRegistry)), "the target of backups")

	// An earlier release has accepted it.
	require.NoError(t, createDocument(ctx, store, identityKey, Identity{documentHeader{FormatVersion: recordsFormatVersion}, "second", "bucket"}))
	require.NoError(t, Claim(ctx, store, "second", feature.Latest, new(memoryRegistry)))
	isBackupStore, err := IsBackupStore(ctx, store)
	require.NoError(t, err)
	require.False(t, isBackupStore)
}
