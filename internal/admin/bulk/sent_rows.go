package bulk

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/client"
)

// sentRow is an input row that an earlier run has, or may have, written.
type sentRow struct {
	keyHash, checksum uint64
	// order is the row's index among the rows of all earlier runs.
	order, batchIndex uint32
	outcome           rowOutcome
	// isUnsent is set for checkpointRecord.UnsentRows.
	isUnsent bool
	// isUnproven means that the row's run is not proven, or that another condition than the import's has declined the row.
	isUnproven bool
	// needsLookup means that the row's write has committed, but that an unknown condition may have declined it.
	needsLookup bool
	// isLatest marks the last row of its key. The comparison sets isMatched once it has found the row in the input.
	isLatest, isMatched bool
}

func (r sentRow) isLatestWithChecksum(checksum uint64) bool {
	return r.isLatest && r.checksum == checksum
}

// sentBatch is a batch that a checkpoint has.
type sentBatch struct {
	id       uint64
	run      *earlierRun
	baseline *baseline
	// The batch's rows have the orders from startOrder up to endOrder.
	startOrder, endOrder int
	isAcknowledged       bool
	// isAdoption is set for checkpointRecord.AdoptedRows.
	isAdoption bool
}

// sentRows holds the checkpoints of the earlier runs.
type sentRows struct {
	// rows is sorted by key hash and checksum. Among equal rows the proven ones come first, and then the earlier ones.
	rows    []sentRow
	batches []sentBatch
}

// readLines calls handleLine until that returns false.
func readLines(path string, handleLine func([]byte) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, math.MaxInt)
	for lines.Scan() {
		if len(lines.Bytes()) > 0 && !handleLine(lines.Bytes()) {
			break
		}
	}
	return lines.Err()
}

func (r *earlierRun) readHeader() error {
	if r.hasEarlierFormat() {
		r.CollectionID, _, _ = strings.Cut(filepath.Base(r.path), "-")
		info, err := os.Stat(r.path)
		if err == nil {
			// This only orders the run, which has no TombstoneRetention.
			r.StartTime = info.ModTime().UTC()
		}
		return err
	}
	record := checkpointRecord{Run: &r.runHeader}
	var decodeErr error
	err := readLines(r.path, func(line []byte) bool {
		decodeErr = json.Unmarshal(line, &record)
		return false
	})
	if err == nil && (decodeErr != nil || r.StartTime.IsZero()) {
		return fmt.Errorf("%s has no valid header", r.path)
	}
	return err
}

