package querynode

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

var (
	corruptionRoundCount = flag.Int("corruption-rounds", 80, "corruptions of each kind of file in TestCorruptFileChangesNoResult")
	corruptionSeed       = flag.Uint64("corruption-seed", 1, "seed of TestCorruptFileChangesNoResult")
)

const sectorSize = 512

// wholeRead calls the node, and returns the parts of the response that only the rows determine.
type wholeRead func(*querypb.Selection) (result any, coverage *querypb.Coverage, _ error)

func (f *fixture) insertFields(key string, value float32, fields map[string]any) {
	encoded, err := attributes.EncodeMap(fields)
	require.NoError(f.t, err)
	f.appendRow(record.Row{Key: []byte(key), Vector: vector.AsBytes(makeVector(value)), Attributes: encoded})
}

// repeatRead does what a gateway does: it calls read until that has covered all shards.
func (f *fixture) repeatRead(read wholeRead) (result any, failureCount int) {
	f.waitUntil("the read succeeds", func() bool {
		var coverage *querypb.Coverage
		var err error
		if result, coverage, err = read(f.selectHeads(testTimeout)); err == nil && len(coverage.Shards) == testShardCount {
			return true
		}
		require.Contains(f.t, []codes.Code{codes.OK, codes.Unavailable}, status.Code(err), err)
		failureCount++
		return false
	})
	return result, failureCount
}

func (f *fixture) newCountRead(request *querypb.CountRequest) wholeRead {
	return func(selection *querypb.Selection) (any, *querypb.Coverage, error) {
		request.Selection, request.FacetLimit, request.FacetSize, request.CountsRareValues = selection, 10, 1<<20, true
		response, err := f.node.Count(f.t.Context(), request)
		rowCounts := map[string]uint64{"": response.GetRowCount()}
		for facetIndex, counts := range response.GetFacets() {
			for index, term := range counts.Terms {
				rowCounts[request.Facets[facetIndex]+string(term)] = counts.RowCounts[index]
			}
		}
		return rowCounts, response.GetCoverage(), err
	}
}

func (f *fixture) newSearchRead(request *querypb.SearchRequest) wholeRead {
	return func(selection *querypb.Selection) (any, *querypb.Coverage, error) {
		request.Selection = selection
		response, err := f.node.Search(f.t.Context(), request)
		var hits []string
		for _, hit := range response.GetHits() {
			hits = append(hits, fmt.Sprint(hit.Key, hit.Distance, hit.Score, string(hit.Attributes)))
		}
		return hits, response.GetCoverage(), err
	}
}

func (f *fixture) newScanRead(request *querypb.ScanRequest) wholeRead {
	return func(selection *querypb.Selection) (any, *querypb.Coverage, error) {
		request.Selection = selection
		response, err := f.node.Scan(f.t.Context(), request)
		rows := response.GetOrderedPage().GetRows()
		for _, page := range response.GetPages() {
			rows = append(rows, page.Rows...)
		}
		var encodedRows []string
		for _, row := range rows {
			encodedRows = append(encodedRows, fmt.Sprint(row.Key, string(row.Attributes)))
		}
		return encodedRows, response.GetCoverage(), err
	}
}

func (f *fixture) newStatisticsRead(text *querypb.TextQuery) wholeRead {
	return func(selection *querypb.Selection) (any, *querypb.Coverage, error) {
		response, err := f.node.GetTextStatistics(f.t.Context(), &querypb.TextStatisticsRequest{Selection: selection, Text: text})
		return append(response.GetMatchCounts(), response.GetRowCount(), response.GetWordCount()), response.GetCoverage(), err
	}
}

func (f *fixture) waitForTermBuilds() {
	f.waitUntil("no column is being built", func() bool { return !f.node.getAssignment()[f.schema.Id].indexes.terms.IsBuilding() })
}

func drawSector(random *rand.Rand) []byte {
	sector := make([]byte, sectorSize)
	for index := range sector {
		sector[index] = byte(random.Uint32())
	}
	return sector
}

