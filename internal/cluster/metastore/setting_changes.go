package metastore

import (
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
)

// addSetting returns addValue, which also raises the collection's CatalogState.SettingsRevisions to changeRevision.
func addSetting(collectionID uint64, changeRevision int64, addValue catalogEntry) catalogEntry {
	return func(s *CatalogState) {
		addValue(s)
		s.SettingsRevisions[collectionID] = max(s.SettingsRevisions[collectionID], changeRevision)
	}
}

// recordSettingChange accompanies the removal of a setting, and the change of one whose key is also written for other reasons.
func (c *change) recordSettingChange(collectionID uint64) {
	if c.readState.FeatureVersion >= feature.Version6 && c.readState.Collections[collectionID] != nil {
		c.writes = append(c.writes, clientv3.OpPut(formatCollectionKey(settingChangePrefix, collectionID), ""))
	}
}
