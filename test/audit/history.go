// Package audit records what clients send and receive, and checks the record against veclog's documented
// guarantees. It is written from the documentation and shares no logic with the server or internal/bench/checker.
package audit

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	dimension  = 24
	shardCount = 16
)

// Operation is the kind of a call.
type Operation string

// The recorded operations. ReadBucket reads one shard from the object store's files, without the cluster.
const (
	Insert      Operation = "insert"
	Delete      Operation = "delete"
	Search      Operation = "search"
	Get         Operation = "get"
	Count       Operation = "count"
	Export      Operation = "export"
	Flush       Operation = "flush"
	ListShards  Operation = "shards"
	ReadBucket  Operation = "bucket"
	CreateIndex Operation = "create-index"
	DropIndex   Operation = "drop-index"
	// TextSearch is a search by Request.Words alone. The Distance of each hit is its negated score.
	TextSearch Operation = "text-search"
	// ReadFeed reads a page of the change feed. Its token has only the shards with new changes.
	ReadFeed Operation = "feed"
)

// The operations of a catalogue run. A BatchSearch is recorded as its searches. ResolveAlias is a count through an alias.
// ReadCopy exports one shard of a restored or undropped collection, and has the times of the call that took that state.
const (
	Update        Operation = "update"
	DeleteMatches Operation = "delete-by-filter"
	Scan          Operation = "scan"
	BatchSearch   Operation = "batch-search"
	SetAlias      Operation = "set-alias"
	ResolveAlias  Operation = "resolve-alias"
	ReadCopy      Operation = "copy"
	Drop          Operation = "drop"
)

// isWrite reports whether the operation writes Request.Keys.
func (o Operation) isWrite() bool { return o == Insert || o == Update || o == Delete }

// Request is what a client sent.
type Request struct {
	Operation Operation `json:"operation"`
	// Version identifies a write and its resends. Each inserted row has it as its only attribute.
	Version   int       `json:"version,omitempty"`
	RequestID string    `json:"request_id,omitempty"`
	Keys      []string  `json:"keys,omitempty"` // distinct
	Condition Predicate `json:"condition,omitzero"`
	MustExist bool      `json:"must_exist,omitempty"`
	// HasNullElement makes an insert write a list with a null element.
	HasNullElement bool `json:"has_null_element,omitempty"`
	// HasTitle makes an insert write the words of its version.
	HasTitle bool `json:"has_title,omitempty"`
	// An update sets the attribute SetName to Version.
	SetName     string   `json:"set_name,omitempty"`
	RemoveNames []string `json:"remove_names,omitempty"`

	Filter Predicate `json:"filter,omitzero"`
	// The text of a TextSearch or a count.
	Words            []string `json:"words,omitempty"`
	RequiresAllWords bool     `json:"requires_all_words,omitempty"`
	// The fields of a search.
	Vector      []float32 `json:"vector,omitempty"`
	TopK        int       `json:"top_k,omitempty"`
	MaxDistance *float32  `json:"max_distance,omitempty"`
	IsExact     bool      `json:"is_exact,omitempty"`
	Offset      int       `json:"offset,omitempty"`
	GroupBy     string    `json:"group_by,omitempty"`
	GroupSize   int       `json:"group_size,omitempty"`
	Searches    []Request `json:"-"` // of a BatchSearch
	// PageToken continues a search whose earlier pages have returned EarlierKeys.
	PageToken   string   `json:"page_token,omitempty"`
	EarlierKeys []string `json:"earlier_keys,omitempty"`
	// The fields of a scan. ScanID is the same for all of its pages.
	ScanID int    `json:"scan_id,omitempty"`
	Limit  int    `json:"limit,omitempty"`
	Cursor string `json:"cursor,omitempty"`

	// VectorType is that of the recorded collection, or empty for float32. The recorder sets it, and no transport sends it.
	VectorType string `json:"vector_type,omitempty"`

	// Collection, if set, replaces the name of the recorded collection.
	Collection string `json:"collection,omitempty"`
	// SetAlias makes Collection an alias of the collection Target, whose ID is ExpectedID.
	Target     string `json:"target,omitempty"`
	ExpectedID string `json:"expected_id,omitempty"`

	Shard    int           `json:"shard,omitempty"` // of Export, ReadBucket and ReadCopy
	Tokens   []string      `json:"tokens,omitempty"`
	IsStrong bool          `json:"is_strong,omitempty"`
	Timeout  time.Duration `json:"timeout"`
}

// Row is a returned row or search hit.
type Row struct {
	Key string `json:"key"`
	Attributes
	Distance   float32 `json:"distance,omitempty"`
	VectorHash uint32  `json:"vector_hash,omitempty"`
}

// Failure is the error of a call. The row lists hold indexes into Request.Keys.
type Failure struct {
	Message     string `json:"message"`
	IsRetryable bool   `json:"retryable"`
	RefusedRows []int  `json:"refused_rows,omitempty"`
	UnknownRows []int  `json:"unknown_rows,omitempty"`
}

