package training

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestTrainingReasons(t *testing.T) {
	codebook := &metapb.Codebook{Id: 1, RowCount: 1000}
	trained := &metapb.Index{Codebook: codebook}
	for name, test := range map[string]struct {
		inputs   Inputs
		expected string
	}{
		"small":      {Inputs{Index: &metapb.Index{}, LiveRowCount: 99}, ""},
		"first":      {Inputs{Index: &metapb.Index{}, LiveRowCount: 100}, "the collection has reached 100 rows"},
		"requested":  {Inputs{Index: &metapb.Index{TrainingRequest: &metapb.TrainingRequest{}}, LiveRowCount: 100}, ""},
		"steady":     {Inputs{Index: trained, LiveRowCount: 1999, DriftedShare: 0.4}, ""},
		"growth":     {Inputs{Index: trained, LiveRowCount: 2000}, "the collection has grown from 1000 to 2000 rows"},
		"drift":      {Inputs{Index: trained, LiveRowCount: 1000, DriftedShare: 0.6}, "60% of the rows have drifted"},
		"misfit":     {Inputs{Index: trained, LiveRowCount: 1000, IsMisfit: true}, "the codebook no longer fits the live rows"},
		"outgrown":   {Inputs{Index: &metapb.Index{Codebook: codebook, TrainingRequest: &metapb.TrainingRequest{LiveRowCount: 2000}}, LiveRowCount: 4000}, "the collection has grown from 2000 to 4000 rows during the training"},
		"small node": {Inputs{Index: trained, LiveRowCount: 1000, LacksSecondEntryMemory: true}, ""},
		"memory": {Inputs{Index: &metapb.Index{Codebook: &metapb.Codebook{RowCount: 1000, HasSecondEntries: true}}, LiveRowCount: 1000, LacksSecondEntryMemory: true},
			"a query node lacks the memory for two entries of each row"},
		"large node": {Inputs{Index: trained, LiveRowCount: 1000, PrefersLargerCodebook: true}, ""},
		"large node after a bulk load": {Inputs{Index: &metapb.Index{Codebook: &metapb.Codebook{RowCount: 1000, IgnoresNodeSize: true}}, LiveRowCount: 1000, PrefersLargerCodebook: true},
			"the codebook was trained without query nodes, and a larger one makes their searches cheaper"},
		"lost": {Inputs{Index: trained, LiveRowCount: 5, IsCodebookLost: true}, "the codebook is missing or corrupt"},
	} {
		test.inputs.TrainingRowCount = 100
		require.Equal(t, test.expected, FindReason(test.inputs), name)
	}
}
