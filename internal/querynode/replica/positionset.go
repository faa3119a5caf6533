package replica

import (
	"math/bits"
	"slices"
)

const (
	leafBits      = 10
	leafWordCount = 1 << leafBits / 64
	branchBits    = 4
	branchFanout  = 1 << branchBits
)

// positionSet is a copy-on-write bitmap trie. After snapshot, a write copies the path to one
// 128-byte leaf; further writes to the same nodes happen in place.
type positionSet struct {
	root *setBranch
	// height is the level of root. The children of a level 0 branch are leaves.
	height int
	// Nodes of this generation belong to no snapshot. All others are immutable.
	generation    uint64
	positionCount int64
}

// setBranch uses leaves at level 0 and branches above it.
type setBranch struct {
	branches   [branchFanout]*setBranch
	leaves     [branchFanout]*setLeaf
	generation uint64
}

type setLeaf struct {
	words      [leafWordCount]uint64
	generation uint64
}

// getChildShift returns the base-2 logarithm of the number of positions under one child of a branch at level.
func getChildShift(level int) int { return leafBits + level*branchBits }

func getChildIndex(position uint64, level int) uint64 {
	return position >> getChildShift(level) % branchFanout
}

func getWordAndMask(position uint64) (wordIndex, mask uint64) {
	return position / 64 % leafWordCount, 1 << (position % 64)
}

// snapshot returns a read-only copy that later writes to s do not affect.
func (s *positionSet) snapshot() positionSet {
	s.generation++
	return *s
}

func (s *positionSet) coversPosition(position uint64) bool {
	return position>>getChildShift(s.height+1) == 0
}

// findLeaf returns nil if s has no position of that leaf.
func (s *positionSet) findLeaf(position uint64) *setLeaf {
	branch := s.root
	for level := s.height; level > 0 && branch != nil; level-- {
		branch = branch.branches[getChildIndex(position, level)]
	}
	if branch == nil || !s.coversPosition(position) {
		return nil
	}
	return branch.leaves[getChildIndex(position, 0)]
}

func (s *positionSet) contains(position uint64) bool {
	leaf := s.findLeaf(position)
	wordIndex, mask := getWordAndMask(position)
	return leaf != nil && leaf.words[wordIndex]&mask != 0
}

// add inserts position, which must be absent.
func (s *positionSet) add(position uint64) {
	for ; !s.coversPosition(position); s.height++ {
		if s.root != nil {
			s.root = &setBranch{branches: [branchFanout]*setBranch{s.root}, generation: s.generation}
		}
	}
	s.root = s.getWritableBranch(s.root)
	branch := s.root
	for level := s.height; level > 0; level-- {
		child := &branch.branches[getChildIndex(position, level)]
		*child = s.getWritableBranch(*child)
		branch = *child
	}
	leaf := &branch.leaves[getChildIndex(position, 0)]
	*leaf = s.getWritableLeaf(*leaf)
	wordIndex, mask := getWordAndMask(position)
	(*leaf).words[wordIndex] |= mask
	s.positionCount++
}

func (s *positionSet) getWritableBranch(branch *setBranch) *setBranch {
	switch {
	case branch == nil:
		return &setBranch{generation: s.generation}
	case branch.generation != s.generation:
		return &setBranch{branches: branch.branches, leaves: branch.leaves, generation: s.generation}
	}
	return branch
}

func (s *positionSet) getWritableLeaf(leaf *setLeaf) *setLeaf {
	switch {
	case leaf == nil:
		return &setLeaf{generation: s.generation}
	case leaf.generation != s.generation:
		return &setLeaf{words: leaf.words, generation: s.generation}
	}
	return leaf
}

// pruneRange is the positions first to last, inclusive, except for those in retained, which ascend.
type pruneRange struct {
	first, last uint64
	retained    []uint64
}

// prune removes the positions of dropped, and frees the nodes that become empty.
func (s *positionSet) prune(dropped pruneRange) {
	if dropped.first <= dropped.last {
		s.root = s.pruneBranch(s.root, s.height, 0, dropped)
	}
}

// pruneBranch returns the replacement of branch, whose first position is base.
func (s *positionSet) pruneBranch(branch *setBranch, level int, base uint64, dropped pruneRange) *setBranch {
	if branch == nil {
		return nil
	}
	branch = s.getWritableBranch(branch)
	isEmpty := true
	childSpan := uint64(1) << getChildShift(level)
	for index := range uint64(branchFanout) {
		switch childBase := base + index*childSpan; {
		case childBase > dropped.last || childBase+childSpan <= dropped.first:
		case level > 0:
			branch.branches[index] = s.pruneBranch(branch.branches[index], level-1, childBase, dropped)
		default:
			branch.leaves[index] = s.pruneLeaf(branch.leaves[index], childBase, dropped)
		}
		isEmpty = isEmpty && branch.branches[index] == nil && branch.leaves[index] == nil
	}
	if isEmpty {
		return nil
	}
	return branch
}

func (s *positionSet) pruneLeaf(leaf *setLeaf, base uint64, dropped pruneRange) *setLeaf {
	if leaf == nil {
		return nil
	}
	leaf = s.getWritableLeaf(leaf)
	cursor, _ := slices.BinarySearch(dropped.retained, base)
	retained := dropped.retained[cursor:]
	for wordIndex, word := range leaf.words {
		for ; word != 0; word &= word - 1 {
			bit := bits.TrailingZeros64(word)
			position := base + uint64(wordIndex*64+bit)
			for len(retained) > 0 && retained[0] < position {
				retained = retained[1:]
			}
			if position >= dropped.first && position <= dropped.last && (len(retained) == 0 || retained[0] != position) {
				leaf.words[wordIndex] &^= 1 << bit
				s.positionCount--
			}
		}
	}
	if leaf.words == [leafWordCount]uint64{} {
		return nil
	}
	return leaf
}
