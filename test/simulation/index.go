package simulation

import (
	"context"
	"runtime"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// nodeIndex keeps the real inverted lists of a query node complete, in the order of package liveindex.
type nodeIndex struct {
	*cluster
	replica *replica.Replica
	lists   shardLists
	encoder *ivf.Encoder
	// lastCovered is the last position that the lists have been offered.
	lastCovered uint64
	sweep       *postings.Sweep
	// finishSweepStep is nil unless a step waits for the held search.
	finishSweepStep           func()
	isHoldingSearch, isClosed bool
}

func (c *cluster) newNodeIndex(source *replica.Replica) *nodeIndex {
	return &nodeIndex{cluster: c, replica: source, lists: newShardLists(), encoder: getIndexData().codebook.NewEncoder()}
}

// close leaves the lists to a held search.
func (x *nodeIndex) close() {
	if x.isClosed = true; !x.isHoldingSearch {
		x.lists.Close()
	}
}

func (x *nodeIndex) addEntry(position uint64, values []float32) {
	x.lists.Add(x.lists.slot, getIndexData().encodeEntry(x.encoder, position, values))
}

// addNextRecord must precede the replica's Apply.
func (x *nodeIndex) addNextRecord() {
	for _, row := range x.log.GetRecordAfter(x.lastCovered).Rows() {
		if x.lastCovered++; !row.Deleted {
			x.addEntry(x.lastCovered, vector.AsFloats(row.Vector))
		}
	}
}

// addStoredRows must follow the replica's Rebuild.
func (x *nodeIndex) addStoredRows() {
	view := x.replica.AcquireView()
	defer view.Release()
	for row := range view.IterateLiveRows(x.lastCovered, view.Applied()) {
		x.addEntry(row.GetPosition(), row.GetVector())
	}
	x.lastCovered = view.Applied()
}

// runRandomOperation follows each change to the replica.
func (x *nodeIndex) runRandomOperation() {
	switch choice := x.Random.IntN(64); {
	case choice < 2:
		x.beginSearch()()
	case choice < 4 && !x.isHoldingSearch:
		x.holdSearch()
	case choice < 10 && x.finishSweepStep == nil:
		x.startSweepStep()
	case choice == 10:
		// The shard moves away and back.
		previous := x.lists.slot
		x.lists.RetireSlot(previous)
		x.lists.slot, x.lastCovered = x.lists.allocateSlot(), 0
		x.RecordBranchIf(x.lists.slot < previous, branchReusedSlot)
		x.addStoredRows()
	}
}

// beginSearch acquires a view, and returns the function that searches it and checks the results.
func (x *nodeIndex) beginSearch() (finishSearch func()) {
	searchEpoch := x.lists.BeginSearch()
	view, lists := x.replica.AcquireView(), x.lists
	return func() {
		x.checkIndexedSearches(lists, &view)
		view.Release()
		searchEpoch.EndRead()
	}
}

func (x *nodeIndex) holdSearch() {
	finishSearch := x.beginSearch()
	x.isHoldingSearch = true
	x.ScheduleEvent(x.DrawDuration(3*sealInterval), func() {
		finishSearch()
		if x.isHoldingSearch = false; x.finishSweepStep != nil {
			x.RecordBranch(branchSweepBehindSearch)
			x.finishSweepStep()
		}
		if x.isClosed {
			x.close()
		}
	})
}

// startSweepStep uses a goroutine, because a step blocks until the held search ends. The run stays deterministic:
// the step changes nothing before then, and the simulation waits for it from then on.
func (x *nodeIndex) startSweepStep() {
	if x.sweep == nil {
		x.sweep = x.lists.StartSweep()
	}
	view, entryCount, isComplete := x.replica.AcquireView(), harness.DrawChoice(x.Random, staticRowCount/4, 4*staticRowCount), make(chan bool, 1)
	sweep, views := x.sweep, x.lists.buildViews(&view)
	go func() {
		isComplete <- sweep.RunStep(context.Background(), views, entryCount, parallel.Workers{})
	}()
	x.finishSweepStep = func() {
		if <-isComplete {
			x.sweep = nil
		}
		view.Release()
		x.finishSweepStep = nil
	}
	if x.isHoldingSearch {
		// A step that fails to wait then corrupts the search.
		runtime.Gosched()
	} else {
		x.finishSweepStep()
	}
}
