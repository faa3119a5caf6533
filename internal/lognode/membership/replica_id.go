package membership

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// An initial voter's replica ID is its rank among the group's initial nodes, from 1. Any other replica ID holds
// the index of the entry that added the replica and, in the low bits, the generation of the disk that it
// was added for. IDs therefore increase, are never reused, and are valid on only one disk.
const (
	generationBits = 16
	generationMask = 1<<generationBits - 1
)

// BuildReplicaID returns the ID of a replica that the entry at joinIndex adds on disk.
func BuildReplicaID(joinIndex uint64, disk *metapb.LogDisk) uint64 {
	return joinIndex<<generationBits | disk.Generation&generationMask
}

// GetJoinIndex returns 0 for an initial voter.
func GetJoinIndex(replicaID uint64) uint64 { return replicaID >> generationBits }

// BelongsToDisk reports whether a replica on the disk's node was meant for this disk, not for an earlier one.
func BelongsToDisk(collectionID, replicaID uint64, disk *metapb.LogDisk) bool {
	if GetJoinIndex(replicaID) == 0 {
		return !slices.Contains(disk.EarlierCollectionIds, collectionID)
	}
	return replicaID&generationMask == disk.Generation&generationMask
}
