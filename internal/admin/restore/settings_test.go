package restore

import (
	"bytes"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// changeSettings gives each setting of collection 1 a value that depends on number, and flushes the collection.
func (c *modelCluster) changeSettings(number int) {
	c.revision++
	c.settings = metastore.CatalogState{
		FeatureVersion:             feature.Latest,
		SettingsRevisions:          map[uint64]int64{1: c.revision},
		Indexes:                    map[uint64]*metapb.Index{1: {TargetRecall: 1 / float64(number)}},
		TextIndexes:                map[uint64]*metapb.TextIndex{1: {Attributes: []string{strings.Repeat("a", number)}}},
		Schedules:                  map[uint64]*metapb.SnapshotSchedule{1: {IntervalMs: int64(number)}},
		ChangedTombstoneRetentions: map[uint64]time.Duration{1: time.Duration(number) * time.Hour},
		ImportHistories:            map[uint64][]byte{1: {byte(number)}},
	}
	c.flushCollection(1, number%2)
}

func TestOlderMissingOrCorruptSettingIsAGap(t *testing.T) {
	cluster := buildTwoCollections(t, feature.Latest)
	cluster.changeSettings(1)
	earlier := cluster.getObjects()
	cluster.changeSettings(2)
	plan, err := cluster.getObjects().inspect(t, Config{})
	require.NoError(t, err)
	require.Empty(t, plan.gaps)
	require.True(t, cluster.getCatalogState().GetSettings(1).EqualVT(plan.collections[0].settings), "settings are %v", plan.collections[0].settings)

	for directory, name := range map[string]string{
		"index-settings": "index", "text-settings": "text index", "schedule-settings": "snapshot schedule",
		"tombstone-settings": "tombstone retention", "import-settings": "import history",
	} {
		prefix := manifest.GetCollectionPrefix(1) + directory
		missing, corrupt := cluster.getObjects().deleteKeys(t, prefix), cluster.getObjects()
		older := maps.Clone(missing)
		for _, key := range earlier.listKeys(prefix) {
			older[key] = earlier[key]
		}
		for _, key := range corrupt.listKeys(prefix + "/") {
			corrupt[key] = bytes.Replace(corrupt[key], []byte("format"), []byte("formal"), 1)
		}
		for _, objects := range []objectMap{missing, corrupt, older} {
			plan, err := objects.inspect(t, Config{})
			require.NoError(t, err)
			require.Len(t, plan.gaps, 1)
			require.Contains(t, plan.gaps[0], `"a" has lost its latest `+name)
			retention := time.Duration(plan.collections[0].settings.Schema.TombstoneRetentionNs)
			require.Equal(t, directory == "tombstone-settings", retention == limits.MaxTombstoneRetention)
		}
	}
}

func TestVersionsWithoutARetentionAreAGap(t *testing.T) {
	for _, hasSetting := range []bool{false, true} {
		collection := &sourceCollection{
			settings: &metapb.CollectionSettings{Schema: &metapb.Collection{}}, segments: [][]manifest.Segment{{{HasVersions: true}}}, hasTombstoneSetting: hasSetting,
		}
		inspector := &sourceInspector{sourcePlan: sourcePlan{collections: []*sourceCollection{collection}}}
		require.NoError(t, inspector.completeSettings(t.Context()))
		require.Equal(t, hasSetting, len(inspector.gaps) == 0)
	}
}

func TestFingerprintCoversEverySetting(t *testing.T) {
	fingerprints := map[string]bool{}
	for _, settings := range []*metapb.CollectionSettings{
		{Schema: &metapb.Collection{}},
		{Schema: &metapb.Collection{TombstoneRetentionNs: 1}},
		{Schema: &metapb.Collection{}, Index: &metapb.Index{TargetRecall: 0.9}},
		{Schema: &metapb.Collection{}, TextIndex: &metapb.TextIndex{Attributes: []string{"title"}}},
		{Schema: &metapb.Collection{}, Schedule: &metapb.SnapshotSchedule{IntervalMs: 1}},
		{Schema: &metapb.Collection{}, ImportHistory: []byte{1}},
	} {
		fingerprint := (&sourceCollection{settings: settings}).getFingerprint()
		require.NotContains(t, fingerprints, fingerprint, "settings are %v", settings)
		fingerprints[fingerprint] = true
	}
}
