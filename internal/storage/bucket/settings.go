package bucket

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// The directories of the settings that can change. Objects are immutable, so a change is a new document.
const (
	indexSettingDirectory     = "index-settings/"
	scheduleSettingDirectory  = "schedule-settings/"
	tombstoneSettingDirectory = "tombstone-settings/"
	textSettingDirectory      = "text-settings/"
	// aliasesPrefix is at the root, because aliases belong to the cluster.
	aliasesPrefix = "aliases/"
	// aliasesCopyPrefix sorts after checkpointsPrefix, so a copy in key order has aliases that are as recent as its records.
	aliasesCopyPrefix = "cluster-aliases/"
)

// settingValue has only the fields of its directory set. The zero value means that the index or the schedule was removed.
type settingValue struct {
	TargetRecall float64 `json:"target_recall,omitempty"`
	// Index is the whole metapb.Index in base64. Releases before feature version 3 wrote none.
	Index                   string   `json:"index,omitempty"`
	IntervalMillis          int64    `json:"interval_ms,omitempty"`
	RetentionMillis         int64    `json:"retention_ms,omitempty"`
	TextAttributes          []string `json:"text_attributes,omitempty"`
	TextLanguage            string   `json:"text_language,omitempty"`
	Aliases                 Aliases  `json:"aliases,omitzero"`
	TombstoneRetentionNanos int64    `json:"tombstone_retention_ns,omitempty"`
}

// settingDocument records a setting as of one metadata revision.
type settingDocument struct {
	documentHeader
	settingValue
}

// getSettingMarkerKey returns the key of an object that stays once prefix has a document. A copy of a live store can miss both
// a document and its successor.
func getSettingMarkerKey(prefix string) string {
	return strings.TrimSuffix(prefix, "/") + "-recorded.json"
}

// readSetting returns the keys under prefix, oldest first, and the value of the last.
func readSetting(ctx context.Context, store objectstore.Store, prefix string) (keys []string, value settingValue, err error) {
	if keys, err = store.List(ctx, prefix); err != nil {
		return nil, value, err
	}
	if len(keys) == 0 {
		isRecorded, err := hasObject(ctx, store, getSettingMarkerKey(prefix))
		if isRecorded {
			err = fmt.Errorf("%s requires a document in %s: %w", getSettingMarkerKey(prefix), prefix, objectstore.ErrNotFound)
		}
		return nil, value, err
	}
	var stored settingDocument
	err = readDocument(ctx, store, keys[len(keys)-1], &stored)
	return keys, stored.settingValue, err
}

// writeSetting keeps a document of revision or a later one. It also writes an equal value, and a zero one where none is stored,
// because a lagging node or a delayed request may still write another one with a lower revision.
func writeSetting(ctx context.Context, store objectstore.Store, prefix string, value settingValue, revision int64) error {
	keys, err := store.List(ctx, prefix)
	if err != nil {
		return err
	}
	key := fmt.Sprintf("%s%019d.json", prefix, revision)
	if len(keys) > 0 && keys[len(keys)-1] > key {
		return nil
	}
	if !slices.Contains(keys, key) {
		if err := createDocument(ctx, store, key, settingDocument{documentHeader{FormatVersion: formatVersion}, value}); err != nil {
			return err
		}
	}
	isRecorded, err := hasObject(ctx, store, getSettingMarkerKey(prefix))
	if err == nil && !isRecorded {
		err = createDocument(ctx, store, getSettingMarkerKey(prefix), documentHeader{FormatVersion: formatVersion})
	}
	if err != nil {
		return err
	}
	for _, earlierKey := range slices.DeleteFunc(keys, func(other string) bool { return other == key }) {
		if err := store.Delete(ctx, earlierKey); err != nil {
			return err
		}
	}
	return nil
}

// ReadIndexSetting returns a collection's index, or nil if the bucket records none. Only its TargetRecall is set if an earlier release wrote it.
func ReadIndexSetting(ctx context.Context, store objectstore.Store, collectionID uint64) (*metapb.Index, error) {
	_, value, err := readSetting(ctx, store, manifest.GetCollectionPrefix(collectionID)+indexSettingDirectory)
	if err != nil || value.TargetRecall == 0 {
		return nil, err
	}
	index := &metapb.Index{TargetRecall: value.TargetRecall}
	encoded, err := base64.StdEncoding.DecodeString(value.Index)
	if err = cmp.Or(err, index.UnmarshalVT(encoded)); err != nil {
		return nil, fmt.Errorf("%w: index setting: %w", ErrCorrupt, err)
	}
	return index, nil
}

// WriteIndexSetting records the index, which may be nil, that a collection had at revision.
func WriteIndexSetting(ctx context.Context, store objectstore.Store, collectionID uint64, index *metapb.Index, revision int64) error {
	encoded, err := index.MarshalVT()
	if err != nil {
		return err
	}
	value := settingValue{TargetRecall: index.GetTargetRecall(), Index: base64.StdEncoding.EncodeToString(encoded)}
	return writeSetting(ctx, store, manifest.GetCollectionPrefix(collectionID)+indexSettingDirectory, value, revision)
}

