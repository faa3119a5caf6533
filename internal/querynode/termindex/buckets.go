package termindex

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// Buckets divides the terms of a single-valued column into consecutive ranges, which are numbered from 1. It is safe for concurrent use.
type Buckets struct {
	key termquery.Column
	// starts has the lowest term of each bucket. The first is empty.
	starts []string
	// extractors holds values of type *termquery.Extractor.
	extractors sync.Pool
}

// ListScalarColumns returns the single-valued columns that have had a lookup within maxIdleTime, the latest first.
func (c *Collection) ListScalarColumns(maxIdleTime time.Duration) (keys []termquery.Column) {
	useTimes := map[termquery.Column]int64{}
	for _, target := range c.getColumns() {
		if useTime := target.useTime.Load(); target.key.IsSingleValued() && time.Since(time.Unix(useTime, 0)) <= maxIdleTime {
			keys, useTimes[target.key] = append(keys, target.key), useTime
		}
	}
	slices.SortStableFunc(keys, func(left, right termquery.Column) int { return cmp.Compare(useTimes[right], useTimes[left]) })
	return keys
}

// ChooseBuckets returns from 2 to maxCount buckets, or nil if the column's files have too few terms. maxCount is at most 255.
// The buckets of several terms have about equally many rows, and a term with more has one by itself.
func (c *Collection) ChooseBuckets(key termquery.Column, maxCount int) *Buckets {
	const samplesPerBucket = 16
	var samples []string
	c.readLayout(key, func(current *layout) {
		var rowCount int64
		for _, s := range current.segments {
			rowCount += s.GetPostingCount()
		}
		stride := max(rowCount/int64(samplesPerBucket*maxCount), 1)
		row := stride / 2
		for _, s := range current.segments {
			for ; row < s.GetPostingCount(); row += stride {
				samples = append(samples, string(s.NewCursorAtPosting(row).GetTerm()))
			}
			row -= s.GetPostingCount()
		}
	})
	slices.Sort(samples)
	capacity := sort.Search(len(samples), func(capacity int) bool { return len(packBuckets(samples, capacity)) <= maxCount })
	b := &Buckets{key: key, starts: packBuckets(samples, capacity)}
	if b.extractors.New = func() any { return new(termquery.NewExtractor(key)) }; len(b.starts) < 2 {
		return nil
	}
	return b
}

// packBuckets returns the starts of buckets that have one term, or at most capacity of samples, which ascend.
func packBuckets(samples []string, capacity int) []string {
	// The bucket of a term with over isolationRatio times capacity has no room for another, so that a range beside it does not select it.
	const isolationRatio = 4
	starts := []string{""}
	for bucketStart, start, end := 0, 0, 0; start < len(samples); start = end {
		for end < len(samples) && samples[end] == samples[start] {
			end++
		}
		if end-bucketStart > capacity && samples[start] > starts[len(starts)-1] && (start > bucketStart || end-start > isolationRatio*capacity) {
			starts, bucketStart = append(starts, samples[start]), start
		}
		if end-start > isolationRatio*capacity {
			starts, bucketStart = append(starts, samples[start]+"\x00"), end
		}
	}
	return starts
}

// readLayout reports whether read has been called, and has met no corruption.
func (c *Collection) readLayout(key termquery.Column, read func(*layout)) (isIntact bool) {
	target := c.columns.Load().byKey[key]
	if target == nil {
		return false
	}
	m := &Matches{columns: []*column{target}, layouts: []*layout{target.retainLayout()}}
	defer m.Release()
	m.guardReads(func() { read(m.layouts[0]) })
	return m.GetError() == nil
}

func (b *Buckets) findBucket(term []byte) uint8 {
	return uint8(sort.Search(len(b.starts), func(index int) bool { return b.starts[index] > string(term) }))
}

