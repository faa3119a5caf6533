// Package recallsuite holds the data sets, searches and exact answers of the recall workload. It shares no code
// with the server.
package recallsuite

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/bench/vectorset"
)

const (
	// categoryCount and rankCount are the numbers of values of the attributes category and rank.
	categoryCount, rankCount = 100, 1000
	// freshRowDivisor is the ratio of the rows that the index is trained on to those that arrive later.
	freshRowDivisor = 50
	freshSetName    = "fresh"
)

// Config holds the size of a data set.
type Config struct {
	Seed                            uint64
	Dimension, RowCount, QueryCount int
}

// Spec describes a data set that is not built yet.
type Spec struct {
	name          string
	querySetNames []string
	variants      []variant
	build         func(Config) *Dataset
}

// ListDatasets includes real embeddings unless set is nil.
func ListDatasets(set *vectorset.Set) []Spec {
	specs := []Spec{
		{"clustered", []string{"held-out", freshSetName}, variants, newClusteredDataset},
		{"shoots", []string{"held-out", "near", freshSetName}, variants, newShootDataset},
		{"keywords", []string{"held-out", "near", freshSetName}, listKeywordVariants(), newKeywordDataset},
	}
	if set != nil {
		querySetNames := []string{"held-out", freshSetName}
		if len(set.TextQueries) > 0 {
			querySetNames = slices.Insert(querySetNames, 1, "text")
		}
		specs = append(specs, Spec{"real", querySetNames, variants, func(config Config) *Dataset { return newRealDataset(config, set) }})
	}
	return specs
}

// Build generates the rows and queries.
func (s Spec) Build(config Config) *Dataset {
	d := s.build(config)
	d.variants = s.variants
	for index, name := range s.querySetNames {
		d.QuerySets[index].name, d.QuerySets[index].HasFreshRows = s.name+"/"+name, name == freshSetName
	}
	return d
}

// ListCellNames returns the names that the cells of the built data set have.
func (s Spec) ListCellNames() (names []string) {
	for _, setName := range s.querySetNames {
		for _, v := range s.variants {
			for _, topK := range topKs {
				names = append(names, formatCellName(s.name+"/"+setName, v, topK))
			}
		}
	}
	return names
}

// Dataset holds rows of unit vectors. The first Config.RowCount precede the index. The others are fresh: they
// follow its training, and come from a distribution that it has not seen.
type Dataset struct {
	Config
	QuerySets []QuerySet
	// vectors holds all rows.
	vectors    []float32
	attributes []rowAttributes
	variants   []variant
}

// rowAttributes holds a category and a group, which depend on the vector, and a rank and keywords, which do not.
type rowAttributes struct {
	category, group, rank int
	// keywords is nil in a data set without them.
	keywords *checker.Keywords
	// queryIndex is set only in a query.
	queryIndex int
}

// QuerySet is a list of queries with one distribution. No query equals a row.
type QuerySet struct {
	name string
	// HasFreshRows is true if the fresh rows precede these queries.
	HasFreshRows bool
	vectors      [][]float32
	attributes   []rowAttributes
}

// fillFunc writes the vector with the given index to output, and returns its category and group.
type fillFunc func(output []float32, index int) (category, group int)

func (c Config) getFreshRowCount() int { return c.RowCount / freshRowDivisor }

func newDataset(config Config, fillRow fillFunc) *Dataset {
	rowCount := config.RowCount + config.getFreshRowCount()
	d := &Dataset{Config: config, vectors: make([]float32, rowCount*config.Dimension), attributes: make([]rowAttributes, rowCount)}
	random := rand.New(rand.NewPCG(config.Seed, 0))
	for index := range d.attributes {
		category, group := fillRow(d.getVector(index), index)
		d.attributes[index] = rowAttributes{category: category, group: group, rank: random.IntN(rankCount)}
	}
	return d
}

func (d *Dataset) addQuerySet(fillQuery fillFunc) {
	var set QuerySet
	set.vectors = slices.Collect(slices.Chunk(make([]float32, d.QueryCount*d.Dimension), d.Dimension))
	for index, vector := range set.vectors {
		category, group := fillQuery(vector, index)
		set.attributes = append(set.attributes, rowAttributes{category: category, group: group, queryIndex: index})
	}
	d.QuerySets = append(d.QuerySets, set)
}

func (d *Dataset) getVector(index int) []float32 { return d.vectors[index*d.Dimension:][:d.Dimension] }

// CountRows returns the number of rows without or with the fresh ones.
func (d *Dataset) CountRows(hasFreshRows bool) int {
	if hasFreshRows {
		return len(d.attributes)
	}
	return d.RowCount
}