// corruptRandomFile changes a bit or a sector of one of the files that match pattern, or truncates it.
func corruptRandomFile(pattern string, random *rand.Rand) {
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		return
	}
	// The node can delete the file at any time, so errors are ignored.
	file, err := os.OpenFile(paths[random.IntN(len(paths))], os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	data, _ := os.ReadFile(file.Name())
	if len(data) <= sectorSize {
		return
	}
	// Most bytes of a segment are the zeros of its vectors.
	offset := random.IntN(len(data) - sectorSize)
	for attempt := 0; attempt < 100 && data[offset] == 0; attempt++ {
		offset = random.IntN(len(data) - sectorSize)
	}
	sector := make([]byte, sectorSize)
	switch random.IntN(8) {
	case 0:
		_ = file.Truncate(int64(offset))
		return
	case 1:
	case 2:
		copy(sector, data[random.IntN(len(data))&^(sectorSize-1):])
	case 3, 4:
		_, _ = file.WriteAt([]byte{data[offset] ^ 1<<random.IntN(8)}, int64(offset))
		return
	default:
		sector = drawSector(random)
	}
	_, _ = file.WriteAt(sector, int64(offset&^(sectorSize-1)))
}

// startOverwrittenCollection returns reads of every kind. Most rows are overwritten before the first of them, so the term files have
// sparse runs, and the segments lack positions.
func startOverwrittenCollection(t *testing.T, random *rand.Rand) (*fixture, []wholeRead) {
	const keyCount = 10_000
	f := newFixture(t)
	f.config.ScrubInterval = time.Hour
	for range 3 * keyCount {
		f.insertFields(fmt.Sprint("key-", random.IntN(keyCount)), float32(random.IntN(1000)), map[string]any{
			"isSafe": random.IntN(20) > 0, "license": fmt.Sprint("l", random.IntN(10)), "price": random.IntN(5000),
			"tags":  []string{fmt.Sprint("t", random.IntN(3)), fmt.Sprint("t", random.IntN(100))},
			"title": fmt.Sprintf("photo w%d w%d w%d", random.IntN(3), random.IntN(3), random.IntN(100)) + " x x x"[:2*random.IntN(4)],
		})
	}
	for shardIndex := range uint32(testShardCount) {
		f.sealShard(shardIndex)
		f.compactShard(shardIndex)
	}
	f.startNode()
	require.Len(t, f.getCoveredShards(f.selectHeads(testTimeout)), testShardCount)
	text := &querypb.TextQuery{IndexId: f.createTextIndex(), AnalyzerVersion: uint32(testSettings.Version), Words: []string{"photo", "w1", "w50"}, Weights: []float32{0.1, 1, 5}, MeanLength: 5}
	rareText := &querypb.TextQuery{IndexId: text.IndexId, AnalyzerVersion: uint32(testSettings.Version), Words: []string{"w50", "w51"}}
	const licenseFilter = `attributes.license == "l3"`
	return f, []wholeRead{
		f.newCountRead(&querypb.CountRequest{Filter: "attributes.isSafe", Facets: []string{"license", "tags"}}),
		f.newCountRead(&querypb.CountRequest{Filter: `attributes.price < 3000 && !("t1" in attributes.tags) || "t70" in attributes.tags`}),
		f.newCountRead(&querypb.CountRequest{Text: text, Facets: []string{"price"}}),
		f.newSearchRead(&querypb.SearchRequest{Text: text, TopK: 20}),
		f.newSearchRead(&querypb.SearchRequest{Text: text, Filter: `attributes.price < 300`, TopK: 20}),
		f.newSearchRead(&querypb.SearchRequest{Text: text, Filter: "attributes.isSafe", TopK: 5, GroupBy: "license", GroupSize: 1}),
		f.newSearchRead(&querypb.SearchRequest{Vector: makeVector(0), Filter: licenseFilter, TopK: 20}),
		f.newSearchRead(&querypb.SearchRequest{Vector: makeVector(0), Filter: `"t70" in attributes.tags`, TopK: 20}),
		f.newSearchRead(&querypb.SearchRequest{Vector: makeVector(0), Text: rareText, TopK: 20, Reranking: &querypb.Reranking{
			RankBy: "text_score - distance", HitCount: 20, RanksAllMatches: true,
		}}),
		f.newScanRead(&querypb.ScanRequest{Filter: licenseFilter, Limit: 2000}),
		f.newScanRead(&querypb.ScanRequest{Filter: licenseFilter, Limit: 20, Order: &querypb.ScanOrder{Attribute: "price", IsDescending: true}}),
		f.newScanRead(&querypb.ScanRequest{Limit: 20, Order: &querypb.ScanOrder{Attribute: "isSafe", IsDescending: true}}),
		f.newStatisticsRead(rareText),
	}
}

