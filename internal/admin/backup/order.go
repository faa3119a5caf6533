package backup

import "github.com/gunnarsen-visual/veclog/client"

// passHistory orders the work of a pass so that short-lived collections do not wait for long-lived ones.
type passHistory struct {
	// initialIDs holds the collections that every listing so far has had. It is nil before the first.
	initialIDs map[string]bool
	// copiedIDs holds the collections that some pass has copied completely.
	copiedIDs map[string]bool
}

// planStages records a listing and partitions its indexes. A stage takes its snapshots and copies them in order before the next
// starts. The collections that were created during the backup are first, and those that have outlived a copy are last.
func (h *passHistory) planStages(collections []client.Collection) [][]int {
	var created, uncopied, copied []int
	initialIDs := map[string]bool{}
	for index, collection := range collections {
		switch {
		case h.initialIDs != nil && !h.initialIDs[collection.ID]:
			created = append(created, index)
			continue
		case h.copiedIDs[collection.ID]:
			copied = append(copied, index)
		default:
			uncopied = append(uncopied, index)
		}
		initialIDs[collection.ID] = true
	}
	h.initialIDs = initialIDs
	return [][]int{created, append(uncopied, copied...)}
}
