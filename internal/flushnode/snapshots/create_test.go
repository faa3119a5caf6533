package snapshots

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// interruptedMetadata commits only the first BeginSnapshot, and reports an error for each. The second one calls cancel.
type interruptedMetadata struct {
	metastore.SnapshotStore
	cancel context.CancelFunc
	first  *metapb.CollectionSnapshot
}

func (m *interruptedMetadata) BeginSnapshot(ctx context.Context, collectionID uint64, requested *metapb.CollectionSnapshot) (_ *metapb.CollectionSnapshot, err error) {
	if m.first != nil {
		m.cancel()
		return &metapb.CollectionSnapshot{Id: m.first.Id + 1}, ctx.Err()
	}
	if m.first, err = m.SnapshotStore.BeginSnapshot(ctx, collectionID, requested); err != nil {
		return nil, err
	}
	return m.first, io.ErrUnexpectedEOF
}

func TestCanceledSnapshotRemovesARecordWhoseCommitWasNotReported(t *testing.T) {
	server := metatest.Start(t)
	schema, err := server.Catalog.CreateCollection(t.Context(), &metapb.Collection{Name: "photos", Dimension: 1, Metric: metapb.Metric_METRIC_L2, ShardCount: 1}, nil)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	metadata := &interruptedMetadata{SnapshotStore: metastore.SnapshotStore{Catalog: server.Catalog}, cancel: cancel}
	manager := NewManager(Config{
		Metadata:       metadata.SnapshotStore,
		SealCollection: func(context.Context, *metapb.Collection) error { return nil },
		ReportFailure:  func(context.Context, string, string, error) {},
	})
	manager.Pins = NewPins(metadata, objectstore.NewMemory())

	_, err = manager.createCurrentSnapshot(ctx, schema, &metapb.CollectionSnapshot{Name: "daily", RequestId: "request"}, 0)
	require.ErrorIs(t, err, context.Canceled)
	require.NotNil(t, metadata.first)
	require.Empty(t, server.Catalog.GetState().CollectionSnapshots)
}