// Response is what a client received.
type Response struct {
	Token         string     `json:"token,omitempty"`
	Rows          []Row      `json:"rows,omitempty"`
	IsApproximate bool       `json:"is_approximate,omitempty"`
	RowCount      int        `json:"row_count,omitempty"` // or deleted_count
	SkippedKeys   []string   `json:"skipped_keys,omitempty"`
	NextCursor    string     `json:"next_cursor,omitempty"`
	IsCaughtUp    bool       `json:"is_caught_up,omitempty"`
	NextPageToken string     `json:"-"`
	Results       []Response `json:"-"`                       // of a BatchSearch
	CollectionID  string     `json:"collection_id,omitempty"` // of ResolveAlias
	Checkpoints   []uint64   `json:"checkpoints,omitempty"`
	Failure       *Failure   `json:"failure,omitempty"`
}

// Event is one call. Start and End are readings of the recorder's monotonic clock.
type Event struct {
	Transport string `json:"transport"`
	// Session names the client library instance that made the call; Gateway the address of a raw call.
	Session  string        `json:"session,omitempty"`
	Gateway  string        `json:"gateway,omitempty"`
	Start    time.Duration `json:"start"`
	End      time.Duration `json:"end"`
	Request  Request       `json:"request"`
	Response Response      `json:"response"`
}

// SaveHistory writes events to path as JSON Lines.
func SaveHistory(path string, events []Event) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	for index := 0; index < len(events) && err == nil; index++ {
		err = encoder.Encode(&events[index])
	}
	return errors.Join(err, writer.Flush(), file.Close())
}

// LoadHistory reads a file written by SaveHistory.
func LoadHistory(path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var events []Event
	for decoder := json.NewDecoder(file); decoder.More(); {
		var event Event
		if err := decoder.Decode(&event); err != nil {
			return nil, fmt.Errorf("%s: event %d: %w", path, len(events), err)
		}
		events = append(events, event)
	}
	return events, nil
}

// positions holds a log position for each shard.
type positions [shardCount]uint64

func (p *positions) merge(other positions) {
	for shard := range p {
		p[shard] = max(p[shard], other[shard])
	}
}

const tokenHeaderSize, tokenChecksumSize = 9, 4

// getCollectionID returns "" for an empty or malformed token.
func getCollectionID(token string) string {
	data, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || len(data) < tokenHeaderSize {
		return ""
	}
	return fmt.Sprintf("%016x", binary.LittleEndian.Uint64(data[1:]))
}

// decodeToken follows docs/formats/token.md. An empty token has only zero positions.
func decodeToken(token string) (positions, error) {
	var result positions
	if token == "" {
		return result, nil
	}
	invalid := fmt.Errorf("token %q is malformed", token)
	data, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || len(data) < tokenHeaderSize+tokenChecksumSize {
		return result, invalid
	}
	runs := bytes.NewReader(data[tokenHeaderSize : len(data)-tokenChecksumSize])
	var shard, position uint64
	for runs.Len() > 0 {
		skipCount, skipErr := binary.ReadUvarint(runs)
		runLength, lengthErr := binary.ReadUvarint(runs)
		if shard += skipCount; skipErr != nil || lengthErr != nil {
			return result, invalid
		}
		for range runLength {
			difference, err := binary.ReadVarint(runs)
			if err != nil || shard >= shardCount {
				return result, invalid
			}
			position += uint64(difference)
			result[shard] = position
			shard++
		}
	}
	return result, nil
}

func getShard(key string) int { return int(xxhash.Sum64String(key) % shardCount) }

// generateVector returns the vector of a row version. Its components are small integers, which float16 holds,
// so float32 distances are exact in any order of summation. A quarter of the rows share 16 vectors, which causes ties.
func generateVector(key string, version int) []float32 {
	random := rand.New(rand.NewPCG(xxhash.Sum64String(key), uint64(version)))
	if sharedIndex := random.Uint64N(64); sharedIndex < 16 {
		random = rand.New(rand.NewPCG(sharedIndex, 0))
	}
	vector := make([]float32, dimension)
	for index := range vector {
		vector[index] = float32(random.IntN(601) - 300)
	}
	return vector
}

// roundVector returns what the collection stores for a result of generateVector, which only int8 changes. Its scale
// is the largest magnitude over 127, truncated to 16 significant bits, and each component is the nearest multiple.
func (r *Request) roundVector(vector []float32) []float32 {
	if r.VectorType != "int8" {
		return vector
	}
	fraction, exponent := math.Frexp(float64(max(slices.Max(vector), -slices.Min(vector))) / 127)
	scale, rounded := math.Ldexp(math.Floor(fraction*(1<<16)), exponent-16), make([]float32, len(vector))
	for index, component := range vector {
		rounded[index] = float32(float64(int(math.RoundToEven(float64(component)/scale))) * scale)
	}
	return rounded
}

// hashVector returns the CRC-32 of the vector's little-endian bytes.
func hashVector(vector []float32) uint32 {
	data := make([]byte, 0, 4*len(vector))
	for _, component := range vector {
		data = binary.LittleEndian.AppendUint32(data, math.Float32bits(component))
	}
	return crc32.ChecksumIEEE(data)
}

// computeDistance sums in the documented order, and rounds each product, because int8 components are not integers.
func computeDistance(left, right []float32) (distance float32) {
	for index := range left {
		distance += float32((left[index] - right[index]) * (left[index] - right[index]))
	}
	return distance
}
