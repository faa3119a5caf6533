package ivf

import (
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// round is the extent of a search of the tree. Every count includes the earlier rounds.
type round struct{ scoredGroupCount, groupCount, scoredListCount, listCount int }

// assignmentRound is the only round of an assignment. Stored entries depend on it, so it is a part of the format.
var assignmentRound = round{12, 8, 6, 1}

// getNextRound grows geometrically, so that the cost is proportional to the number of lists that a caller asks for.
func getNextRound(previous round) round {
	listCount := previous.listCount + max(16, previous.listCount/2)
	groupCount := 16 + listCount/3
	return round{groupCount + groupCount/6 + 4, groupCount, listCount + listCount/6 + 4, listCount}
}

// router orders the lists for a scorer. Its rounds are fixed, so the order does not depend on how much of it is read.
type router struct {
	*scorer
	// isAssigning is set for a router that finds only the nearest list.
	isAssigning   bool
	groups, lists frontier
	round         round
	run           [1]Run
	indexes       []uint32
	prefetched    [][]byte
	sortBuffer    []uint64
}

// scoredNode is a node with its score.
type scoredNode struct {
	index uint32
	score float64
}

// frontier holds the nodes of one level whose parents have been expanded. A node is estimated, then scored, then accepted.
type frontier struct {
	// estimates has an element for each row of the expanded blocks. It is NaN for padding and for scored nodes.
	estimates []float32
	// blocks holds the first node of each expanded block, with the score of its parent.
	blocks []scoredNode
	scored []scoredNode
	// waiting holds a sort key for each scored node that is not accepted: its rank in the high half, and its index in scored.
	waiting  []uint64
	accepted []scoredNode
	// errorSum adds the rank less the estimate of each scored node.
	errorSum float64
}

func (f *frontier) reset() {
	*f = frontier{f.estimates[:0], f.blocks[:0], f.scored[:0], f.waiting[:0], f.accepted[:0], 0}
}

// reset must follow each change of the scorer's vector.
func (r *router) reset() {
	r.groups.reset()
	r.lists.reset()
	r.round = round{}
}

// getLists returns the first count lists, or all lists.
func (r *router) getLists(count int) []scoredNode {
	count = min(count, r.book.getOwnListCount())
	for len(r.lists.accepted) < count {
		r.runRound()
	}
	return r.lists.accepted[:count]
}

func (r *router) runRound() {
	if r.round == (round{}) {
		r.expandNode(&r.groups, scoredNode{0, r.rootScore})
	}
	if r.round = getNextRound(r.round); r.isAssigning {
		r.round = assignmentRound
	}
	r.scoreBestNodes(&r.groups, r.round.scoredGroupCount)
	r.scoreUncertainGroups()
	groups := r.groups.acceptNodes(r.round.groupCount)
	r.prefetched = r.prefetched[:0]
	for _, group := range groups {
		r.prefetched = append(r.prefetched, r.getChildBlocks(group.index))
	}
	vector.PrefetchSlices(r.prefetched)
	for _, group := range groups {
		r.expandNode(&r.lists, group)
	}
	r.scoreBestNodes(&r.lists, r.round.scoredListCount)
	r.lists.acceptNodes(r.round.listCount)
}

func (r *router) getChildBlocks(parent uint32) []byte {
	children, blockSize := r.book.children[parent], r.book.BlockSize()
	return r.book.childBlocks[r.objective][children.firstBlock*blockSize:][:getBlockCount(children.nodeCount)*blockSize]
}

// expandNode adds the estimates of the children of parent to f.
func (r *router) expandNode(f *frontier, parent scoredNode) {
	children, start := r.book.children[parent.index], len(f.estimates)
	for first := 0; first < children.nodeCount; first += BlockRowCount {
		f.blocks = append(f.blocks, scoredNode{uint32(children.firstNode + first), parent.score})
	}
	end := len(f.blocks) * BlockRowCount
	f.estimates = slices.Grow(f.estimates, end-start)[:end]
	estimates := f.estimates[start:]
	r.run[0].Blocks = r.getChildBlocks(parent.index)
	r.estimateRuns(parent.index, float32(parent.score), 1, 0, 0, tailBound{weight: -r.getRankWeight()}, r.run[:], estimates)
	for row := children.nodeCount; row < len(estimates); row++ {
		estimates[row] = float32(math.NaN())
	}
}

func (r *router) getRankWeight() float32 {
	if r.isAssigning {
		return 0
	}
	return r.rankWeight
}

// scoreBestNodes scores the nodes with the best estimates until at least scoredCount are scored.
func (r *router) scoreBestNodes(f *frontier, scoredCount int) {
	r.indexes = r.book.kernel.appendSmallest(r.indexes[:0], f.estimates, scoredCount-len(f.scored))
	r.scoreNodes(f)
}

// scoreUncertainGroups scores the groups whose estimates are too imprecise to exclude them from the round. An
// estimate's error is proportional to the group's distance from the root, so it exceeds the differences among the
// groups of a cluster that is far from the others. The best estimates are then underestimates, which shows that error.
func (r *router) scoreUncertainGroups() {
	f := &r.groups
	if count := min(r.round.groupCount-len(f.accepted), len(f.waiting)); count > 0 {
		limit := float64(GetSortKeyValue(uint32(f.waiting[count-1]>>32))) + 2*f.errorSum/float64(len(f.scored))
		r.indexes = r.book.kernel.appendIndexesAtMost(r.indexes[:0], f.estimates, float32(limit))
		r.scoreNodes(f)
	}
}

// acceptNodes accepts the best scored nodes until acceptedCount are accepted, and returns them, best first.
func (f *frontier) acceptNodes(acceptedCount int) []scoredNode {
	start := len(f.accepted)
	count := min(acceptedCount-start, len(f.waiting))
	for _, key := range f.waiting[:count] {
		f.accepted = append(f.accepted, f.scored[uint32(key)])
	}
	f.waiting = slices.Delete(f.waiting, 0, count)
	return f.accepted[start:]
}

// scoreNodes scores the nodes whose estimates are at r.indexes, and leaves f.waiting sorted.
func (r *router) scoreNodes(f *frontier) {
	if len(r.indexes) == 0 {
		return
	}
	r.prefetched = r.prefetched[:0]
	for _, row := range r.indexes {
		index := f.blocks[row/BlockRowCount].index + row%BlockRowCount
		r.prefetched = append(r.prefetched, cast.Slice[byte](r.book.nodes[index:index+1]), cast.Slice[byte](r.book.getOffset(index)))
	}
	vector.PrefetchSlices(r.prefetched)
	for _, row := range r.indexes {
		block := f.blocks[row/BlockRowCount]
		index := block.index + row%BlockRowCount
		score := r.computeScore(index, block.score)
		rank := float32(score) + float32(r.getRankWeight()*r.book.getRankTerm(index))
		f.waiting, f.scored = append(f.waiting, uint64(GetSortKey(rank))<<32|uint64(len(f.scored))), append(f.scored, scoredNode{index, score})
		f.errorSum += float64(rank) - float64(f.estimates[row])
		f.estimates[row] = float32(math.NaN())
	}
	r.sortKeys(f.waiting)
}

// sortKeys takes keys whose low halves ascend among those with equal high halves. A search that needs thousands of lists spent a
// third of its ordering in a comparison sort.
func (r *router) sortKeys(keys []uint64) {
	const minRadixSortCount, digitCount = 96, 4
	if len(keys) < minRadixSortCount {
		slices.Sort(keys)
		return
	}
	var offsets [digitCount][256]uint32
	for _, key := range keys {
		offsets[0][uint8(key>>32)]++
		offsets[1][uint8(key>>40)]++
		offsets[2][uint8(key>>48)]++
		offsets[3][uint8(key>>56)]++
	}
	r.sortBuffer = slices.Grow(r.sortBuffer[:0], len(keys))
	source, target := keys, r.sortBuffer[:len(keys)]
	for digit := range offsets {
		next, shift, sum := &offsets[digit], uint(32+8*digit)%64, uint32(0)
		for value, count := range next {
			next[value], sum = sum, sum+count
		}
		for _, key := range source {
			target[next[uint8(key>>shift)]] = key
			next[uint8(key>>shift)]++
		}
		source, target = target, source
	}
}
