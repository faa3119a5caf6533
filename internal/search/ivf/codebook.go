// Package ivf holds the arithmetic of the approximate index: it trains codebooks, assigns rows to inverted lists,
// encodes them as residual codes, orders the lists for a query, and estimates distances from codes.
//
// Except in training, every result has the same bits on every CPU. Each floating-point product is therefore wrapped
// in a conversion, which prevents a fused multiply-add, and kernels add in a fixed order.
package ivf

import (
	"math"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// residualRatioLimit stands for a list that explains nothing.
const residualRatioLimit = 64

// objective is a score that a scorer minimizes.
type objective int

const (
	// distanceObjective assigns rows under every metric, and serves queries under L2 and Cosine.
	distanceObjective objective = iota
	// dotObjective serves queries under Dot.
	dotObjective
	objectiveCount
)

// node is a centroid in a tree of three levels: the root, which is the origin of the heads, the groups, and the lists.
type node struct {
	// The centroid is that of the parent plus scale times the node's offset.
	scale float32
	// radius is the root mean square distance from the centroid to its training rows.
	radius float32
	parent uint32
	// biases holds the part of the difference from the parent's score that does not depend on the query.
	biases [objectiveCount]float64
}

// childRange locates the children of the root or of a group, and the blocks that hold their entries.
type childRange struct{ firstNode, nodeCount, firstBlock int }

// quantizer is the part of a codebook that does not depend on the lists.
type quantizer struct {
	layout
	transform
	projection
	// maxResidualRatio is a result of computeResidualRatio that few training rows exceed. It is positive.
	maxResidualRatio float32
	// hasSecondEntries is equal in all layers.
	hasSecondEntries bool
}

// Codebook is immutable, and safe for concurrent use. It is a base, or the last layer of a base with extensions. Exported
// methods describe all layers, and the others only this one.
type Codebook struct {
	extension
	quantizer
	headAxis centerAxis
	// nodes holds the root, the groups, and then the lists in the order of their groups.
	nodes []node
	// localNodes has a bit for each node. It is apart from nodes, so that a search with a Route reads none of those.
	localNodes []uint64
	// offsets holds componentCount values for each node.
	offsets []int8
	// children has an element for the root and for each group.
	children []childRange
	// childBlocks holds an entry for each node but the root, with getRankTerm in place of the norm of a tail.
	childBlocks   [objectiveCount][]byte
	maxListRadius float32
	// These are quantiles of the radii of the lists.
	medianListRadius, wideListRadius float32
	// meanSquaredListRadius weighs all lists equally.
	meanSquaredListRadius float64
	// referencePoints is empty unless the metric is L2.
	referencePoints []referencePoint
}

// ListCount returns the number of lists, which is at least 1.
func (c *Codebook) ListCount() int { return int(c.firstList) + c.getOwnListCount() }

func (c *Codebook) getOwnListCount() int { return len(c.nodes) - len(c.children) }

// GetByteCount returns the memory that the codebook occupies.
func (c *Codebook) GetByteCount() (byteCount int64) {
	if c.earlier != nil {
		byteCount = c.earlier.GetByteCount()
	}
	return byteCount + int64(2*len(c.gate)+3*len(c.basis)+len(c.offsets)+len(c.nodes)*int(unsafe.Sizeof(node{}))+len(c.children)*int(unsafe.Sizeof(childRange{}))+
		len(c.childBlocks[distanceObjective])+len(c.childBlocks[dotObjective])+4*(len(c.center)+len(c.axis.direction)+len(c.rotation.signs))+
		4*len(c.referencePoints)*c.getOwnListCount())
}

func (c *Codebook) getListNode(list uint32) uint32 {
	return list - c.firstList + uint32(len(c.children))
}

func (c *Codebook) getNodeList(index uint32) uint32 {
	return index + c.firstList - uint32(len(c.children))
}

// isLocal reports whether the radius of the node at index is too small, relative to the centroid's norm, for a query's shared table.
// The entries below a local node are estimated with a table of the query's residual from that node.
func (c *Codebook) isLocal(index uint32) bool { return c.localNodes[index/64]>>(index%64)&1 != 0 }

func (c *Codebook) getOffset(index uint32) []int8 {
	return c.offsets[int(index)*c.componentCount:][:c.componentCount]
}

// getQueryObjective returns the objective of queries, and of the entries of rows.
func (c *Codebook) getQueryObjective() objective {
	if c.space.Metric == vector.Dot {
		return dotObjective
	}
	return distanceObjective
}

// getRankTerm returns the function of a node's radius that a query adds, with a weight, to the node's score.
func (c *Codebook) getRankTerm(index uint32) float32 {
	radius := c.nodes[index].radius
	if c.getQueryObjective() == dotObjective {
		return radius
	}
	return radius * radius
}

func (c *Codebook) computeCentroid(centroid []float32, index uint32) {
	if index == 0 {
		clear(centroid)
		return
	}
	c.computeCentroid(centroid, c.nodes[index].parent)
	c.kernel.addOffset(centroid, c.getOffset(index), c.nodes[index].scale)
}

// newCodebook derives the routing data from the scale, radius and offset of each node. childCounts has an element
// for the root and for each group.
func newCodebook(quantizer quantizer, nodes []node, offsets []int8, childCounts []uint32) *Codebook {
	c := &Codebook{quantizer: quantizer, headAxis: quantizer.axis, nodes: nodes, offsets: offsets}
	axis := c.newSplitVector()
	copy(axis.working, c.axis.direction)
	c.separateTail(axis)
	c.headAxis.direction = axis.head
	nodeCount, blockCount := 1, 0
	for _, count := range childCounts {
		c.children = append(c.children, childRange{nodeCount, int(count), blockCount})
		nodeCount, blockCount = nodeCount+int(count), blockCount+getBlockCount(int(count))
	}
	for objective := range c.getQueryObjective() + 1 {
		c.childBlocks[objective] = make([]byte, blockCount*c.BlockSize())
	}
	c.localNodes = make([]uint64, (len(nodes)+63)/64)
	for parent := range c.children {
		c.deriveChildren(uint32(parent))
	}
	for _, list := range nodes[len(c.children):] {
		c.maxListRadius = max(c.maxListRadius, list.radius)
		c.meanSquaredListRadius += float64(list.radius*list.radius) / float64(c.getOwnListCount())
	}
	c.deriveOutlierRadii()
	c.deriveReferencePoints()
	return c
}

func (c *Codebook) deriveChildren(parent uint32) {
	children, coder, entry := c.children[parent], c.newResidualCoder(), make([]byte, c.EntrySize())
	c.computeCentroid(coder.centroid, parent)
	parentSquaredNorm := c.computeDot(coder.centroid, coder.centroid)
	for child := range children.nodeCount {
		index := uint32(children.firstNode + child)
		node := &c.nodes[index]
		clear(coder.residual)
		c.kernel.addOffset(coder.residual, c.getOffset(index), node.scale)
		node.parent = parent
		node.biases[distanceObjective] = c.kernel.computeDistanceBias(coder.residual, coder.centroid)
		node.biases[dotObjective] = -c.headAxis.computeCenterDot(coder.residual)
		if parentSquaredNorm+node.biases[distanceObjective] > c.getMaxSharedRatio()*float64(node.radius)*float64(node.radius) {
			c.localNodes[index/64] |= 1 << (index % 64)
		}
		for objective := range c.getQueryObjective() + 1 {
			coder.encodeEntry(entry, objective, c.isLocal(parent), 0)
			putTailNorm(entry, float64(c.getRankTerm(index)))
			c.PutEntry(c.childBlocks[objective][(children.firstBlock+child/BlockRowCount)*c.BlockSize():], child%BlockRowCount, entry)
		}
	}
}

// computeResidualRatio returns the ratio of the parts of a working vector's squared norm that its list does not and does explain.
func computeResidualRatio(squaredResidual, squaredNorm float64) float64 {
	return max(squaredResidual, minWorkingNorm) / max(squaredNorm-squaredResidual, squaredResidual/residualRatioLimit, minWorkingNorm)
}

// saturateFloat32 rounds value to a finite float32.
func saturateFloat32(value float64) float32 {
	// Comparisons are cheaper than min and max, which handle NaN and the sign of zero.
	if math.Abs(value) > math.MaxFloat32 {
		return float32(math.Copysign(math.MaxFloat32, value))
	}
	return float32(value)
}

// computeDistanceBias returns |parent + offset|² - |parent|².
func (k *kernel) computeDistanceBias(offset, parent []float32) float64 {
	return float64(k.computeDot(offset, offset)) + float64(2*float64(k.computeDot(parent, offset)))
}
