package bucket

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// The directories of the settings that can change. Objects are immutable, so a change is a new document.
const (
	indexSettingDirectory     = "index-settings/"
	scheduleSettingDirectory  = "schedule-settings/"
	tombstoneSettingDirectory = "tombstone-settings/"
	textSettingDirectory      = "text-settings/"
	importSettingDirectory    = "import-settings/"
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
	ImportHistory           []byte   `json:"import_history,omitempty"`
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

// getNewestRevision returns the revision of the last of the keys from readSetting, or 0.
func getNewestRevision(keys []string) int64 {
	if len(keys) == 0 {
		return 0
	}
	revision, _ := strconv.ParseInt(strings.TrimSuffix(path.Base(keys[len(keys)-1]), ".json"), 10, 64)
	return revision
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

// Aliases holds the collection name of each alias. It is nil if a store does not record them.
type Aliases map[string]string

// ReadAliases returns the newest aliases of a cluster's store.
func ReadAliases(ctx context.Context, store objectstore.Store) (Aliases, error) {
	aliases, _, err := ReadAliasesWithRevision(ctx, store)
	return aliases, err
}

// ReadAliasesWithRevision also returns the revision of the newest document, even if that is corrupt. Either directory replaces the
// other if that is missing or corrupt, except that aliasesPrefix can be too old for the records if it is older than the copy.
func ReadAliasesWithRevision(ctx context.Context, store objectstore.Store) (Aliases, int64, error) {
	keys, value, err := readSetting(ctx, store, aliasesPrefix)
	if err != nil && !IsMissingOrCorrupt(err) {
		return nil, 0, err
	}
	copyKeys, copyValue, copyErr := readSetting(ctx, store, aliasesCopyPrefix)
	switch revision, copyRevision := getNewestRevision(keys), getNewestRevision(copyKeys); {
	case copyErr == nil && len(copyKeys) > 0 && (err != nil || copyRevision > revision):
		return copyValue.Aliases, copyRevision, nil
	case copyErr == nil || IsMissingOrCorrupt(copyErr) && len(copyKeys) > 0 && revision >= copyRevision:
		return value.Aliases, revision, err
	default:
		return nil, max(revision, copyRevision), copyErr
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
