package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

var (
	// ErrObsoleteManifest means that the same or a higher version is already installed.
	ErrObsoleteManifest = errors.New("manifest version is not above the installed version")
	// ErrCheckpointAhead means that the manifest becomes installable once its checkpoint is applied.
	ErrCheckpointAhead = errors.New("checkpoint is past the applied position")
	// ErrInconsistentManifest means that the manifest contradicts the log that the replica has applied.
	ErrInconsistentManifest = errors.New("manifest is inconsistent with the applied log")
)

// Install hands off to m: later views read positions up to its checkpoint from segments, which must
// be those of m in order. Any number of versions may be skipped. The replica takes its own references
// to segments. After an error the replica is unchanged.
//
// The key index needs no update. It holds only live positions, and a segment omits a position only
// if a write at or below the checkpoint superseded it, which the replica has applied.
func (r *Replica) Install(m manifest.Manifest, segments []*Segment) error {
	assertSegmentsMatch(m, segments)
	switch installed := r.layout.manifest; {
	case m.Version <= installed.Version:
		return ErrObsoleteManifest
	case m.Checkpoint < installed.Checkpoint:
		return fmt.Errorf("%w: version %d lowers the checkpoint from %d to %d",
			ErrInconsistentManifest, m.Version, installed.Checkpoint, m.Checkpoint)
	case m.Checkpoint > r.applied:
		return ErrCheckpointAhead
	}
	if err := r.pruneAndVerify(m, segments); err != nil {
		return err
	}
	chunks := r.layout.chunks
	for len(chunks) > 0 && chunks[0].getLastPosition() <= m.Checkpoint {
		chunks = chunks[1:]
	}
	if len(chunks) == 0 && r.activeChunk != nil {
		r.setNextChunkSize(r.getGrowingSize())
		r.activeChunk = nil
	}
	r.replaceLayout(m, slices.Clone(segments), slices.Clone(chunks))
	r.index.shrink()
	r.tombstones.prune(&r.superseded)
	return nil
}

// ReplaceSegments makes later views read other loads of the installed manifest's segments.
func (r *Replica) ReplaceSegments(segments []*Segment) {
	assertSegmentsMatch(r.layout.manifest, segments)
	r.replaceLayout(r.layout.manifest, slices.Clone(segments), r.layout.chunks)
}

// SetOmitsCodes sets vector.Space.OmitsCodes for later chunks.
func (r *Replica) SetOmitsCodes(omitsCodes bool) { r.config.Space.OmitsCodes = omitsCodes }

func (r *Replica) getGrowingSize() (size int) {
	for _, c := range r.layout.chunks {
		size += c.getUsedSize()
	}
	return size
}

// pruneDroppedPositions removes from the superseded set the positions that next no longer stores,
// whether they were sealed or growing.
func (r *Replica) pruneDroppedPositions(previous, next []*Segment) {
	for _, s := range next {
		if !slices.Contains(previous, s) {
			s.pruneDroppedPositions(&r.superseded)
		}
	}
}

// pruneAndVerify prunes the superseded set for m, unless that would change the number of visible rows.
func (r *Replica) pruneAndVerify(m manifest.Manifest, segments []*Segment) error {
	previous := r.superseded.snapshot()
	storedRowCount := int64(r.applied - m.Checkpoint)
	for _, s := range segments {
		storedRowCount += s.description.RowCount
	}
	if err := guardReplicaRead(r.config.ReportCorruption, func() { r.pruneDroppedPositions(r.layout.segments, segments) }); err != nil {
		r.superseded = previous
		return err
	}
	if visibleRowCount := storedRowCount - r.superseded.positionCount; visibleRowCount != r.index.keyCount {
		r.superseded = previous
		return fmt.Errorf("%w: version %d leaves %d visible rows, expected %d",
			ErrInconsistentManifest, m.Version, visibleRowCount, r.index.keyCount)
	}
	return nil
}

func assertSegmentsMatch(m manifest.Manifest, segments []*Segment) {
	isSame := func(description manifest.Segment, s *Segment) bool { return description.SegmentID == s.ID() }
	if !slices.EqualFunc(m.Segments, segments, isSame) {
		panic(fmt.Sprintf("replica: the %d loaded segments are not those of manifest version %d", len(segments), m.Version))
	}
}