// FindRowBucket returns the bucket of a row's term.
func (b *Buckets) FindRowBucket(key, encodedAttributes []byte) uint8 {
	extractor := b.extractors.Get().(*termquery.Extractor)
	terms, ends := extractor.ExtractTerms(key, encodedAttributes)
	bucket := b.findBucket(terms[ends[0]:ends[1]])
	b.extractors.Put(extractor)
	return bucket
}

// ListBuckets returns, in ascending order, the buckets that overlap the Bounds of a termquery.Selector.
func (b *Buckets) ListBuckets(bounds []string) (buckets []uint8) {
	index := 0
	for pair := range slices.Chunk(bounds, 2) {
		for index = max(index, int(b.findBucket([]byte(pair[0])))-1); index < len(b.starts) && b.starts[index] < pair[1]; index++ {
			buckets = append(buckets, uint8(index+1))
		}
	}
	return buckets
}

// BucketReader finds the buckets of rows in the files of the index, without reading the rows. It is safe for concurrent use.
type BucketReader struct {
	collection *Collection
	buckets    *Buckets
	mutex      sync.Mutex
	// rowBuckets has a byte for each row number of the segments that the reader has met. Reading those in order costs a tenth as much
	// as reading single rows. It does not retain their files.
	rowBuckets map[*segment][]uint8
}

// NewBucketReader takes a result of ChooseBuckets.
func (c *Collection) NewBucketReader(buckets *Buckets) *BucketReader {
	return &BucketReader{collection: c, buckets: buckets, rowBuckets: map[*segment][]uint8{}}
}

// ReadBuckets writes the bucket of each of rows, or 0 if no intact file has the row. The caller has acquired views with the rows.
func (r *BucketReader) ReadBuckets(rows []RowID, buckets []uint8) {
	clear(buckets)
	if !r.collection.readLayout(r.buckets.key, func(current *layout) { r.readSegments(current, rows, buckets) }) {
		clear(buckets)
	}
}

func (r *BucketReader) readSegments(current *layout, rows []RowID, buckets []uint8) {
	routes, rowBuckets := current.getRoutes(), make([][]uint8, len(current.segments))
	for index, s := range current.segments {
		rowBuckets[index] = r.loadSegment(s.segment)
	}
	var absentBucket uint8
	// The second loop overlaps the cache misses of a batch.
	var addresses [maxTestedRowCount]*uint8
	for batch := range slices.Chunk(rows, len(addresses)) {
		for index, row := range batch {
			addresses[index] = &absentBucket
			if route := routes.findRoute(row); route != nil {
				if rowNumber, isFound := current.findRowNumber(route, row.GetPosition()); isFound {
					addresses[index] = &rowBuckets[route.segmentIndex][rowNumber]
				}
			}
		}
		for index := range batch {
			buckets[index] = *addresses[index]
		}
		buckets = buckets[len(batch):]
	}
}

func (r *BucketReader) loadSegment(s *segment) []uint8 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if rowBuckets, isLoaded := r.rowBuckets[s]; isLoaded {
		return rowBuckets
	}
	// A row that the file omits has ordinal 0, which precedes every bucket.
	ordinalBuckets, end := make([]uint8, s.GetTermCount()+1), s.GetTermCount()+1
	for index, start := range slices.Backward(r.buckets.starts) {
		for first := s.NewCursor(start).GetOrdinal(); end > first; end-- {
			ordinalBuckets[end-1] = uint8(index + 1)
		}
	}
	rowBuckets := make([]uint8, s.GetRowCount())
	var buffer [1024]uint32
	for start := 0; start < len(rowBuckets); start += len(buffer) {
		ordinals := buffer[:min(len(buffer), len(rowBuckets)-start)]
		for index := range ordinals {
			ordinals[index] = uint32(start + index)
		}
		s.ReadOrdinals(ordinals)
		for index, ordinal := range ordinals {
			rowBuckets[start+index] = ordinalBuckets[ordinal]
		}
	}
	r.rowBuckets[s] = rowBuckets
	return rowBuckets
}
