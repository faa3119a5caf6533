// Package load sends requests through the Go client and checks every answer with package checker.
package load

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/bufferpool"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
)

// Session is a checked view of one collection. It is safe for concurrent use.
// Its methods return request errors; wrong answers accumulate in the Checker.
type Session struct {
	*checker.Checker
	// SingleGateway makes every read monotonic. It holds only while one gateway process serves all reads.
	SingleGateway bool
	// SendsRequestIDs gives every write a random request_id.
	SendsRequestIDs bool
	// SendsVersions gives each inserted or deleted row its sequence as a version. A row that a later one overtakes is skipped.
	SendsVersions bool

	client     *client.Client
	collection string
	dimension  int
	buffers    bufferpool.SizeClasses[rowBuffer]
}

// NewSession returns a session on a collection that holds no key with config.KeyPrefix.
// The default of config.Source is the synthetic generator.
func NewSession(veclog *client.Client, collection string, config checker.Config) *Session {
	if config.Source == nil {
		config.Source = synthetic.New(config.Seed, config.Dimension)
	}
	return &Session{Checker: checker.New(config), client: veclog, collection: collection, dimension: config.Dimension}
}

// Consistency selects the guarantee that a read requests and is checked against.
type Consistency struct {
	model   checker.ReadOptions
	request []client.ReadOption
}

var (
	// Bounded reads carry no position and may be 1 s stale.
	Bounded = Consistency{request: []client.ReadOption{client.WithoutSessionPositions()}}
	// SessionPositions reads carry the client's merged tokens, so they see its writes and its earlier reads.
	SessionPositions = Consistency{model: checker.ReadOptions{Latest: true, Monotonic: true}}
	// Strong reads carry no position and see every acknowledged write.
	Strong = Consistency{checker.ReadOptions{Latest: true}, []client.ReadOption{client.WithoutSessionPositions(), client.WithStrongConsistency()}}
)

// After returns the consistency of a read that carries only the token of a successful write.
func After(result WriteResult) Consistency {
	return Consistency{checker.ReadOptions{After: result.Write}, []client.ReadOption{client.WithoutSessionPositions(), client.WithPositions(result.Position)}}
}

// WriteResult describes an ended write, successful or not.
type WriteResult struct {
	Write                                                  *checker.Write
	Position                                               string
	AcknowledgedRowCount, RefusedRowCount, UnknownRowCount int
}

// Insert writes a new version of each key.
func (s *Session) Insert(ctx context.Context, keys []uint64, options ...client.WriteOption) (WriteResult, error) {
	return s.SendInsert(ctx, s.BeginWrite(keys, false), options...)
}

type rowBuffer struct {
	rows    []client.Row
	vectors []float32
}

// SendInsert sends and ends an insert that the caller has begun.
func (s *Session) SendInsert(ctx context.Context, write *checker.Write, options ...client.WriteOption) (WriteResult, error) {
	buffer := s.buffers.Get(len(write.Keys))
	defer s.buffers.Put(len(write.Keys), buffer)
	buffer.rows = buffer.rows[:0]
	buffer.vectors = slices.Grow(buffer.vectors[:0], len(write.Keys)*s.dimension)
	for index, key := range write.Keys {
		vector := buffer.vectors[index*s.dimension : (index+1)*s.dimension]
		write.FillVector(vector, index)
		buffer.rows = append(buffer.rows, client.Row{Key: key, Vector: vector, Attributes: write.GetAttributes(index, vector)})
		if s.SendsVersions {
			buffer.rows[index].Version = write.GetSequence(index)
		}
	}
	response, err := s.client.Insert(ctx, s.collection, buffer.rows, s.addRequestID(options)...)
	return s.endWrite(write, response, err), err
}

// Delete deletes each key.
func (s *Session) Delete(ctx context.Context, keys []uint64, options ...client.WriteOption) (WriteResult, error) {
	write := s.BeginWrite(keys, true)
	if s.SendsVersions {
		versions := make([]uint64, len(keys))
		for index := range versions {
			versions[index] = write.GetSequence(index)
		}
		options = append(slices.Clip(options), client.WithVersions(versions...))
	}
	response, err := s.client.Delete(ctx, s.collection, write.Keys, s.addRequestID(options)...)
	return s.endWrite(write, response, err), err
}

func (s *Session) addRequestID(options []client.WriteOption) []client.WriteOption {
	if !s.SendsRequestIDs {
		return options
	}
	return append(slices.Clip(options), client.WithRequestID(rand.Text()))
}

func (s *Session) endWrite(write *checker.Write, response client.WriteResult, err error) WriteResult {
	var outcome checker.Outcome
	if err == nil {
		outcome.GetPosition = func(shard uint32) uint64 { return findPosition(response.ShardPositions, shard) }
	} else if detail, ok := errors.AsType[*client.Error](err); ok && len(detail.RefusedRows)+len(detail.UnknownRows) > 0 && !s.SendsVersions {
		outcome.RefusedRows, outcome.UnknownRows = detail.RefusedRows, detail.UnknownRows
	} else {
		// An error does not tell a written row from a skipped one.
		for index := range write.Keys {
			outcome.UnknownRows = append(outcome.UnknownRows, index)
		}
	}
	refused, unknown := len(outcome.RefusedRows), len(outcome.UnknownRows)
	// No attempt wrote a skipped row. The versions of a key ascend within a request, so its first rows are those.
	for index, skippedKeys := 0, response.SkippedKeys; len(skippedKeys) > 0 && index < len(write.Keys); index++ {
		if write.Keys[index] == skippedKeys[0] {
			outcome.RefusedRows, skippedKeys = append(outcome.RefusedRows, index), skippedKeys[1:]
		}
	}
	write.End(outcome)
	return WriteResult{write, response.Position, len(write.Keys) - refused - unknown, refused, unknown}
}

