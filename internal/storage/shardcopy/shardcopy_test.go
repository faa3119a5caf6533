package shardcopy

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// newCopier returns a copier within one store, whose collection has one shard with one segment.
func newCopier(t *testing.T) (*Copier, manifest.Manifest, *faults.Injector) {
	injector := &faults.Injector{}
	store, err := objectstore.Open("file://"+t.TempDir(), injector)
	require.NoError(t, err)
	settings := &metapb.CollectionSettings{Schema: &metapb.Collection{Id: 1, Dimension: 1, ShardCount: 1}}
	entry, err := bucket.NewShard(store, settings.Schema, 0).CreateSegment(t.Context(), manifest.SegmentID{End: 1}, func(writer *segment.Writer) error {
		return writer.Append(1, record.Row{Key: []byte("a"), Vector: []byte("1234")})
	})
	require.NoError(t, err)
	return &Copier{Source: store, Target: store, Settings: settings, TargetID: 2}, manifest.Manifest{}.AppendSeal(entry), injector
}

func TestRepeatedCopyTransfersNoStoredSegment(t *testing.T) {
	copier, source, injector := newCopier(t)
	expected, err := copier.CopyShard(t.Context(), 0, source, func(manifest.Segment) {})
	require.NoError(t, err)
	injector.SetRules(faults.Rule{Point: objectstore.FaultPut, Action: faults.Fail})
	require.NoError(t, copier.Source.DeleteAll(t.Context(), manifest.GetCollectionPrefix(1)))
	actual, err := copier.CopyShard(t.Context(), 0, source, func(manifest.Segment) {})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestCopyDoesNotDependOnAnUnreadableIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		copier, source, injector := newCopier(t)
		copier.Settings.Index = &metapb.Index{Codebook: &metapb.Codebook{Id: 5}}
		injector.SetRules(faults.Rule{Point: objectstore.FaultGet, Subject: "/index/", Action: faults.Fail})
		require.NoError(t, copier.CopyCodebook(t.Context()))
		copied, err := copier.CopyShard(t.Context(), 0, source, func(manifest.Segment) {})
		require.NoError(t, err)
		require.Equal(t, source.Checkpoint, copied.Checkpoint)
		require.ErrorContains(t, copier.GetIndexError(), ".codebook")
	})
}

func TestCopyDoesNotWaitForIndexObjects(t *testing.T) {
	for _, action := range []faults.Action{faults.Fail, faults.Hang} {
		synctest.Test(t, func(t *testing.T) {
			copier, _, injector := newCopier(t)
			copier.Settings.Index = &metapb.Index{Codebook: &metapb.Codebook{Id: 5}}
			injector.SetRules(faults.Rule{Point: objectstore.FaultGet, Subject: "/index/", Action: action})
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			require.NoError(t, copier.CopyCodebook(ctx))
			require.Error(t, copier.GetIndexError())
		})
	}
}

// Another backup may have repaired the segment since this one found it corrupt.
func TestInterruptedReplacementKeepsTheStoredSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		copier, source, _ := newCopier(t)
		repaired, _, injector := newCopier(t)
		copier.Target, copier.TargetID = repaired.Source, 1
		injector.SetRules(faults.Rule{Point: objectstore.FaultPut, Action: faults.Fail})
		require.Error(t, copier.ReplaceSegment(t.Context(), 0, source.Segments[0]))
		_, target := copier.GetShards(0)
		require.NoError(t, VerifySegment(t.Context(), target, source.Segments[0]))
	})
}

func TestRetryDistinguishesCorruptionInTransitFromACorruptObject(t *testing.T) {
	for name, test := range map[string]struct {
		// checksums holds the wrong checksum of each corrupt read. The read after them is intact.
		checksums            string
		isFailureExpected    bool
		expectedAttemptCount int
	}{
		"in transit":            {"abcde", false, 6},
		"stored":                {"aaaaa", true, 3},
		"stored and in transit": {"abaca", true, 5},
		"in every transit":      {"abcdefghijklmnop", true, maxCorruptionCount},
	} {
		attemptCount := 0
		err := Retry(t.Context(), func() error {
			if attemptCount++; attemptCount > len(test.checksums) {
				return nil
			}
			return fmt.Errorf("%w: file checksum is %c", segment.ErrCorrupt, test.checksums[attemptCount-1])
		})
		require.Equal(t, test.isFailureExpected, bucket.IsMissingOrCorrupt(err), name)
		require.Equal(t, test.expectedAttemptCount, attemptCount, name)
	}
}
