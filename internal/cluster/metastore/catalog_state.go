package metastore

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// CatalogState is the catalog at one etcd revision. Neither it nor the messages in it may be modified.
type CatalogState struct {
	ClusterID string
	Revision  int64
	// FeatureVersion selects the formats that may be written. It never decreases.
	FeatureVersion feature.Version
	// Coordinator names the meta node that was elected last. It may have failed.
	Coordinator string
	// Nodes holds every registered node, live or not.
	Nodes map[string]*metapb.Node
	// LiveNodes holds the nodes with a lease. A node without one may still be serving.
	LiveNodes map[string]bool
	// Draining holds the names that `veclog drain` marked, including nodes that are no longer registered.
	Draining map[string]bool
	// RemovedNodes holds those of Draining that have stopped after their drain was complete.
	RemovedNodes map[string]bool
	// Collections, CollectionsByName and Placements exclude dropped collections. CollectionsByName also excludes SoftDeleted.
	Collections       map[uint64]*metapb.Collection
	CollectionsByName map[string]*metapb.Collection
	// DiscoveryTimes holds the local time at which this process read each collection.
	DiscoveryTimes map[uint64]time.Time
	// Aliases is keyed by their names.
	Aliases map[string]*metapb.Alias
	// AliasRevisions holds the revision of the last change of each of Aliases.
	AliasRevisions map[string]int64
	// AliasAnnouncements holds the revision that announced a change, for each alias that a gateway must not resolve from its cache.
	AliasAnnouncements map[string]int64
	// AliasesRevision is the revision of the last change of Aliases, or announcement of one.
	AliasesRevision int64
	// CollectionsRevision is the revision of the last creation or drop. States that agree on it have the same collections.
	CollectionsRevision int64
	// Placements lacks a new collection until the coordinator has placed it.
	Placements map[uint64]*metapb.Placement
	// PlacementRevisions holds the revision of the last change of each of Placements.
	PlacementRevisions map[uint64]int64
	// Indexes holds the approximate index of each collection that has one.
	Indexes map[uint64]*metapb.Index
	// TextIndexes holds the text index of each collection that has one.
	TextIndexes map[uint64]*metapb.TextIndex
	// ImportHistories holds the encoded veclogv1.ImportHistory of each collection that has one.
	ImportHistories map[uint64][]byte
	// ChangedTombstoneRetentions overrides the values in Collections. GetTombstoneRetention combines both.
	ChangedTombstoneRetentions map[uint64]time.Duration
	// SettingsRevisions holds the revision of the last change of GetSettings, apart from the progress of an index. It lacks a collection
	// that has always had only the settings of its schema. Below feature version 6, it misses removals and changes of target_recall.
	SettingsRevisions map[uint64]int64
	// UnverifiedWriteStates holds the collections whose logs may have a later write fence than WriteStates, which must not change meanwhile.
	UnverifiedWriteStates map[uint64]bool
	// WriteStates lacks a collection that has always been writable.
	WriteStates map[uint64]*metapb.WriteState
	// Fenced holds the collections that `veclog recover` has begun to replace. They acknowledge no write.
	Fenced map[uint64]bool
	// Replacing holds the collections with a metapb.ReplacementFence. They acknowledge no write.
	Replacing map[uint64]bool
	// Dropped holds the collections with a tombstone, which alone permits deleting their data.
	Dropped map[uint64]bool
	// PendingDrops holds the dropped collections whose name is not yet free.
	PendingDrops map[uint64]PendingDrop
	// SoftDeleted holds the dropped collections whose last rows are not yet in a snapshot. They have no tombstone and
	// acknowledge no write, and their name may already belong to another collection.
	SoftDeleted map[uint64]bool
	// CollectionSnapshots is indexed by snapshot ID, and Schedules and Restores by collection ID.
	CollectionSnapshots map[uint64]*metapb.CollectionSnapshot
	Schedules           map[uint64]*metapb.SnapshotSchedule
	Restores            map[uint64]*metapb.Restore

	keyCount int64
	// conflictReporters holds those of Nodes that have history conflicts.
	conflictReporters []*metapb.Node
	// gatewayProcesses holds the process IDs that log nodes admit.
	gatewayProcesses map[uint64]bool
	// livenessRevisions holds the revision of the last registration of each of LiveNodes.
	livenessRevisions map[string]int64
	// retirementRevision is that of the last RetireGateway.
	retirementRevision int64
	// nameHolders holds the ID that each name is reserved for, also if that collection is soft-deleted or dropped.
	nameHolders map[string]uint64
	// nameRevisions holds the revision since which each name of nameHolders is reserved.
	nameRevisions map[string]int64
	// dropRevisions holds the revision of each tombstone.
	dropRevisions map[uint64]int64
	// snapshotRevisions holds the revision that created each of CollectionSnapshots.
	snapshotRevisions map[uint64]int64
	// expiryClock is the last stored value of the clock that Expirer advances.
	expiryClock time.Duration
	changed     chan struct{}
}