func findPosition(positions []*veclogv1.ShardPosition, shard uint32) uint64 {
	index, found := slices.BinarySearchFunc(positions, shard, func(entry *veclogv1.ShardPosition, shard uint32) int {
		return int(entry.Shard) - int(shard)
	})
	if !found {
		return 0
	}
	return positions[index].Position
}

// CreateIndex adds an index to the collection. From then on, even after a drop, the checker accepts results that
// are marked as approximate.
func (s *Session) CreateIndex(ctx context.Context, options client.IndexOptions) error {
	s.PermitApproximateResults()
	_, err := s.client.CreateIndex(ctx, s.collection, options)
	return err
}

// Search runs and checks a search. If onResponse is not nil, it receives the result before it is checked.
func (s *Session) Search(ctx context.Context, query checker.Query, consistency Consistency, onResponse func(checker.Result)) error {
	return s.SearchAndSample(ctx, query, consistency, func(result checker.Result) bool {
		if onResponse != nil {
			onResponse(result)
		}
		return query.IsSampled
	})
}

// SearchAndSample is Search with query.IsSampled replaced by the result of onResponse.
func (s *Session) SearchAndSample(ctx context.Context, query checker.Query, consistency Consistency, onResponse func(checker.Result) (isSampled bool)) error {
	read := s.beginRead(consistency)
	defer read.End()
	request := client.Query{Vector: query.Vector, TopK: query.TopK, Filter: query.Filter.FormatExpression(), Exact: query.Exact, TargetRecall: query.TargetRecall}
	if query.Vector == nil {
		request.Key = s.FormatKey(query.TargetKey)
	}
	if query.GroupSize > 0 {
		request.GroupBy, request.GroupSize, request.OutputAttributes = checker.GroupAttribute, query.GroupSize, []string{checker.GroupAttribute}
	}
	response, err := s.client.Search(ctx, s.collection, request, consistency.request...)
	if request.Key != "" && errors.Is(err, client.ErrNotFound) {
		read.CheckGet([]uint64{query.TargetKey}, nil)
		return nil
	}
	if err != nil {
		return err
	}
	result := checker.Result{Hits: ConvertHits(response.Hits), IsExact: response.Exact}
	if query.GroupSize > 0 {
		for _, hit := range response.Hits {
			result.Groups = append(result.Groups, fmt.Sprint(hit.Attributes[checker.GroupAttribute]))
		}
	}
	query.IsSampled = onResponse(result)
	read.CheckSearch(query, result)
	return nil
}

// Get runs and checks a get of distinct keys.
func (s *Session) Get(ctx context.Context, keys []uint64, consistency Consistency) error {
	read := s.beginRead(consistency)
	defer read.End()
	response, err := s.client.Get(ctx, s.collection, s.FormatKeys(keys), consistency.request...)
	if err != nil {
		return err
	}
	read.CheckGet(keys, ConvertRows(response.Rows))
	return nil
}

// Count runs and checks a count.
func (s *Session) Count(ctx context.Context, consistency Consistency) error {
	_, err := s.CountRows(ctx, consistency)
	return err
}

// CountRows is Count, and also returns the result.
func (s *Session) CountRows(ctx context.Context, consistency Consistency) (uint64, error) {
	read := s.beginRead(consistency)
	defer read.End()
	response, err := s.client.Count(ctx, s.collection, consistency.request...)
	if err == nil {
		read.CheckCount(response.RowCount)
	}
	return response.RowCount, err
}

func (s *Session) beginRead(consistency Consistency) *checker.Read {
	consistency.model.Monotonic = consistency.model.Monotonic || s.SingleGateway
	return s.BeginRead(consistency.model)
}

// ReadAllKeys checks the row count and the vector of every key with strong reads.
func (s *Session) ReadAllKeys(ctx context.Context) error {
	const componentsPerRequest = 1 << 18
	batchSize, keyCount := uint64(min(4096, componentsPerRequest/s.dimension)), s.GetKeyCount()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(16, runtime.GOMAXPROCS(0)))
	for first := uint64(0); first < keyCount && ctx.Err() == nil; first += batchSize {
		group.Go(func() error { return s.Get(ctx, ListKeys(first, min(keyCount, first+batchSize)), Strong) })
	}
	group.Go(func() error { return s.Count(ctx, Strong) })
	return group.Wait()
}

// Verify calls ReadAllKeys, and returns its error joined with the session's first violations.
func (s *Session) Verify(ctx context.Context) error {
	const maxListedViolations = 10
	err := s.ReadAllKeys(ctx)
	violations, totalCount := s.GetViolations()
	for index, violation := range violations[:min(len(violations), maxListedViolations)] {
		err = errors.Join(err, fmt.Errorf("violation %d of %d: %v", index+1, totalCount, violation))
	}
	return err
}

// ListKeys returns the key indexes in [first, end).
func ListKeys(first, end uint64) []uint64 {
	keys := make([]uint64, 0, end-first)
	for key := first; key < end; key++ {
		keys = append(keys, key)
	}
	return keys
}

// ConvertHits converts a search result for the checker.
func ConvertHits(result []client.Hit) []checker.Hit {
	hits := make([]checker.Hit, len(result))
	for index, hit := range result {
		hits[index] = checker.Hit{Key: hit.Key, Distance: hit.Distance}
	}
	return hits
}

// ConvertRows converts a get result for the checker.
func ConvertRows(result []client.Row) []checker.Row {
	rows := make([]checker.Row, len(result))
	for index, row := range result {
		rows[index] = checker.Row{Key: row.Key, Vector: row.Vector}
	}
	return rows
}
