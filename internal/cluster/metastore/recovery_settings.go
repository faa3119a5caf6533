package metastore

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// These methods add to a draft what the object store has recorded after the draft's catalog (journal/settings-in-recovery.md).

// applyChange applies the single-key writes of decide. A new key sorts after all earlier ones in BuildRequest.
func (d *RecoveryDraft) applyChange(decide func(*change)) error {
	next := &change{readState: d.State}
	decide(next)
	for _, write := range next.writes {
		key := string(write.KeyBytes())
		if write.IsDelete() {
			delete(d.entries, key)
			continue
		}
		d.changeCount++
		createRevision := cmp.Or(d.entries[key].GetCreateRevision(), d.firstRevision+d.changeCount)
		d.putValue(key, write.ValueBytes())
		d.entries[key].CreateRevision = createRevision
	}
	return next.err
}

// PutSettings replaces those of one of State.Collections. Of settings.Schema it uses only the ID and the tombstone retention.
func (d *RecoveryDraft) PutSettings(settings *metapb.CollectionSettings) error {
	id := settings.Schema.Id
	previous := d.State.GetSettings(id)
	if previous.EqualVT(settings) {
		return nil
	}
	return d.applyChange(func(next *change) {
		for _, prefix := range []string{indexPrefix, schedulePrefix} {
			next.deleteKey(formatCollectionKey(prefix, id))
		}
		if settings.Index != nil {
			next.putMessage(formatCollectionKey(indexPrefix, id), settings.Index)
		}
		if settings.Schedule != nil {
			next.putMessage(formatCollectionKey(schedulePrefix, id), settings.Schedule)
		}
		switch index := settings.TextIndex; {
		case index == nil:
			next.deleteKey(formatCollectionKey(textIndexPrefix, id))
		case !slices.Equal(index.Attributes, previous.TextIndex.GetAttributes()) || index.Language != previous.TextIndex.GetLanguage():
			next.putTextIndex(id, index)
		}
		if retention := settings.Schema.TombstoneRetentionNs; retention != previous.Schema.TombstoneRetentionNs {
			next.putTombstoneRetention(id, time.Duration(retention))
		}
		if !bytes.Equal(settings.ImportHistory, previous.ImportHistory) {
			next.putImportHistory(id, settings.ImportHistory)
		}
		next.recordSettingChange(id)
	})
}

// PutAliases replaces all aliases. collectionNames is keyed by the alias, and may name collections that the draft lacks.
func (d *RecoveryDraft) PutAliases(collectionNames map[string]string) error {
	return d.applyChange(func(next *change) {
		for name := range d.State.Aliases {
			if collectionNames[name] == "" {
				next.deleteKey(aliasPrefix + name)
				next.writes = append(next.writes, clientv3.OpPut(aliasDeletionKey, ""))
			}
		}
		for _, name := range slices.Sorted(maps.Keys(collectionNames)) {
			if d.State.Aliases[name].GetCollection() != collectionNames[name] {
				next.putMessage(aliasPrefix+name, d.State.buildAlias(name, collectionNames[name]))
			}
		}
	})
}

// PutSnapshot adds or replaces the record of a snapshot.
func (d *RecoveryDraft) PutSnapshot(record *metapb.CollectionSnapshot) error {
	return d.applyChange(func(next *change) { next.putSnapshot(record) })
}

// DeleteSnapshot removes the record of a complete snapshot.
func (d *RecoveryDraft) DeleteSnapshot(record *metapb.CollectionSnapshot) {
	delete(d.entries, formatSnapshotKey(record.GetSchema().Name, record.Id))
}

// MarkWriteStateUnverified adds a collection to CatalogState.UnverifiedWriteStates. Every node must support feature version 6.
func (d *RecoveryDraft) MarkWriteStateUnverified(collectionID uint64) {
	d.putValue(formatCollectionKey(unverifiedWriteStatePrefix, collectionID), nil)
}
