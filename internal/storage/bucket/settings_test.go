package bucket

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

func newSettings() *metapb.CollectionSettings {
	return &metapb.CollectionSettings{Schema: &metapb.Collection{Id: 1}}
}

func TestIndexSettingOfTheHighestRevisionWins(t *testing.T) {
	ctx, store := t.Context(), objectstore.NewMemory()
	for _, step := range []struct {
		targetRecall     float64
		revision         int64
		expectedRecall   float64
		expectedKeyCount int
	}{{0, 5, 0, 1}, {0.9, 4, 0, 1}, {0.9, 9, 0.9, 1}, {0.9, 10, 0.9, 1}, {0.99, 11, 0.99, 1}, {0.9, 10, 0.99, 1}, {0, 100, 0, 1}, {0.99, 11, 0, 1}} {
		settings := newSettings()
		if step.targetRecall != 0 {
			settings.Index = &metapb.Index{TargetRecall: step.targetRecall}
		}
		require.NoError(t, IndexSetting.Write(ctx, store, settings, step.revision))
		keys, actual, err := readSetting(ctx, store, manifest.GetCollectionPrefix(1)+indexSettingDirectory)
		require.NoError(t, err)
		require.Equal(t, step.expectedRecall, actual.TargetRecall, "%+v", step)
		require.Len(t, keys, step.expectedKeyCount, "%+v", step)
	}
}

func TestCorruptIndexSettingIsReplaced(t *testing.T) {
	ctx, store := t.Context(), objectstore.NewMemory()
	require.NoError(t, objectstore.CreateFromBytes(ctx, store, manifest.GetCollectionPrefix(1)+indexSettingDirectory+"0000000000000000003.json", []byte("{")))
	actual, expected := newSettings(), newSettings()
	_, err := IndexSetting.Read(ctx, store, actual, SettingRevisions{})
	require.ErrorContains(t, err, "corrupt")
	expected.Index = &metapb.Index{TargetRecall: 0.9, Codebook: &metapb.Codebook{Id: 5}}
	require.NoError(t, IndexSetting.Write(ctx, store, expected, 4))
	_, err = IndexSetting.Read(ctx, store, actual, SettingRevisions{})
	require.NoError(t, err)
	require.True(t, expected.EqualVT(actual), "settings are %v", actual)
}

func TestSettingThatChangesDuringACopyIsNotAbsent(t *testing.T) {
	ctx, store, copied := t.Context(), objectstore.NewMemory(), objectstore.NewMemory()
	settings := newSettings()
	settings.Schedule = &metapb.SnapshotSchedule{IntervalMs: 1000}
	require.NoError(t, ScheduleSetting.Write(ctx, store, settings, 1))
	var listedKeys []string
	for _, directory := range []string{"", scheduleSettingDirectory} {
		keys, err := store.List(ctx, manifest.GetCollectionPrefix(1)+directory)
		require.NoError(t, err)
		listedKeys = append(listedKeys, keys...)
	}
	settings.Schedule.IntervalMs = 2000
	require.NoError(t, ScheduleSetting.Write(ctx, store, settings, 2))
	for _, key := range listedKeys {
		if data, err := objectstore.ReadAll(ctx, store, key); err == nil {
			require.NoError(t, objectstore.CreateFromBytes(ctx, copied, key, data))
		}
	}
	_, err := ScheduleSetting.Read(ctx, copied, newSettings(), SettingRevisions{})
	require.ErrorIs(t, err, objectstore.ErrNotFound)
}

func TestOneIntactCopyOfTheAliasesSuffices(t *testing.T) {
	expected := Aliases{"current": "photos"}
	for _, test := range []struct {
		corruptPrefix string
		// The corrupt document has revision 5.
		intactRevision int64
		isReadable     bool
	}{{aliasesPrefix, 5, true}, {aliasesCopyPrefix, 5, true}, {aliasesCopyPrefix, 4, false}} {
		ctx, store := t.Context(), objectstore.NewMemory()
		require.NoError(t, WriteAliases(ctx, store, expected, test.intactRevision))
		require.NoError(t, WriteAliasesCopy(ctx, store, expected, test.intactRevision))
		require.NoError(t, store.DeleteAll(ctx, test.corruptPrefix))
		require.NoError(t, objectstore.CreateFromBytes(ctx, store, test.corruptPrefix+"0000000000000000005.json", []byte("{")))
		actual, err := ReadAliases(ctx, store)
		if test.isReadable {
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		} else {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	}
}

func TestSettingsAreNotStoredBelowALaterDocumentWithAnotherValue(t *testing.T) {
	ctx, store, settings := t.Context(), objectstore.NewMemory(), newSettings()
	settings.Index = &metapb.Index{TargetRecall: 0.9, Codebook: &metapb.Codebook{Id: 5}}
	require.NoError(t, WriteSettings(ctx, store, settings, 100, feature.Latest))
	settings.Index.Codebook = nil
	require.NoError(t, WriteSettings(ctx, store, settings, 10, feature.Latest))
	settings.Schema.TombstoneRetentionNs = 1
	require.ErrorIs(t, WriteSettings(ctx, store, settings, 11, feature.Latest), ErrLaterSetting)
}
