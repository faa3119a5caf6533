package backup

import (
	"sync"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// verifiedSegment is a segment that some pass has read back from the target.
type verifiedSegment struct {
	shardID shard.ID
	entry   manifest.Segment
}

// passHistory orders the work of a pass so that short-lived collections do not wait for long-lived ones.
type passHistory struct {
	// initialIDs holds the collections that every listing so far has had. It is nil before the first.
	initialIDs map[string]bool
	// copiedIDs holds the collections that some pass has copied completely.
	copiedIDs map[string]bool
	// verifiedSegments holds, for each verifiedSegment, whether it was copied.
	verifiedSegments sync.Map
}

// planStages records a listing and partitions its indexes. A stage takes its snapshots and copies them, starting in order, before the next
// starts. The collections that were created during the backup are first, and those that have outlived a copy follow the others.
func (h *passHistory) planStages(collections []client.Collection) [][]int {
	var created, copiedCreated, initial, copiedInitial []int
	initialIDs := map[string]bool{}
	for index, collection := range collections {
		isInitial := h.initialIDs == nil || h.initialIDs[collection.ID]
		switch isCopied := h.copiedIDs[collection.ID]; {
		case isInitial && isCopied:
			copiedInitial = append(copiedInitial, index)
		case isInitial:
			initial = append(initial, index)
		case isCopied:
			copiedCreated = append(copiedCreated, index)
		default:
			created = append(created, index)
		}
		if isInitial {
			initialIDs[collection.ID] = true
		}
	}
	h.initialIDs = initialIDs
	return [][]int{created, copiedCreated, append(initial, copiedInitial...)}
}
