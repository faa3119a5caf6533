package ivf

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

const (
	// MaxLayerCount bounds the cost of preparing a query.
	MaxLayerCount = 4

	extensionMagic   = "VLCX"
	extensionVersion = 1

	// openGateRowCount moved rows of the sample describe the gate of their list. Elsewhere it misses gateMissBudgetFraction of the moving rows.
	openGateMargin         = 0.9
	openGateRowCount       = 8
	gateMissBudgetFraction = 0.002
)

// extension makes a codebook a further layer of an earlier one, for rows that the earlier lists describe badly or
// hold too many of. It has its own center and projection, and the same layout of entries.
//
// The gate decides from a row's earlier list and entry alone whether the row may move to this layer. Adding the layer
// therefore reads only the vectors of those rows, and all other entries stay as they are (journal/index-extensions.md).
type extension struct {
	// earlier is nil in a base.
	earlier   *Codebook
	firstList uint32
	// gate holds, for each earlier list, the bfloat16 from which on getEntryResidual admits a row.
	gate []uint16
}

// newExtension admits every row.
func newExtension(earlier *Codebook) extension {
	return extension{earlier, uint32(earlier.ListCount()), make([]uint16, earlier.ListCount())}
}

// ListLayers returns the base, and then the codebook through each extension. The last element is c.
func (c *Codebook) ListLayers() []*Codebook {
	if c.earlier == nil {
		return []*Codebook{c}
	}
	return append(c.earlier.ListLayers(), c)
}

// GetLayer returns the index of the layer that has list.
func (c *Codebook) GetLayer(list uint32) (index int) {
	for layer := c; layer.earlier != nil; layer = layer.earlier {
		if list >= layer.firstList {
			index++
		}
	}
	return index
}

// NewExtensionTrainer returns a trainer of a further layer with about listCount lists. Its gate admits every row.
func (c *Codebook) NewExtensionTrainer(listCount int, seed uint64) *Trainer {
	t := NewTrainer(c.space, listCount, seed)
	t.earlier = c
	return t
}

// getEntryResidual estimates the distance of an entry's row from its centroid, from the norm of the tail and the scale of the code.
func (c *Codebook) getEntryResidual(entry []byte) uint16 {
	tailNorm, scale := float64(expandBfloat16(binary.LittleEndian.Uint16(entry))), float64(expandBfloat16(binary.LittleEndian.Uint16(entry[2:])))
	if c.getQueryObjective() == dotObjective {
		scale *= 2
	}
	scale /= levelSteps[c.bitCount]
	return roundToBfloat16(math.Sqrt(float64(tailNorm*tailNorm) + float64(float64(scale*scale)*float64(c.componentCount))))
}

// admitsEntry takes the list and entry that the earlier layers give a row.
func (c *Codebook) admitsEntry(list uint32, entry []byte) bool {
	return c.getEntryResidual(entry) >= c.gate[list]
}

// GetFirstFactor returns what KeepsEntry reads of the entry in a row of block.
func (l layout) GetFirstFactor(block []byte, row int) []byte {
	return block[row*factorSize:][:factorSize]
}

// KeepsEntry reports whether c certainly gives a row the list and entry that it has in a codebook whose last layer in
// common with c is shared. Of the entry, it reads only the first factor.
func (c *Codebook) KeepsEntry(shared *Codebook, list uint32, entry []byte) bool {
	if int(list) >= shared.ListCount() {
		return false
	}
	for layer := c; layer != shared; layer = layer.earlier {
		if layer.admitsEntry(list, entry) {
			return false
		}
	}
	return true
}

// GateFitter narrows the gate of an extension to the rows that are likely to move. AddRow is safe for concurrent use.
type GateFitter struct {
	book *Codebook
	// encoders holds *Encoder.
	encoders sync.Pool
	mutex    sync.Mutex
	// residuals holds, by earlier list, getEntryResidual of the rows that have moved.
	residuals map[uint32][]uint16
}

// NewGateFitter takes the result of an extension's trainer.
func (c *Codebook) NewGateFitter() *GateFitter {
	return &GateFitter{book: c, encoders: sync.Pool{New: func() any { return c.NewEncoder() }}, residuals: map[uint32][]uint16{}}
}

