package vector

import (
	"hash/crc32"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// checksumKernel is the implementation of ComputeChecksum for one instruction set.
type checksumKernel struct {
	name    string
	compute func(seed uint32, data []byte) uint32
	// computeWithLoneDots is nil, or returns compute of a whole panel with the seed 0, and also does kernel.computeLoneDots.
	computeWithLoneDots func(panel []panelLine, spans []querySpan, dots *[PanelRowCount]int32) uint32
}

// supportedChecksumKernels is ordered like supportedKernels. For a long input, hash/crc32 is fastest with the IEEE polynomial.
var supportedChecksumKernels = append(detectChecksumKernels(),
	checksumKernel{"crc32", func(seed uint32, data []byte) uint32 { return crc32.Update(seed, crc32.IEEETable, data) }, nil})

var activeChecksumKernel = supportedChecksumKernels[0]

// ComputeChecksum detects accidental changes to seed or to data of a known length. The result depends on the CPU, so
// only this process may compare it.
func ComputeChecksum(seed uint32, data []byte) uint32 {
	return activeChecksumKernel.compute(seed, data)
}

// Verifier belongs to a source whose memory is a mapped file. A scan continues after a mismatch, so its caller must discard
// the results. The methods are called concurrently.
type Verifier interface {
	// VerifyVectors is called with the rows whose stored vectors the scan reads. It must not retain rows.
	VerifyVectors(rows []int)
	// ReportCorruptCodes is called if the codes or sketches that start at row differ from Block.RecordCodeChecksums.
	ReportCorruptCodes(row int)
}

// codeChecksums has one value for each panel of codes, which a scan can skip, and one for the sketches of each tile.
type codeChecksums struct{ panels, sketches []uint32 }

// RecordCodeChecksums must precede the use of b with a Verifier. intact is a full block with the same content, or b itself.
func (b *Block) RecordCodeChecksums(intact *Block) {
	b.checksums.panels = make([]uint32, getPanelCount(b.quantizedRowCount))
	for panel := range b.checksums.panels {
		b.checksums.panels[panel] = intact.computePanelChecksum(panel)
	}
	for start, tileRowCount := 0, b.space.getTileRowCount(); start < b.sketchedRowCount; start += tileRowCount {
		b.checksums.sketches = append(b.checksums.sketches, intact.computeSketchChecksum(start, tileRowCount))
	}
}

func (b *Block) computePanelChecksum(panel int) uint32 {
	return ComputeChecksum(0, cast.Slice[byte](b.getPanels(panel * PanelRowCount)[:b.space.getPanelLineCount()]))
}

func (b *Block) computeSketchChecksum(start, tileRowCount int) uint32 {
	return ComputeChecksum(0, cast.Slice[byte](b.getSketches(start, min(start+tileRowCount, b.sketchedRowCount))))
}

// tileVerification makes a worker verify each part of a tile once for all queries, at its first use.
type tileVerification struct {
	// verifier is nil for a source in memory.
	verifier     Verifier
	verifiedRows tileMask
	// verifiedPanels has a bit for each of the MaxTileRowCount/PanelRowCount panels.
	verifiedPanels    uint64
	hasIntactSketches bool
	// pendingRows is the next argument of Verifier.VerifyVectors, which can overlap the cache misses of several rows.
	pendingRows  [max(maxCandidateCount, PanelRowCount)]int
	pendingCount int
}

// verifySketches reports whether the sketches of the current tile are intact.
func (w *worker) verifySketches() bool {
	if w.verifier == nil || w.hasIntactSketches {
		return true
	}
	tileRowCount := w.block.space.getTileRowCount()
	index := w.firstRow / tileRowCount
	w.hasIntactSketches = w.block.computeSketchChecksum(index*tileRowCount, tileRowCount) == w.block.checksums.sketches[index]
	if !w.hasIntactSketches {
		w.verifier.ReportCorruptCodes(index * tileRowCount)
	}
	return w.hasIntactSketches
}

// verifyPanel verifies the stored codes of a panel of the current tile, or the vectors from which the worker computed them.
func (w *worker) verifyPanel(panel int) {
	if w.verifier == nil || w.verifiedPanels&(1<<panel) != 0 {
		return
	}
	w.verifiedPanels |= 1 << panel
	start := w.firstRow + panel*PanelRowCount
	if w.block.space.OmitsCodes {
		for row := start; row < min(start+PanelRowCount, w.end); row++ {
			w.addPendingRow(row)
		}
		w.verifyPendingRows()
	} else {
		w.comparePanelChecksum(panel, w.block.computePanelChecksum(start/PanelRowCount))
	}
}

func (w *worker) comparePanelChecksum(panel int, checksum uint32) {
	if index := w.firstRow/PanelRowCount + panel; checksum != w.block.checksums.panels[index] {
		w.verifier.ReportCorruptCodes(index * PanelRowCount)
	}
}

func (w *worker) addPendingRow(row int) {
	if w.verifiedRows.addRow(row - w.firstRow) {
		w.pendingRows[w.pendingCount] = row
		w.pendingCount++
	}
}

// verifyPendingRows requires a verifier.
func (w *worker) verifyPendingRows() {
	w.verifier.VerifyVectors(w.pendingRows[:w.pendingCount])
	w.pendingCount = 0
}
