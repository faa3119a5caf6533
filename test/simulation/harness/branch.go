package harness

import "testing"

// Branch is a rare situation that a simulation is meant to reach.
type Branch string

// branches lists the branches of the simulation that the process runs.
var branches []Branch

// RegisterBranch must be called during package initialization.
func RegisterBranch(description string) Branch {
	branches = append(branches, Branch(description))
	return Branch(description)
}

// BranchCounts holds how often each branch was reached.
type BranchCounts map[Branch]int64

// Add accumulates other into c, which may be nil.
func (c *BranchCounts) Add(other BranchCounts) {
	if *c == nil {
		*c = BranchCounts{}
	}
	for branch, count := range other {
		(*c)[branch] += count
	}
}

// CheckAllReached logs the counts, and requires that every registered branch was reached.
func (c BranchCounts) CheckAllReached(t *testing.T) {
	for _, branch := range branches {
		t.Logf("%9d %s", c[branch], branch)
		if c[branch] == 0 {
			t.Errorf("no seed reached the branch %q", branch)
		}
	}
}