// ListRows returns the rows in [first, end). A key is the row's decimal index.
func (d *Dataset) ListRows(first, end int) (rows []client.Row) {
	for index := first; index < end; index++ {
		a := d.attributes[index]
		attributes := map[string]any{"category": a.category, "group": a.group, "rank": a.rank}
		if a.keywords != nil {
			attributes[checker.KeywordAttribute] = a.keywords.Format()
		}
		rows = append(rows, client.Row{Key: strconv.Itoa(index), Vector: d.getVector(index), Attributes: attributes})
	}
	return rows
}

// newClusteredDataset returns well-separated topics. A topic is one group, and lies within one category.
// The fresh rows form further topics, which vary in other directions.
func newClusteredDataset(config Config) *Dataset {
	const topicCount, freshTopicCount, spread = 300, 5, 0.6
	random := rand.New(rand.NewPCG(config.Seed, 1))
	addNoise := func(output []float32, scale float64, isFresh bool) {
		for rank := range output {
			component := rank
			if isFresh {
				component = len(output) - 1 - rank
			}
			output[component] += float32(scale * random.NormFloat64() / math.Hypot(1, float64(rank)/32))
		}
	}
	centers := slices.Collect(slices.Chunk(make([]float32, (topicCount+freshTopicCount)*config.Dimension), config.Dimension))
	for topic, center := range centers {
		addNoise(center, 1, topic >= topicCount)
	}
	fillVector := func(output []float32, isFresh bool) (category, group int) {
		topic := random.IntN(topicCount)
		if isFresh {
			topic = topicCount + topic%freshTopicCount
		}
		copy(output, centers[topic])
		addNoise(output, spread, isFresh)
		checker.NormalizeVector(output)
		return topic % categoryCount, topic
	}
	d := newDataset(config, func(output []float32, index int) (int, int) { return fillVector(output, index >= config.RowCount) })
	d.addQuerySet(func(output []float32, _ int) (int, int) { return fillVector(output, false) })
	d.addQuerySet(func(output []float32, _ int) (int, int) { return fillVector(output, true) })
	return d
}

// newShootDataset returns shoots of near-duplicates, each of which is one group. The fresh shoots have a new topic.
func newShootDataset(config Config) *Dataset {
	generator, random := synthetic.New(config.Seed, config.Dimension), rand.New(rand.NewPCG(config.Seed, 2))
	classifier := checker.NewClassifier(generator, config.Dimension, categoryCount)
	fillPhoto := func(output []float32, index int) (category, group int) {
		var source checker.VectorSource = generator
		if index >= config.RowCount {
			source = generator.SelectTopic(synthetic.UnseenTopic)
		}
		shoot := checker.FindShoot(uint64(index))
		shoot.FillPhoto(output, source, random.Uint64())
		return classifier.ClassifyVector(output), int(shoot.FirstIndex)
	}
	d := newDataset(config, fillPhoto)
	d.addQuerySet(func(output []float32, index int) (int, int) {
		generator.FillQuery(output, uint64(index))
		return classifier.ClassifyVector(output), 0
	})
	d.addQuerySet(func(output []float32, _ int) (int, int) { return fillPhoto(output, random.IntN(config.RowCount)) })
	d.addQuerySet(func(output []float32, _ int) (int, int) {
		return fillPhoto(output, config.RowCount+random.IntN(config.getFreshRowCount()))
	})
	return d
}

// newKeywordDataset returns the shoots with keywords.
func newKeywordDataset(config Config) *Dataset {
	d, source := newShootDataset(config), rand.NewPCG(config.Seed, 4)
	for index := range d.attributes {
		d.attributes[index].keywords = new(checker.Keywords)
		d.attributes[index].keywords.Draw(source)
	}
	return d
}

// newRealDataset returns the vectors of set, in 1,000 groups. The fresh rows are shoots of further vectors of set.
func newRealDataset(config Config, set *vectorset.Set) *Dataset {
	const groupCount = 1000
	random := rand.New(rand.NewPCG(config.Seed, 3))
	categories, groups := checker.NewClassifier(set, config.Dimension, categoryCount), checker.NewClassifier(set, config.Dimension, groupCount)
	classifyVector := func(vector []float32) (category, group int) {
		return categories.ClassifyVector(vector), groups.ClassifyVector(vector)
	}
	fillRow := func(output []float32, index int) (int, int) {
		if index < config.RowCount {
			set.FillRow(output, uint64(index))
		} else {
			checker.FindShoot(uint64(index)).FillPhoto(output, set, random.Uint64())
		}
		return classifyVector(output)
	}
	d := newDataset(config, fillRow)
	d.addQuerySet(func(output []float32, index int) (int, int) {
		set.FillQuery(output, uint64(index))
		return classifyVector(output)
	})
	if len(set.TextQueries) > 0 {
		d.addQuerySet(func(output []float32, index int) (int, int) {
			copy(output, set.TextQueries[index%len(set.TextQueries)])
			return classifyVector(output)
		})
	}
	d.addQuerySet(func(output []float32, _ int) (int, int) {
		return fillRow(output, config.RowCount+random.IntN(config.getFreshRowCount()))
	})
	return d
}
