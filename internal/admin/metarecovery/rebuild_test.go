package metarecovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

func TestRebuiltManifestKeepsTheAgesOfTombstones(t *testing.T) {
	objects := bucket.Shard{Store: objectstore.NewMemory(), Dimension: 1}
	appendSeal := func(previous manifest.Manifest) manifest.Manifest {
		id := manifest.SegmentID{Start: previous.Checkpoint, End: previous.Checkpoint + 1}
		seal, err := objects.CreateSegment(t.Context(), id, func(writer *segment.Writer) error {
			return writer.Append(id.End, record.Row{Key: fmt.Append(nil, id.End), Vector: make([]byte, 4)})
		})
		require.NoError(t, err)
		return previous.AppendSeal(seal)
	}
	copied := appendSeal(appendSeal(manifest.Manifest{}))
	copied.Tombstones = manifest.Tombstones{CompleteSpan: 1, Ages: []manifest.PositionAge{{Position: 2, Age: time.Hour}}, PurgedPosition: 1}
	require.NoError(t, objects.WriteManifestCopy(t.Context(), copied))
	appendSeal(copied)

	recovered, err := recoverManifest(t.Context(), objects, manifest.Manifest{})
	require.NoError(t, err)
	require.EqualValues(t, 3, recovered.Checkpoint)
	require.Equal(t, copied.Tombstones.Ages, recovered.Tombstones.Ages)
	require.Equal(t, copied.GetDroppedTombstonePosition(), recovered.GetDroppedTombstonePosition())
}