// AddRow takes one of a sample that includes every kind of row that the extension is for.
func (f *GateFitter) AddRow(v []float32) {
	encoder, entry := f.encoders.Get().(*Encoder), make([]byte, f.book.EntrySize())
	defer f.encoders.Put(encoder)
	earlier, last := Encoder{layers: encoder.layers[:len(encoder.layers)-1]}, &encoder.layers[len(encoder.layers)-1]
	list := earlier.EncodeRow(v, entry)
	if last.setVector(v); last.getDistance() < earlier.assigned.getDistance() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.residuals[list] = append(f.residuals[list], f.book.getEntryResidual(entry))
	}
}

// FitGate returns the extension with its final gate, or nil if no row has moved.
//
// A list from which many rows have moved admits the residuals down to as far below theirs as those are spread. Any admits the rows whose residual is large relative to the
// norm of its centroid, which separates a new topic from the rows that the list was trained on.
func (f *GateFitter) FitGate() *Codebook {
	if len(f.residuals) == 0 {
		return nil
	}
	book, norms := *f.book, f.book.earlier.computeCentroidNorms()
	var ratios []float64
	for list, residuals := range f.residuals {
		for _, residual := range residuals {
			ratio := math.Inf(1)
			if len(residuals) < openGateRowCount {
				ratio = float64(expandBfloat16(residual)) / norms[list]
			}
			ratios = append(ratios, ratio)
		}
	}
	ratio := selectQuantile(ratios, gateMissBudgetFraction)
	book.gate = make([]uint16, len(norms))
	for list, norm := range norms {
		limit := ratio * norm
		if residuals := f.residuals[uint32(list)]; len(residuals) >= openGateRowCount {
			lowest, highest := float64(expandBfloat16(slices.Min(residuals))), float64(expandBfloat16(slices.Max(residuals)))
			limit = min(limit, openGateMargin*lowest*lowest/max(highest, minWorkingNorm))
		}
		book.gate[list] = roundToBfloat16(limit)
	}
	return &book
}

// computeCentroidNorms returns a positive number for each list.
func (c *Codebook) computeCentroidNorms() (norms []float64) {
	centroid := c.newVector()
	for _, layer := range c.ListLayers() {
		for index := len(layer.children); index < len(layer.nodes); index++ {
			layer.computeCentroid(centroid, uint32(index))
			norms = append(norms, max(computeWideNorm(centroid), minWorkingNorm))
		}
	}
	return norms
}

type extensionHeader struct {
	Magic                     [4]byte
	Version, EarlierListCount uint32
}

func (c *Codebook) encodeExtension() []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, extensionHeader{[4]byte([]byte(extensionMagic)), extensionVersion, c.firstList})
	data = append(data, cast.Slice[byte](c.gate)...)
	return append(binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable)), c.encodeLayer()...)
}

// DecodeExtension returns c with the further layer whose Encode gave data. It does not retain data.
func (c *Codebook) DecodeExtension(data []byte) (*Codebook, error) {
	var header extensionHeader
	extension, expected := newExtension(c), extensionHeader{[4]byte([]byte(extensionMagic)), extensionVersion, uint32(c.ListCount())}
	headerSize, _ := binary.Decode(data, binary.LittleEndian, &header) // After an error, header differs from expected.
	end := headerSize + 2*len(extension.gate)
	switch {
	case header != expected:
		return nil, fmt.Errorf("invalid extension: header is %+v, expected %+v", header, expected)
	case len(c.ListLayers()) == MaxLayerCount:
		return nil, fmt.Errorf("invalid extension: the codebook already has %d layers", MaxLayerCount)
	case len(data) < end+checksumSize || crc32.Checksum(data[:end], checksumTable) != binary.LittleEndian.Uint32(data[end:]):
		return nil, fmt.Errorf("invalid extension: its gate of %d lists is truncated or has a wrong checksum", len(extension.gate))
	}
	book, err := decodeCodebook(data[end+checksumSize:])
	if err != nil {
		return nil, fmt.Errorf("invalid extension: %w", err)
	}
	if book.space != c.space || book.layout != c.layout {
		return nil, fmt.Errorf("invalid extension: its space and layout are %+v and %+v, expected %+v and %+v", book.space, book.layout, c.space, c.layout)
	}
	if book.hasSecondEntries != c.hasSecondEntries {
		return nil, fmt.Errorf("invalid extension: it has %d entries for each row, expected %d", book.GetEntriesPerRow(), c.GetEntriesPerRow())
	}
	copy(cast.Slice[byte](extension.gate), data[headerSize:end])
	book.extension = extension
	return book, nil
}
