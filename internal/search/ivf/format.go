package ivf

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// docs/formats/codebook.md describes the format.
const (
	formatMagic = "VLCB"
	// The format version is the number of entries of a row.
	maxFormatVersion = 2
	checksumSize     = 4
	maxDimension     = 4096
	// maxCenterNorm exceeds the norm of the componentwise median of valid vectors.
	maxCenterNorm = 1e19
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type fileHeader struct {
	Magic                                             [4]byte
	Version, Dimension, Metric, GroupCount, ListCount uint32
	Seed                                              uint64
	Unit                                              float32
	// HeadCount and HeadBitCount are 0 without a projection.
	HeadCount, HeadBitCount uint16
	MaxResidualRatio        float32
	Tails                   tailStatistics
}

// storedNode is the part of a node that is not derived.
type storedNode struct{ scale, radius float32 }

// Encode returns the stored form of the last layer.
func (c *Codebook) Encode() []byte {
	if c.earlier != nil {
		return c.encodeExtension()
	}
	return c.encodeLayer()
}

func (c *Codebook) encodeLayer() []byte {
	header := fileHeader{
		[4]byte([]byte(formatMagic)), uint32(c.GetEntriesPerRow()), uint32(c.space.Dimension), uint32(c.space.Metric),
		uint32(len(c.children) - 1), uint32(c.getOwnListCount()), c.seed, c.unit, uint16(len(c.scales)), 0, c.maxResidualRatio, c.tailStatistics,
	}
	if len(c.basis) > 0 {
		header.HeadBitCount = uint16(c.bitCount)
	}
	data, _ := binary.Append(make([]byte, 0, header.getFileSize()), binary.LittleEndian, header)
	data = append(data, vector.AsBytes(c.center[:c.space.Dimension])...)
	data = append(data, cast.Slice[byte](c.basis)...)
	for _, children := range c.children[1:] {
		data = binary.LittleEndian.AppendUint32(data, uint32(children.nodeCount))
	}
	for _, node := range c.nodes[1:] {
		data = append(data, cast.Slice[byte]([]storedNode{{node.scale, node.radius}})...)
	}
	data = append(data, cast.Slice[byte](c.offsets[c.componentCount:])...)
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
}

func (h *fileHeader) getLayout() (_ layout, isValid bool) {
	full := newLayout(int(h.Dimension))
	if h.HeadCount == 0 {
		return full, h.HeadBitCount == 0
	}
	return full.newHeadLayout(int(h.HeadCount), int(h.HeadBitCount))
}

func (h *fileHeader) getWorkingCount() int { return newLayout(int(h.Dimension)).componentCount }

func (h *fileHeader) getFileSize() int64 {
	layout, _ := h.getLayout()
	nodeSize, basisSize := int64(8+layout.componentCount), int64(h.HeadCount)*int64(h.getWorkingCount())
	return int64(binary.Size(h)) + 4*int64(h.Dimension) + basisSize + 4*int64(h.GroupCount) + (int64(h.GroupCount)+int64(h.ListCount))*nodeSize + checksumSize
}

// Space returns the dimension and metric for which the codebook was trained.
func (c *Codebook) Space() vector.Space { return c.space }

// DecodeCodebook validates and decodes the output of Encode. It does not retain data.
func DecodeCodebook(data []byte) (*Codebook, error) {
	book, err := decodeCodebook(data)
	if err != nil {
		return nil, fmt.Errorf("invalid codebook: %w", err)
	}
	return book, nil
}

func decodeCodebook(data []byte) (*Codebook, error) {
	header, body, err := decodeHeader(data)
	if err != nil {
		return nil, err
	}
	layout, isValid := header.getLayout()
	if !isValid {
		return nil, fmt.Errorf("a head of %d components of %d bits is not valid in dimension %d", header.HeadCount, header.HeadBitCount, header.Dimension)
	}
	nodeCount := int(header.GroupCount) + int(header.ListCount)
	center, basis := make([]float32, header.getWorkingCount()), make([]int8, int(header.HeadCount)*header.getWorkingCount())
	childCounts, stored := make([]uint32, 1+header.GroupCount), make([]storedNode, nodeCount)
	offsets := make([]int8, (1+nodeCount)*layout.componentCount)
	for _, section := range [][]byte{
		vector.AsBytes(center[:header.Dimension]), cast.Slice[byte](basis), cast.Slice[byte](childCounts[1:]), cast.Slice[byte](stored),
		cast.Slice[byte](offsets[layout.componentCount:]),
	} {
		body = body[copy(section, body):]
	}
	if err := header.validateTransform(computeWideNorm(center)); err != nil {
		return nil, err
	}
	var listCount int64
	for _, count := range childCounts {
		listCount += int64(count)
	}
	if listCount != int64(header.ListCount) || slices.Contains(childCounts[1:], 0) {
		return nil, fmt.Errorf("the groups have %d lists, expected %d and at least 1 in each group", listCount, header.ListCount)
	}
	childCounts[0] = header.GroupCount
	nodes := make([]node, 1, 1+nodeCount)
	for index, item := range stored {
		if isValid := item.scale >= 0 && item.scale <= maxWorkingNorm/32 && item.radius >= 0 && item.radius <= 8*maxWorkingNorm; !isValid {
			return nil, fmt.Errorf("centroid %d has scale %g and radius %g, which are out of range", index, item.scale, item.radius)
		}
		nodes = append(nodes, node{scale: item.scale, radius: item.radius})
	}
	space := vector.Space{Dimension: int(header.Dimension), Metric: vector.Metric(header.Metric)}
	quantizer := quantizer{layout, newTransform(space, header.Seed, center, header.Unit), newProjection(basis, len(center), header.Tails), header.MaxResidualRatio, header.Version > 1}
	return newCodebook(quantizer, nodes, offsets, childCounts), nil
}

// decodeHeader verifies the size and checksum of data, and returns the bytes after the header.
func decodeHeader(data []byte) (header fileHeader, body []byte, err error) {
	headerSize, err := binary.Decode(data, binary.LittleEndian, &header)
	switch {
	case err != nil:
		return header, nil, fmt.Errorf("size is %d bytes, which is less than a header", len(data))
	case string(header.Magic[:]) != formatMagic:
		return header, nil, fmt.Errorf("magic is %q, expected %q", header.Magic[:], formatMagic)
	case header.Version < 1 || header.Version > maxFormatVersion:
		return header, nil, fmt.Errorf("format version is %d, expected 1 to %d", header.Version, maxFormatVersion)
	case header.Dimension < 1 || header.Dimension > maxDimension:
		return header, nil, fmt.Errorf("dimension is %d, expected 1 to %d", header.Dimension, maxDimension)
	case header.Metric < uint32(vector.L2) || header.Metric > uint32(vector.Dot):
		return header, nil, fmt.Errorf("metric is %d, expected %d to %d", header.Metric, vector.L2, vector.Dot)
	case !header.Tails.isValid():
		return header, nil, fmt.Errorf("the tails have %+v, expected a cosine and share from 0 to 1, and a finite norm", header.Tails)
	case !(header.MaxResidualRatio > 0):
		return header, nil, fmt.Errorf("residual ratio is %g, expected a positive number", header.MaxResidualRatio)
	case header.ListCount == 0:
		return header, nil, errors.New("list count is 0, expected at least 1")
	case header.getFileSize() != int64(len(data)):
		return header, nil, fmt.Errorf("size is %d bytes, expected %d", len(data), header.getFileSize())
	}
	end := len(data) - checksumSize
	if actual, expected := crc32.Checksum(data[:end], checksumTable), binary.LittleEndian.Uint32(data[end:]); actual != expected {
		return header, nil, fmt.Errorf("checksum is %08x, expected %08x", actual, expected)
	}
	return header, data[headerSize:end], nil
}

// validateTransform rejects a center and unit with which the working space could overflow.
func (h *fileHeader) validateTransform(centerNorm float64) error {
	lowestUnit := minUnit
	if vector.Metric(h.Metric) == vector.Dot {
		lowestUnit = max(minUnit, minDotUnit/2*centerNorm)
	}
	if isValid := centerNorm <= maxCenterNorm && float64(h.Unit) >= lowestUnit && h.Unit <= math.MaxFloat32; !isValid {
		return fmt.Errorf("the center has norm %g and the unit is %g, which are out of range", centerNorm, h.Unit)
	}
	return nil
}
