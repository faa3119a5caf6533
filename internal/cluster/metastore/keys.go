package metastore

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
)

// docs/formats/metadata.md describes the value of each key.
const (
	catalogPrefix       = "/veclog/catalog/"
	clusterKey          = catalogPrefix + "cluster"
	coordinatorKey      = catalogPrefix + "coordinator"
	nodePrefix          = catalogPrefix + "nodes/"
	livenessPrefix      = catalogPrefix + "live/"
	drainPrefix         = catalogPrefix + "draining/"
	collectionPrefix    = catalogPrefix + "collections/"
	aliasPrefix         = catalogPrefix + "aliases/"
	placementPrefix     = catalogPrefix + "placements/"
	indexPrefix         = catalogPrefix + "indexes/"
	textIndexPrefix     = catalogPrefix + "text-indexes/"
	recoveryFencePrefix = catalogPrefix + "frozen/"
	tombstonePrefix     = catalogPrefix + "dropped/"
	snapshotPrefix      = catalogPrefix + "snapshots/"
	schedulePrefix      = catalogPrefix + "schedules/"
	restorePrefix       = catalogPrefix + "restoring/"
	expiryClockKey      = catalogPrefix + "expiry-clock"
	// tombstoneRetentionPrefix holds the retentions that were set after the creation of their collections.
	tombstoneRetentionPrefix = catalogPrefix + "tombstone-retentions/"
	// importHistoryPrefix holds the inputs that `veclog import` has written to each collection.
	importHistoryPrefix = catalogPrefix + "import-histories/"
	// settingChangePrefix records the revision of the last change of a collection's settings that their own keys do not show.
	settingChangePrefix = catalogPrefix + "setting-changes/"
	// unverifiedWriteStatePrefix holds the collections whose write fences have not been read since a rebuild of the metadata.
	unverifiedWriteStatePrefix = catalogPrefix + "unverified-write-states/"
	// writeStatePrefix holds the collections that have been the source of a switch, or a standby.
	writeStatePrefix = catalogPrefix + "write-states/"
	// aliasAnnouncementPrefix holds the names of the aliases that are about to be switched or deleted.
	aliasAnnouncementPrefix = catalogPrefix + "alias-announcements/"
	// aliasDeletionKey records the revision of the last deletion of an alias, of the last announcement or fence for a move, or of EndAliasLeases.
	aliasDeletionKey = catalogPrefix + "alias-deletion"
	// retirementKey records the revision of the last RetireGateway.
	retirementKey = catalogPrefix + "gateway-retirement"
	// recoveryKey is written with every change, because etcd cannot compare with a deletion.
	recoveryKey = catalogPrefix + "recovery"

	manifestPrefix = "/veclog/manifests/"
	fencePrefix    = "/veclog/fences/"
	// archivedTombstonePrefix holds the tombstones that have left the catalog. No node lists or watches them.
	archivedTombstonePrefix = "/veclog/dropped/"
	// These are outside the catalog, because only gateways read them, and only during a call.
	recordedPrefix      = "/veclog/recorded/"
	restoreSourcePrefix = "/veclog/restored/"
	importPrefix        = "/veclog/imports/"
	callPrefix          = "/veclog/calls/"
	// mirrorCheckpointPrefix holds the progress of the mirror of each standby.
	mirrorCheckpointPrefix = "/veclog/mirror-checkpoints/"
	// The version of callCounterKey selects the key of the next call.
	callCounterKey = "/veclog/call-counter"
)

// perCollectionPrefixes are followed by a collection ID. A tombstone deletes their keys.
var perCollectionPrefixes = []string{
	manifestPrefix, fencePrefix, recoveryFencePrefix, indexPrefix, textIndexPrefix, recordedPrefix, schedulePrefix, tombstoneRetentionPrefix,
	restorePrefix, restoreSourcePrefix, importPrefix, importHistoryPrefix, writeStatePrefix, mirrorCheckpointPrefix, settingChangePrefix,
	unverifiedWriteStatePrefix,
}

func formatCollectionKey(prefix string, collectionID uint64) string {
	return prefix + shard.FormatCollectionID(collectionID)
}

func formatSnapshotKey(collectionName string, snapshotID uint64) string {
	return formatCollectionKey(snapshotPrefix+collectionName+"/", snapshotID)
}

func parseCollectionID(text string) (uint64, error) {
	return strconv.ParseUint(text, 16, 64)
}

// parseShardID is the inverse of shard.ID.String.
func parseShardID(text string) (shard.ID, error) {
	collectionText, indexText, _ := strings.Cut(text, "/")
	collectionID, err := parseCollectionID(collectionText)
	if err != nil {
		return shard.ID{}, fmt.Errorf("shard ID %q: %w", text, err)
	}
	index, err := strconv.ParseUint(indexText, 10, 32)
	if err != nil {
		return shard.ID{}, fmt.Errorf("shard ID %q: %w", text, err)
	}
	return shard.ID{Collection: collectionID, Index: uint32(index)}, nil
}