// PendingDrop is a collection with a tombstone whose logs may not have ended yet.
type PendingDrop struct {
	Collection *metapb.Collection
	// Placement is nil if the collection was never placed.
	Placement *metapb.Placement
}

// Changed returns a channel that is closed when a newer state exists.
func (s *CatalogState) Changed() <-chan struct{} {
	return s.changed
}

// IsDropped reports whether clients must see the collection as dropped.
func (s *CatalogState) IsDropped(collectionID uint64) bool {
	return s.Dropped[collectionID] || s.SoftDeleted[collectionID]
}

// findOldestCompletedDrop returns zero if every drop is pending or has snapshots, whose deletion needs the tombstone.
func (s *CatalogState) findOldestCompletedDrop() (oldestID uint64) {
	hasSnapshots := map[uint64]bool{}
	for _, record := range s.CollectionSnapshots {
		hasSnapshots[record.GetSchema().GetId()] = true
	}
	for id, revision := range s.dropRevisions {
		if _, isPending := s.PendingDrops[id]; !isPending && !hasSnapshots[id] && (oldestID == 0 || revision < s.dropRevisions[oldestID]) {
			oldestID = id
		}
	}
	return oldestID
}

// catalogEntry adds one decoded key to a state under construction. Keeping entries between
// states means that a change decodes only the keys it wrote.
type catalogEntry func(*CatalogState)

func ignoreEntry(*CatalogState) {}

func buildState(entries map[string]catalogEntry, revision int64) *CatalogState {
	state := &CatalogState{
		Revision:            revision,
		Nodes:               map[string]*metapb.Node{},
		LiveNodes:           map[string]bool{},
		Draining:            map[string]bool{},
		RemovedNodes:        map[string]bool{},
		Collections:         map[uint64]*metapb.Collection{},
		CollectionsByName:   map[string]*metapb.Collection{},
		DiscoveryTimes:      map[uint64]time.Time{},
		Aliases:             map[string]*metapb.Alias{},
		AliasRevisions:      map[string]int64{},
		AliasAnnouncements:  map[string]int64{},
		Placements:          map[uint64]*metapb.Placement{},
		PlacementRevisions:  map[uint64]int64{},
		Indexes:             map[uint64]*metapb.Index{},
		WriteStates:         map[uint64]*metapb.WriteState{},
		TextIndexes:         map[uint64]*metapb.TextIndex{},
		ImportHistories:     map[uint64][]byte{},
		Fenced:              map[uint64]bool{},
		Replacing:           map[uint64]bool{},
		Dropped:             map[uint64]bool{},
		PendingDrops:        map[uint64]PendingDrop{},
		SoftDeleted:         map[uint64]bool{},
		CollectionSnapshots: map[uint64]*metapb.CollectionSnapshot{},
		Schedules:           map[uint64]*metapb.SnapshotSchedule{},
		Restores:            map[uint64]*metapb.Restore{},
		gatewayProcesses:    map[uint64]bool{},
		livenessRevisions:   map[string]int64{},
		nameHolders:         map[string]uint64{},
		nameRevisions:       map[string]int64{},
		dropRevisions:       map[uint64]int64{},
		snapshotRevisions:   map[uint64]int64{},
		keyCount:            int64(len(entries)),
		changed:             make(chan struct{}),

		ChangedTombstoneRetentions: map[uint64]time.Duration{},
		SettingsRevisions:          map[uint64]int64{},
		UnverifiedWriteStates:      map[uint64]bool{},
	}
	for _, addEntry := range entries {
		addEntry(state)
	}
	for id, collection := range state.Collections {
		if state.Dropped[id] {
			state.PendingDrops[id] = PendingDrop{Collection: collection, Placement: state.Placements[id]}
			delete(state.Collections, id)
			delete(state.Placements, id)
		} else if !state.SoftDeleted[id] {
			state.CollectionsByName[collection.Name] = collection
		}
	}
	return state
}