func TestCorruptFileChangesNoResult(t *testing.T) {
	for _, directoryName := range []string{"terms", "segments"} {
		t.Run(directoryName, func(t *testing.T) {
			random := rand.New(rand.NewPCG(*corruptionSeed, 0))
			f, reads := startOverwrittenCollection(t, random)
			expected := make([]any, len(reads))
			for index, read := range reads {
				expected[index], _ = f.repeatRead(read)
				require.NotEmpty(t, expected[index], "read %d", index)
			}
			totalFailureCount := 0
			for round := range *corruptionRoundCount {
				f.waitForTermBuilds()
				corruptRandomFile(filepath.Join(f.cacheDirectory, directoryName, "*", "*"), random)
				// Only the first read that meets the corrupt bytes can be misled by them.
				for _, index := range random.Perm(len(reads)) {
					actual, failureCount := f.repeatRead(reads[index])
					require.Equal(t, expected[index], actual, "read %d in round %d", index, round)
					totalFailureCount += failureCount
				}
			}
			require.Positive(t, totalFailureCount, "no read has met a corruption")
		})
	}
}

func TestCorruptPositionRevivesNoDeletedRow(t *testing.T) {
	const rowCount, deletedPosition = 400, 210
	for name, newRead := range map[string]func(*fixture, *querypb.TextQuery) wholeRead{
		"count": func(f *fixture, _ *querypb.TextQuery) wholeRead {
			return f.newCountRead(&querypb.CountRequest{Filter: `attributes.title == "removed"`})
		},
		"facet": func(f *fixture, text *querypb.TextQuery) wholeRead {
			return f.newCountRead(&querypb.CountRequest{Text: text, Facets: []string{"title"}})
		},
		"statistics": (*fixture).newStatisticsRead,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.config.ScrubInterval = time.Hour
			f.startNode()
			read := newRead(f, &querypb.TextQuery{IndexId: f.createTextIndex(), AnalyzerVersion: uint32(testSettings.Version), Words: []string{"remov"}})
			titles := slices.Repeat([]string{"kept"}, rowCount)
			titles[deletedPosition-1] = "removed"
			for index, title := range titles {
				f.insertFields(makeKey(0, index), 0, map[string]any{"title": title})
			}
			// The term index gets the row before its deletion, and keeps it after the compaction.
			f.repeatRead(read)
			require.NoError(t, f.node.getAssignment()[f.schema.Id].indexes.terms.WaitForBuild(t.Context(), termquery.SelectAllRows(termquery.Column{Name: "title"})))
			f.deleteRow(makeKey(0, deletedPosition-1))
			f.sealShard(0)
			f.waitForHandoff(0)
			f.compactShard(0)
			f.waitForHandoff(0)
			expected, _ := f.repeatRead(read)

			positions, _ := binary.Append(nil, binary.LittleEndian, []uint64{deletedPosition - 1, deletedPosition + 1})
			for _, path := range f.listCacheFiles() {
				if data, _ := os.ReadFile(path); bytes.Contains(data, positions) {
					overwriteFile(t, path, int64(bytes.Index(data, positions)+8), []byte{deletedPosition})
				}
			}
			actual, failureCount := f.repeatRead(read)
			require.Equal(t, expected, actual)
			require.Positive(t, failureCount)
		})
	}
}
