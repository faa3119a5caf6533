package completeness

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

type storeWithoutSettings struct{ objectstore.Store }

func (s storeWithoutSettings) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	if strings.Contains(key, "-settings/") {
		return errors.New("injected failure")
	}
	return s.Store.Create(ctx, key, write)
}

func TestRecordFollowsEveryChangeOfASetting(t *testing.T) {
	t.Parallel()
	ctx, server, store := t.Context(), metatest.Start(t), objectstore.NewMemory()
	catalog := metastore.SnapshotStore{Catalog: server.Catalog}
	require.NoError(t, bucket.Claim(ctx, store, "cluster", feature.Latest, server.Store))
	schema, err := catalog.CreateCollection(ctx, &metapb.Collection{Name: "photos", ShardCount: 1}, nil)
	require.NoError(t, err)
	id, writer := schema.Id, NewWriter(store, server.Store, func() {})
	for step, changeSetting := range []func() error{
		func() error { return catalog.SetTombstoneRetention(ctx, id, time.Hour) },
		func() error { return catalog.CreateIndex(ctx, id, 0.9) },
		func() error { return catalog.CreateIndex(ctx, id, 0.99) },
		func() error { return catalog.CreateTextIndex(ctx, id, []string{"title"}, "") },
		func() error {
			return catalog.SetSchedule(ctx, id, &metapb.SnapshotSchedule{IntervalMs: 1, RetentionMs: 2})
		},
		func() error { return catalog.DropIndex(ctx, id) },
		func() error { return catalog.DropTextIndex(ctx, id) },
		func() error { return catalog.SetSchedule(ctx, id, nil) },
		func() error { return catalog.SetTombstoneRetention(ctx, id, 0) },
	} {
		require.NoError(t, changeSetting())
		state := catalog.GetState()
		failing := NewWriter(storeWithoutSettings{store}, server.Store, func() {})
		require.ErrorContains(t, failing.WriteRecord(ctx, state, id, []uint64{0}, 1), "injected failure", "step %d", step)

		require.NoError(t, writer.WriteRecord(ctx, state, id, []uint64{0}, 1))
		_, bounds, err := bucket.ListCheckpointRecords(ctx, store, id)
		require.NoError(t, err)
		require.Equal(t, state.SettingsRevisions[id], bounds.SettingsRevision)
		stored, expected := &metapb.CollectionSettings{Schema: state.Collections[id].CloneVT()}, state.GetSettings(id)
		for _, setting := range bucket.Settings {
			_, err := setting.Read(ctx, store, stored, bucket.SettingRevisions{Required: bounds.SettingsRevision})
			require.NoError(t, err)
		}
		require.Equal(t, expected.TextIndex.GetAttributes(), stored.TextIndex.GetAttributes(), "step %d", step)
		stored.TextIndex = expected.TextIndex
		require.True(t, expected.EqualVT(stored), "step %d has stored %v", step, stored)
	}
}
