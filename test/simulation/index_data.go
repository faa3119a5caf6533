package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const (
	listCount = 48
	// The static rows make searches approximate, and give each shared vector more copies than a search rescores at first.
	staticRowCount    = 400
	staticShardIndex  = 1
	sharedVectorCount = 3
)

// indexData is what all runs share: a codebook, and a second shard that never changes.
type indexData struct {
	codebook      *ivf.Codebook
	sharedVectors [][]float32
	staticLog     replicatest.Log
	staticView    replica.View
	staticEntries []*postings.Row
}

var getIndexData = sync.OnceValue(func() *indexData {
	random, trainer := rand.New(rand.NewPCG(0, 0)), ivf.NewTrainer(space, listCount, 0)
	for range 50 * listCount {
		trainer.AddRow(drawUniqueVector(random))
	}
	codebook, err := trainer.Train(context.Background(), 1)
	harness.CheckNoError(err)
	data := &indexData{codebook: codebook, staticLog: replicatest.Log{Dimension: space.Dimension}}
	for len(data.sharedVectors) < sharedVectorCount {
		// A positive estimate could hide a row from the search for its own vector.
		if values := drawUniqueVector(random); data.estimateOwnDistance(values) > 0 {
			data.sharedVectors = append(data.sharedVectors, values)
		}
	}
	static := replica.New(replica.Config{Space: space, Allocator: new(replicatest.Allocator), HashKey: xxhash.Sum64, MinChunkSize: 64 << 10, MaxChunkSize: 64 << 10})
	for position := uint64(1); position <= staticRowCount; position++ {
		// These keys sort among the one-byte keys of the simulated shard.
		row := record.Row{Key: fmt.Append([]byte{byte('0' + random.IntN(64))}, position), Vector: vector.AsBytes(data.drawVector(random))}
		data.staticLog.Append(row)
		harness.CheckNoError(static.Apply(position, data.staticLog.GetRecordAfter(position-1)))
		data.staticEntries = append(data.staticEntries, data.encodeEntry(codebook.NewEncoder(), position, vector.AsFloats(row.Vector)))
	}
	data.staticView = static.AcquireView()
	return data
})

// drawVector returns one of a few shared vectors half of the time.
func (d *indexData) drawVector(random *rand.Rand) []float32 {
	if random.IntN(2) == 0 {
		return harness.DrawChoice(random, d.sharedVectors...)
	}
	return drawUniqueVector(random)
}

func drawUniqueVector(random *rand.Rand) []float32 {
	return []float32{random.Float32(), random.Float32()}
}

func (d *indexData) estimateOwnDistance(values []float32) float32 {
	row, query := d.encodeEntry(d.codebook.NewEncoder(), 1, values), d.codebook.NewQuery()
	block, estimates := make([]byte, d.codebook.BlockSize()), make([]float32, ivf.BlockRowCount)
	d.codebook.PutEntry(block, 0, row.Entry)
	query.Prepare(values)
	query.EstimateRuns(query.GetProbe(row.List), []ivf.Run{{Blocks: block}}, estimates)
	return estimates[0]
}

func (d *indexData) encodeEntry(encoder *ivf.Encoder, position uint64, values []float32) *postings.Row {
	entry := make([]byte, d.codebook.EntrySize())
	return &postings.Row{Position: position, List: encoder.EncodeRow(values, entry), Entry: entry}
}

// shardLists is inverted lists with a slot for the simulated shard and one for the static shard.
type shardLists struct {
	*postings.Lists
	slot, staticSlot postings.Slot
}

// newShardLists returns lists that hold only the static rows.
func newShardLists() shardLists {
	data := getIndexData()
	l := shardLists{Lists: postings.New(data.codebook)}
	l.slot, l.staticSlot = l.allocateSlot(), l.allocateSlot()
	for _, entry := range data.staticEntries {
		l.Add(l.staticSlot, entry)
	}
	return l
}

func (l shardLists) allocateSlot() postings.Slot {
	slot, err := l.AllocateSlot()
	harness.CheckNoError(err)
	for list := range uint32(getIndexData().codebook.ListCount()) {
		for _, row := range l.AppendRows(nil, list) {
			harness.CheckCondition(row.Slot != slot, "the new slot %d has the row at position %d", slot, row.Position)
		}
	}
	return slot
}

func (l shardLists) buildViews(view *replica.View) (views postings.Views) {
	views.SetView(l.slot, shardID.Index, view)
	views.SetView(l.staticSlot, staticShardIndex, &getIndexData().staticView)
	return views
}