// decodeCatalogEntry ignores unknown keys, which a later release may add.
func decodeCatalogEntry(key string, value []byte, createRevision, revision int64) (catalogEntry, error) {
	_, name, _ := strings.Cut(strings.TrimPrefix(key, catalogPrefix), "/")
	switch strings.TrimSuffix(key, name) {
	case clusterKey:
		cluster := &metapb.Cluster{}
		err := cluster.UnmarshalVT(value)
		return func(s *CatalogState) {
			s.ClusterID, s.FeatureVersion = cluster.Id, feature.Version(cluster.FeatureVersion)
		}, err
	case coordinatorKey:
		return func(s *CatalogState) { s.Coordinator = string(value) }, nil
	case expiryClockKey:
		nanoseconds, err := strconv.ParseInt(string(value), 10, 64)
		return func(s *CatalogState) { s.expiryClock = time.Duration(nanoseconds) }, err
	case nodePrefix:
		node := &metapb.Node{}
		return func(s *CatalogState) {
			if s.Nodes[name] = node; isAdmittedGateway(node) {
				s.gatewayProcesses[node.ProcessId] = true
			}
			if len(node.HistoryConflicts) > 0 {
				s.conflictReporters = append(s.conflictReporters, node)
			}
		}, node.UnmarshalVT(value)
	case retirementKey:
		return func(s *CatalogState) { s.retirementRevision = revision }, nil
	case livenessPrefix:
		return func(s *CatalogState) { s.LiveNodes[name], s.livenessRevisions[name] = true, revision }, nil
	case drainPrefix:
		return func(s *CatalogState) { s.Draining[name], s.RemovedNodes[name] = true, len(value) > 0 }, nil
	case collectionPrefix:
		collection, discoveryTime := &metapb.Collection{}, time.Now()
		return func(s *CatalogState) {
			s.DiscoveryTimes[collection.Id] = discoveryTime
			s.Collections[collection.Id], s.CollectionsRevision = collection, max(s.CollectionsRevision, revision)
			s.nameHolders[name], s.nameRevisions[name] = collection.Id, createRevision
		}, collection.UnmarshalVT(value)
	case aliasPrefix:
		alias := &metapb.Alias{}
		return func(s *CatalogState) {
			s.Aliases[name], s.AliasRevisions[name], s.AliasesRevision = alias, revision, max(s.AliasesRevision, revision)
		}, alias.UnmarshalVT(value)
	case aliasAnnouncementPrefix:
		return func(s *CatalogState) { s.AliasAnnouncements[name] = revision }, nil
	case aliasDeletionKey:
		return func(s *CatalogState) { s.AliasesRevision = max(s.AliasesRevision, revision) }, nil
	case placementPrefix:
		id, err := parseCollectionID(name)
		if err != nil {
			return nil, err
		}
		placement, err := decodePlacement(value)
		return func(s *CatalogState) { s.Placements[id], s.PlacementRevisions[id] = placement, revision }, err
	case indexPrefix:
		id, err := parseCollectionID(name)
		if err != nil {
			return nil, err
		}
		index := &metapb.Index{}
		return addSetting(id, createRevision, func(s *CatalogState) { s.Indexes[id] = index }), index.UnmarshalVT(value)
	case textIndexPrefix:
		id, err := parseCollectionID(name)
		index := &metapb.TextIndex{}
		return addSetting(id, createRevision, func(s *CatalogState) { s.TextIndexes[id] = index }), errors.Join(err, index.UnmarshalVT(value))
	case importHistoryPrefix:
		id, err := parseCollectionID(name)
		return addSetting(id, revision, func(s *CatalogState) { s.ImportHistories[id] = value }), err
	case recoveryFencePrefix:
		id, err := parseCollectionID(name)
		return func(s *CatalogState) { s.Fenced[id] = true }, err
	case tombstonePrefix:
		id, err := parseCollectionID(name)
		return func(s *CatalogState) {
			s.Dropped[id], s.dropRevisions[id], s.CollectionsRevision = true, revision, max(s.CollectionsRevision, revision)
		}, err
	case snapshotPrefix:
		record := &metapb.CollectionSnapshot{}
		return func(s *CatalogState) {
			s.snapshotRevisions[record.Id] = createRevision
			if s.CollectionSnapshots[record.Id] = record; record.SoftDeletesCollection() {
				s.Collections[record.Id], s.SoftDeleted[record.Id], s.CollectionsRevision = record.GetSchema(), true, max(s.CollectionsRevision, revision)
			}
		}, record.UnmarshalVT(value)
	case schedulePrefix:
		id, err := parseCollectionID(name)
		schedule := &metapb.SnapshotSchedule{}
		return addSetting(id, revision, func(s *CatalogState) { s.Schedules[id] = schedule }), errors.Join(err, schedule.UnmarshalVT(value))
	case tombstoneRetentionPrefix:
		id, idErr := parseCollectionID(name)
		nanoseconds, err := strconv.ParseInt(string(value), 10, 64)
		addRetention := func(s *CatalogState) { s.ChangedTombstoneRetentions[id] = time.Duration(nanoseconds) }
		return addSetting(id, revision, addRetention), errors.Join(idErr, err)
	case settingChangePrefix:
		id, err := parseCollectionID(name)
		return addSetting(id, revision, ignoreEntry), err
	case unverifiedWriteStatePrefix:
		id, err := parseCollectionID(name)
		return func(s *CatalogState) { s.UnverifiedWriteStates[id] = true }, err
	case writeStatePrefix:
		id, err := parseCollectionID(name)
		state := &metapb.WriteState{}
		return func(s *CatalogState) { s.WriteStates[id] = state }, errors.Join(err, state.UnmarshalVT(value))
	case restorePrefix:
		restore := &metapb.Restore{}
		return func(s *CatalogState) {
			if s.Restores[restore.GetSchema().GetId()] = restore; restore.Fence != nil {
				s.Replacing[restore.Fence.CollectionId] = true
			}
		}, restore.UnmarshalVT(value)
	}
	return ignoreEntry, nil
}
