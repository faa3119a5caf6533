package bucket

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// The document has a valid checksum, so that each input reaches the decoder of the index.
func FuzzReadIndexSetting(f *testing.F) {
	f.Add("")
	f.Add("CgIoAg==")
	f.Add("not base64")
	f.Fuzz(func(t *testing.T, encodedIndex string) {
		store := objectstore.NewMemory()
		if writeSetting(t.Context(), store, manifest.GetCollectionPrefix(1)+indexSettingDirectory, settingValue{TargetRecall: 0.9, Index: encodedIndex}, 1) != nil {
			t.Skip("JSON cannot hold the input")
		}
		settings := &metapb.CollectionSettings{Schema: &metapb.Collection{Id: 1}}
		if _, err := IndexSetting.Read(t.Context(), store, settings, SettingRevisions{}); settings.Index == nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}

// FuzzReadDocuments stores its input as each kind of document. Callers retry any error but ErrCorrupt and ErrUnusable.
// The seeds omit the checksum, as a document may.
func FuzzReadDocuments(f *testing.F) {
	f.Add(`{"format_version": 1, "id": "1", "name": "a", "dimension": 2, "metric": "METRIC_L2", "shard_count": 2, "definition": "KAI="}`)
	f.Add(`{"format_version": 1, "id": "1", "shard_count": 1, "definition": "KAI="}`)
	f.Add(`{"format_version": 2, "revision": 1, "collections": [{"id": "1", "name": "a"}]}`)
	f.Add(`{"format_version": 2, "id": "1", "checkpoints": [3, 4]}`)
	f.Add(`{"format_version": 2, "name": "a", "aliases": {"b": "a"}, "snapshots": [{"collection": "a", "name": "a", "create_unix_ms": 1, "id": "1"}]}`)
	f.Add(`{"format_version": 1, "interval_ms": 1000, "retention_ms": 2000}`)
	f.Add(`{"format_version": 1, "tombstone_retention_ns": 1000, "text_attributes": ["title"], "text_language": "english"}`)
	recordKey := CheckpointRecord{CollectionID: 1, Checkpoints: []uint64{3, 4}}.GetKey()
	f.Fuzz(func(t *testing.T, content string) {
		ctx, store := t.Context(), objectstore.NewMemory()
		for _, key := range []string{
			identityKey, GetSchemaKey(1), GetCatalogKey(1), recordKey, getBackupKey("a"),
			aliasesPrefix + "1.json", manifest.GetCollectionPrefix(1) + scheduleSettingDirectory + "1.json",
			manifest.GetCollectionPrefix(1) + tombstoneSettingDirectory + "1.json", manifest.GetCollectionPrefix(1) + textSettingDirectory + "1.json",
		} {
			require.NoError(t, objectstore.CreateFromBytes(ctx, store, key, []byte(content)))
		}
		isAccepted := func(_ any, err error) bool {
			require.True(t, err == nil || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnusable), err)
			return err == nil
		}
		isAccepted(ReadIdentity(ctx, store))
		isAccepted(ReadCatalog(ctx, store, 1))
		isAccepted(ReadBackup(ctx, store, "a"))
		isAccepted(ReadAliases(ctx, store))
		for _, setting := range Settings {
			isAccepted(setting.Read(ctx, store, newSettings(), SettingRevisions{}))
		}
		if record, err := ReadCheckpointRecord(ctx, store, recordKey); isAccepted(record, err) {
			require.Equal(t, []uint64{3, 4}, record.Checkpoints)
		}
		// A restore reads schema.ShardCount shards into a collection of collection.ShardCount.
		if schema, err := ReadSchema(ctx, store, 1); isAccepted(schema, err) {
			if collection, err := schema.GetCollection(); isAccepted(collection, err) {
				require.Equal(t, schema.ShardCount, collection.ShardCount)
			}
		}
	})
}
