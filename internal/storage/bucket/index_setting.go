package bucket

import (
	"context"
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// indexSetting records a collection's index as of one metadata revision. Objects are immutable, so a change is a new document.
type indexSetting struct {
	documentHeader
	// TargetRecall is zero if the index was dropped.
	TargetRecall float64 `json:"target_recall"`
}

func getIndexSettingPrefix(collectionID uint64) string {
	return manifest.GetCollectionPrefix(collectionID) + "index-settings/"
}

// readIndexSettings returns the keys of a collection's settings, oldest first, and the target recall of the last.
func readIndexSettings(ctx context.Context, store objectstore.Store, collectionID uint64) (keys []string, targetRecall float64, err error) {
	if keys, err = store.List(ctx, getIndexSettingPrefix(collectionID)); len(keys) == 0 {
		return nil, 0, err
	}
	var setting indexSetting
	err = readDocument(ctx, store, keys[len(keys)-1], &setting)
	return keys, setting.TargetRecall, err
}

// ReadIndexSetting returns the target recall of a collection's index, or zero if the bucket records none.
func ReadIndexSetting(ctx context.Context, store objectstore.Store, collectionID uint64) (targetRecall float64, err error) {
	_, targetRecall, err = readIndexSettings(ctx, store, collectionID)
	return targetRecall, err
}

// WriteIndexSetting records the target recall that a collection's index had at revision, or zero for no index. It
// writes nothing if the bucket already has that value or a later revision, and replaces an unreadable document.
func WriteIndexSetting(ctx context.Context, store objectstore.Store, collectionID uint64, targetRecall float64, revision int64) error {
	keys, storedRecall, err := readIndexSettings(ctx, store, collectionID)
	if len(keys) == 0 && err != nil || err == nil && storedRecall == targetRecall {
		return err
	}
	key := fmt.Sprintf("%s%019d.json", getIndexSettingPrefix(collectionID), revision)
	if len(keys) > 0 && keys[len(keys)-1] >= key {
		return nil
	}
	if err := createDocument(ctx, store, key, indexSetting{documentHeader{FormatVersion: formatVersion}, targetRecall}); err != nil {
		return err
	}
	for _, earlierKey := range keys {
		if err := store.Delete(ctx, earlierKey); err != nil {
			return err
		}
	}
	return nil
}