// readSentRows reads the checkpoints of runs, which are in order. sortRows must follow.
func readSentRows(runs []*earlierRun, shardCount int) (*sentRows, error) {
	var totalSize int64
	for _, run := range runs {
		if info, err := os.Stat(run.path); err == nil {
			totalSize += info.Size()
		}
	}
	s, indexesByBatchID := &sentRows{rows: make([]sentRow, 0, totalSize*3/4/checkpointEntrySize)}, map[uint64]int{}
	for _, run := range runs {
		if err := s.addRun(run, shardCount, indexesByBatchID); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// containsSentRows reports whether runs have the key and checksum of each row of otherRuns.
func containsSentRows(runs, otherRuns []*earlierRun, shardCount int) (bool, error) {
	sent, err := readSentRows(runs, shardCount)
	otherSent, otherErr := readSentRows(otherRuns, shardCount)
	if err := cmp.Or(err, otherErr); err != nil {
		return false, err
	}
	compareRows := func(a, b sentRow) int {
		return cmp.Or(cmp.Compare(a.keyHash, b.keyHash), cmp.Compare(a.checksum, b.checksum))
	}
	slices.SortFunc(sent.rows, compareRows)
	return !slices.ContainsFunc(otherSent.rows, func(row sentRow) bool {
		_, isFound := slices.BinarySearchFunc(sent.rows, row, compareRows)
		return !isFound
	}), nil
}

// addRun ignores invalid lines, which an interrupted append leaves, and the batches that indexesByBatchID already has.
func (s *sentRows) addRun(run *earlierRun, shardCount int, indexesByBatchID map[uint64]int) error {
	latestBaseline := newBaseline(client.CountResult{}, shardCount)
	return readLines(run.path, func(line []byte) bool {
		var record checkpointRecord
		if json.Unmarshal(line, &record) != nil || len(record.Rows)%checkpointEntrySize+len(record.UnsentRows)%checkpointEntrySize+
			len(record.AdoptedRows)%checkpointEntrySize+
			len(record.WrittenKeys)%keyHashSize+len(record.DeclinedKeys)%keyHashSize+len(record.UnwrittenKeys)%keyHashSize != 0 {
			return true
		}
		batchIndex, isKnown := indexesByBatchID[record.BatchID]
		switch hasRows := len(record.Rows)+len(record.UnsentRows) > 0; {
		case record.Start != nil:
			latestBaseline = newBaseline(*record.Start, shardCount)
		case len(record.AdoptedRows) > 0:
			s.addEntries(record.AdoptedRows, true)
			s.batches = append(s.batches, sentBatch{run: run, baseline: latestBaseline, isAdoption: true})
		case hasRows && !isKnown:
			startOrder := len(s.rows)
			s.addEntries(record.UnsentRows, true)
			s.addEntries(record.Rows, false)
			indexesByBatchID[record.BatchID] = len(s.batches)
			s.batches = append(s.batches, sentBatch{id: record.BatchID, run: run, baseline: latestBaseline, startOrder: startOrder, endOrder: len(s.rows)})
		case !hasRows && isKnown:
			s.addOutcome(&s.batches[batchIndex], record)
		}
		return true
	})
}

func (s *sentRows) addEntries(entries []byte, isUnsent bool) {
	for entry := range slices.Chunk(entries, checkpointEntrySize) {
		s.rows = append(s.rows, sentRow{
			keyHash: binary.LittleEndian.Uint64(entry), checksum: binary.LittleEndian.Uint64(entry[keyHashSize:]),
			order: uint32(len(s.rows)), batchIndex: uint32(len(s.batches)), outcome: rowUnknown, isUnsent: isUnsent,
		})
	}
}

func (s *sentRows) addOutcome(batch *sentBatch, record checkpointRecord) {
	if !record.IsExact {
		record.WrittenKeys, record.DeclinedKeys = nil, record.WrittenKeys
	}
	outcomes := map[uint64]rowOutcome{}
	for outcome, keyHashes := range map[rowOutcome][]byte{rowWritten: record.WrittenKeys, rowDeclined: record.DeclinedKeys, rowUnwritten: record.UnwrittenKeys} {
		for keyHash := range slices.Chunk(keyHashes, keyHashSize) {
			outcomes[binary.LittleEndian.Uint64(keyHash)] = outcome
		}
	}
	if batch.isAcknowledged {
		return
	}
	batch.isAcknowledged = len(outcomes) == 0
	for index := batch.startOrder; index < batch.endOrder; index++ {
		row := &s.rows[index]
		if outcome, isListed := outcomes[row.keyHash]; isListed {
			row.outcome, row.needsLookup = outcome, !record.IsExact
		} else if batch.isAcknowledged {
			if row.outcome = rowWritten; !row.isUnsent {
				batch.baseline.addAcknowledgedRow(row.keyHash)
			}
		}
	}
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	default:
		return 1
	}
}

// sortRows prepares the rows for an import with condition, and removes the unwritten ones.
// Of consecutive equal rows of a key, it keeps the one whose outcome is known best.
func (s *sentRows) sortRows(condition string) {
	for index := range s.rows {
		row := &s.rows[index]
		run := s.batches[row.batchIndex].run
		row.isUnproven = !run.isProven || row.outcome == rowDeclined && run.Condition != "" && run.Condition != condition
	}
	rows := slices.DeleteFunc(s.rows, func(row sentRow) bool { return row.outcome == rowUnwritten })
	slices.SortFunc(rows, func(a, b sentRow) int {
		if a.keyHash != b.keyHash {
			return cmp.Compare(a.keyHash, b.keyHash)
		}
		return cmp.Compare(a.order, b.order)
	})
	s.rows = rows[:0]
	keyStartIndex := 0
	for index, row := range rows {
		lastIndex := len(s.rows) - 1
		if s.batches[row.batchIndex].isAdoption {
			s.applyAdoption(s.rows[keyStartIndex:], row)
		} else if lastIndex < keyStartIndex || s.rows[lastIndex].checksum != row.checksum {
			s.rows = append(s.rows, row)
		} else if last := &s.rows[lastIndex]; cmp.Or(compareBools(last.isUnproven, row.isUnproven), cmp.Compare(row.outcome, last.outcome)) >= 0 {
			*last = row
		}
		if len(s.rows) > keyStartIndex && (index+1 == len(rows) || rows[index+1].keyHash != row.keyHash) {
			s.rows[len(s.rows)-1].isLatest = true
			slices.SortFunc(s.rows[keyStartIndex:], func(a, b sentRow) int {
				return cmp.Or(cmp.Compare(a.checksum, b.checksum), compareBools(a.isUnproven, b.isUnproven), cmp.Compare(a.order, b.order))
			})
			keyStartIndex = len(s.rows)
		}
	}
}
