package postings

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const copiedDimension, copiedTopicStart, copiedRowCount = 32, 6000, 9000

var copiedGenerator = synthetic.New(1, copiedDimension)

// copiedRows is a RowSource whose target slots are the source's in reverse.
type copiedRows struct{ target *Lists }

func buildCopiedVector(position uint64) []float32 {
	values, generator := make([]float32, copiedDimension), copiedGenerator
	if position >= copiedTopicStart {
		generator.SelectTopic(synthetic.UnseenTopic).FillRow(values, position)
	} else {
		generator.FillRow(values, position)
	}
	return values
}

func (r copiedRows) AddRow(slot Slot, position uint64) {
	entry := make([]byte, r.target.codebook.EntrySize())
	list := r.target.codebook.NewEncoder().EncodeRow(buildCopiedVector(position), entry)
	key, _, _ := r.FindFields(slot, position)
	r.target.Add(2-slot, &Row{Position: position, List: list, Entry: entry, Key: key})
}

func (copiedRows) FindFields(_ Slot, position uint64) (key, attributes []byte, isLive bool) {
	return strconv.AppendUint(nil, position, 10), nil, true
}

func describeEntries(l *Lists) (entries []string) {
	for list := range uint32(len(l.lists)) {
		state, entry := l.lists[list].state.Load(), l.codebook.NewListEntry(list)
		for index := range int(state.rowCount.Load()) {
			l.readEntry(state, index, entry)
			entries = append(entries, fmt.Sprint(l.layout.getReference(state, index), *entry, state.signatures[0][index], state.signatures[1][index]))
		}
	}
	slices.Sort(entries)
	return entries
}

func TestCopyEqualsABuildWithTheExtension(t *testing.T) {
	train := func(trainer *ivf.Trainer, start, end uint64) *ivf.Codebook {
		for position := start; position < end; position++ {
			trainer.AddRow(buildCopiedVector(position))
		}
		codebook, err := trainer.Train(t.Context(), 2)
		require.NoError(t, err)
		return codebook
	}
	firstKey, _ := attributeindex.NewSignatureKey("key", 0)
	secondKey, _ := attributeindex.NewSignatureKey("key", 2)
	keys := []attributeindex.SignatureKey{firstKey, secondKey}
	plain := train(ivf.NewTrainer(vector.Space{Dimension: copiedDimension, Metric: vector.L2}, 40, 1), 0, copiedTopicStart)
	for _, base := range []*ivf.Codebook{plain, plain.WithSecondEntries()} {
		fitter := train(base.NewExtensionTrainer(20, 1), copiedTopicStart, copiedRowCount).NewGateFitter()
		for position := uint64(copiedTopicStart); position < copiedRowCount; position++ {
			fitter.AddRow(buildCopiedVector(position))
		}
		extended := fitter.FitGate()
		// The second direction removes a layer.
		for _, codebooks := range [][2]*ivf.Codebook{{base, extended}, {extended, base}} {
			source, target, expected := New(codebooks[0], keys[:1]), New(codebooks[1], keys), New(codebooks[1], keys)
			// Slot 2 is not copied, and the target has received the last rows of slot 1.
			slots := []SlotCopy{{2, copiedRowCount}, {1, copiedRowCount - 1500}}
			for position := uint64(1); position < copiedRowCount; position++ {
				slot := Slot(position % 3)
				if (copiedRows{source}).AddRow(2-slot, position); slot == 2 {
					continue
				}
				if (copiedRows{expected}).AddRow(slot, position); position > slots[slot].MaxPosition {
					copiedRows{target}.AddRow(slot, position)
				}
			}
			listCopy := target.StartCopy(source, base)
			parallel.Workers{Count: 3}.ForEach(len(source.lists), func(list int) { listCopy.CopyList(uint32(list), slots, copiedRows{target}) })
			listCopy.Finish()

			require.Equal(t, describeEntries(expected), describeEntries(target))
			require.Equal(t, expected.GetEntryCount(), target.GetEntryCount())
			require.Equal(t, expected.GetByteCount(), target.GetByteCount()-int64(len(target.arena.freePages)*target.arena.pageSize))
			target.SetSignatureKeys(nil, parallel.Workers{})
			require.Zero(t, target.GetSignatureByteCount())
			for _, lists := range []*Lists{source, target, expected} {
				lists.Close()
			}
		}
	}
}