// ReadScheduleSetting returns a collection's snapshot schedule, or nil if the bucket records none.
func ReadScheduleSetting(ctx context.Context, store objectstore.Store, collectionID uint64) (*metapb.SnapshotSchedule, error) {
	_, value, err := readSetting(ctx, store, manifest.GetCollectionPrefix(collectionID)+scheduleSettingDirectory)
	if err != nil || value.IntervalMillis == 0 {
		return nil, err
	}
	return &metapb.SnapshotSchedule{IntervalMs: value.IntervalMillis, RetentionMs: value.RetentionMillis}, nil
}

// WriteScheduleSetting records the snapshot schedule, which may be nil, that a collection had at revision.
func WriteScheduleSetting(ctx context.Context, store objectstore.Store, collectionID uint64, schedule *metapb.SnapshotSchedule, revision int64) error {
	value := settingValue{IntervalMillis: schedule.GetIntervalMs(), RetentionMillis: schedule.GetRetentionMs()}
	return writeSetting(ctx, store, manifest.GetCollectionPrefix(collectionID)+scheduleSettingDirectory, value, revision)
}

// ReadTombstoneSetting returns the current tombstone retention of a collection, which is that of schema unless the bucket records a change.
func ReadTombstoneSetting(ctx context.Context, store objectstore.Store, schema *metapb.Collection) (time.Duration, error) {
	keys, value, err := readSetting(ctx, store, manifest.GetCollectionPrefix(schema.Id)+tombstoneSettingDirectory)
	if err != nil || len(keys) == 0 {
		return time.Duration(schema.TombstoneRetentionNs), err
	}
	return time.Duration(value.TombstoneRetentionNanos), nil
}

// WriteTombstoneSetting records the tombstone retention that a collection had at revision.
func WriteTombstoneSetting(ctx context.Context, store objectstore.Store, collectionID uint64, retention time.Duration, revision int64) error {
	value := settingValue{TombstoneRetentionNanos: int64(retention)}
	return writeSetting(ctx, store, manifest.GetCollectionPrefix(collectionID)+tombstoneSettingDirectory, value, revision)
}

// ReadTextIndexSetting returns the attributes and the language of a collection's text index, or nil if the bucket records none.
func ReadTextIndexSetting(ctx context.Context, store objectstore.Store, collectionID uint64) (*metapb.TextIndex, error) {
	_, value, err := readSetting(ctx, store, manifest.GetCollectionPrefix(collectionID)+textSettingDirectory)
	if err != nil || len(value.TextAttributes) == 0 {
		return nil, err
	}
	return &metapb.TextIndex{Attributes: value.TextAttributes, Language: value.TextLanguage}, nil
}

// WriteTextIndexSetting records the text index, which may be nil, that a collection had at revision. It writes nothing for a
// collection that has never had one.
func WriteTextIndexSetting(ctx context.Context, store objectstore.Store, collectionID uint64, index *metapb.TextIndex, revision int64) error {
	prefix := manifest.GetCollectionPrefix(collectionID) + textSettingDirectory
	if index == nil {
		if keys, err := store.List(ctx, prefix); err != nil || len(keys) == 0 {
			return err
		}
	}
	return writeSetting(ctx, store, prefix, settingValue{TextAttributes: index.GetAttributes(), TextLanguage: index.GetLanguage()}, revision)
}

// Aliases holds the collection name of each alias. It is nil if a store does not record them.
type Aliases map[string]string

// ReadAliases returns the newest aliases of a cluster's store. Either directory replaces the other if that is missing or
// corrupt, except that aliasesPrefix can be too old for the records if it is older than the copy.
func ReadAliases(ctx context.Context, store objectstore.Store) (Aliases, error) {
	getNewestName := func(keys []string) string {
		if len(keys) == 0 {
			return ""
		}
		return path.Base(keys[len(keys)-1])
	}
	keys, value, err := readSetting(ctx, store, aliasesPrefix)
	if err != nil && !IsMissingOrCorrupt(err) {
		return nil, err
	}
	copyKeys, copyValue, copyErr := readSetting(ctx, store, aliasesCopyPrefix)
	switch name, copyName := getNewestName(keys), getNewestName(copyKeys); {
	case copyErr == nil && copyName != "" && (err != nil || copyName > name):
		return copyValue.Aliases, nil
	case copyErr == nil || IsMissingOrCorrupt(copyErr) && copyName != "" && name >= copyName:
		return value.Aliases, err
	default:
		return nil, copyErr
	}
}

// WriteAliasesCopy follows WriteAliases with the same arguments. It requires feature version 4.
func WriteAliasesCopy(ctx context.Context, store objectstore.Store, aliases Aliases, revision int64) error {
	return writeSetting(ctx, store, aliasesCopyPrefix, settingValue{Aliases: aliases}, revision)
}

// WriteAliases records the aliases, which are not nil, that the cluster had at revision.
func WriteAliases(ctx context.Context, store objectstore.Store, aliases Aliases, revision int64) error {
	return writeSetting(ctx, store, aliasesPrefix, settingValue{Aliases: aliases}, revision)
}
