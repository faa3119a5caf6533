// Package vectorset reads real vectors for benchmarks, and derives any number of further rows from them.
package vectorset

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

const (
	// MinRowCount is the fewest distinct rows of a Set.
	MinRowCount = 100
	// A derived row is a stored row plus this multiple, give or take derivedOffsetSpread, of the difference of two others.
	derivedOffset, derivedOffsetSpread = 0.3, 0.05
)

// Set is a checker.VectorSource of distinct unit vectors from files.
type Set struct {
	Rows, Queries [][]float32
	// TextQueries holds the embeddings of short texts, whose distribution differs from that of Rows. It may be empty.
	TextQueries [][]float32
}

// FillRow writes the stored row at index or, beyond the last, a row derived from three random stored rows.
// The offset of a derived row has the covariance of the set, unlike random noise.
func (s *Set) FillRow(output []float32, index uint64) {
	rowCount := uint64(len(s.Rows))
	if index < rowCount {
		copy(output, s.Rows[index])
		return
	}
	random := rand.New(rand.NewPCG(index, index*0x9e3779b97f4a7c15))
	addedIndex := random.Uint64N(rowCount)
	base, added, subtracted := s.Rows[random.Uint64N(rowCount)], s.Rows[addedIndex], s.Rows[(addedIndex+1+random.Uint64N(rowCount-1))%rowCount]
	weight := float32(derivedOffset + float64(derivedOffsetSpread*(2*random.Float64()-1)))
	for component := range output {
		output[component] = base[component] + float32(weight*(added[component]-subtracted[component]))
	}
	checker.NormalizeVector(output)
}

// FillQuery cycles through the held-out queries.
func (s *Set) FillQuery(output []float32, index uint64) {
	copy(output, s.Queries[index%uint64(len(s.Queries))])
}

// Read returns the vectors of rowsPath. If queriesPath is empty, the queries come from NAME-queries.EXT beside it, or else
// are 1% of its rows. The text queries come from NAME-text-queries.EXT, if it exists. Errors name the flags of veclog bench.
func Read(rowsPath, queriesPath string) (*Set, error) {
	set, reader := &Set{}, vectorReader{isRead: map[uint64]bool{}}
	extension := filepath.Ext(rowsPath)
	defaultQueriesPath := strings.TrimSuffix(rowsPath, extension) + "-queries" + extension
	_, err := os.Stat(defaultQueriesPath)
	hasQueriesFile := queriesPath != "" || !errors.Is(err, fs.ErrNotExist)
	if set.Rows, err = reader.readNewVectors(rowsPath, MinRowCount); err != nil {
		return nil, fmt.Errorf("--vectors %w", err)
	}
	if !hasQueriesFile {
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(set.Rows), func(a, b int) { set.Rows[a], set.Rows[b] = set.Rows[b], set.Rows[a] })
		queryCount := len(set.Rows) / 100
		set.Queries, set.Rows = set.Rows[:queryCount], set.Rows[queryCount:]
	} else if set.Queries, err = reader.readNewVectors(cmp.Or(queriesPath, defaultQueriesPath), 1); err != nil {
		return nil, fmt.Errorf("--queries %w", err)
	}
	textQueriesPath := strings.TrimSuffix(rowsPath, extension) + "-text-queries" + extension
	if _, err := os.Stat(textQueriesPath); errors.Is(err, fs.ErrNotExist) {
		return set, nil
	}
	// The file adds no vector if it is also queriesPath.
	if set.TextQueries, err = reader.readNewVectors(textQueriesPath, 0); err != nil {
		return nil, fmt.Errorf("--vectors %w", err)
	}
	return set, nil
}

// vectorReader reads files of one dimension, and omits each vector that it has read before.
type vectorReader struct {
	dimension int
	isRead    map[uint64]bool
}

func (r *vectorReader) readNewVectors(path string, minCount int) (vectors [][]float32, err error) {
	err = rowfile.ReadFile(path, rowfile.ReadOptions{}, func(row rowfile.Row) error {
		vector := row.Vector
		if r.dimension = cmp.Or(r.dimension, len(vector)); len(vector) != r.dimension {
			return fmt.Errorf("%v: the dimension is %d, expected %d", row.Location, len(vector), r.dimension)
		}
		checker.NormalizeVector(vector)
		if len(vector) == 0 || slices.ContainsFunc(vector, func(value float32) bool { return !(math.Abs(float64(value)) < 2) }) {
			return fmt.Errorf("%v: the vector is zero or not finite", row.Location)
		}
		if hash := xxhash.Sum64(unsafe.Slice((*byte)(unsafe.Pointer(&vector[0])), 4*len(vector))); !r.isRead[hash] {
			r.isRead[hash], vectors = true, append(vectors, vector)
		}
		return nil
	})
	if err == nil && len(vectors) < minCount {
		err = fmt.Errorf("the number of new, distinct vectors is %d, expected at least %d", len(vectors), minCount)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return vectors, nil
}
