package quorumrecovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// The store has the row a at position 1 and the row z at position 4, and compaction has dropped the positions between.
// The metadata has no manifest, and each letter of logKeys is a record of the log.
func TestCopyAppliesOnlyRowsOfAnotherHistory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		logKeys              string
		terms                []uint64
		policy               AmbiguousRowPolicy
		expectedAppliedCount uint64
		expectedError        string
	}{
		"the term of an equal row":    {logKeys: "abc", terms: []uint64{2, 2, 2}},
		"the term of a different row": {logKeys: "abcd", terms: []uint64{2, 2, 3, 3}, expectedAppliedCount: 2},
		"a term without a stored row": {logKeys: "abcd", terms: []uint64{2, 3, 3, 4}, expectedError: "2 rows, at the positions 2 to 3"},
		"a term with both":            {logKeys: "abcd", terms: []uint64{2, 2, 2, 2}, expectedError: "2 rows, at the positions 2 to 3"},
		"unknown terms":               {logKeys: "abc", expectedError: "2 rows, at the positions 2 to 3"},
		"skipped":                     {logKeys: "abcd", terms: []uint64{2, 3, 3, 4}, policy: SkipAmbiguousRows, expectedAppliedCount: 1},
		"written":                     {logKeys: "abcd", terms: []uint64{2, 3, 3, 4}, policy: WriteAmbiguousRows, expectedAppliedCount: 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			buildRow := func(key rune) record.Row { return record.Row{Key: []byte(string(key)), Vector: []byte("1111")} }
			var records [][]record.Row
			for _, key := range test.logKeys {
				records = append(records, []record.Row{buildRow(key)})
			}
			ctx, cluster := t.Context(), startFrozenLog(t, records, test.terms...)
			cluster.AmbiguousRows = test.policy
			schema, err := cluster.Catalog.CreateCollection(ctx, &metapb.Collection{Name: "photos", Dimension: 1, ShardCount: 1}, nil)
			require.NoError(t, err)
			objects := bucket.NewShard(cluster.Objects, schema, 0)
			output, err := objects.CreateSegment(ctx, manifest.SegmentID{End: 4, Epoch: 1, Sequence: 1}, func(writer *segment.Writer) error {
				require.NoError(t, writer.Append(1, buildRow('a')))
				return writer.Append(4, buildRow('z'))
			})
			require.NoError(t, err)
			require.NoError(t, objects.WriteManifestCopy(ctx, manifest.Manifest{Epoch: 1}.AppendSeal(output)))

			head := uint64(len(records))
			plan := buildGroupPlan([]replica{buildReplica(1, 4, head, head)}, nil, manifest.Manifest{})
			plan.Collection = schema
			manifests, err := cluster.CopyShards(ctx, plan, 1)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, output.End+test.expectedAppliedCount, manifests[0].Checkpoint)
		})
	}
}
