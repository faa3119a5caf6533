// Package conditional executes the writes that depend on stored rows: updates, inserts and deletes with a condition,
// and all writes of a collection with versions.
// It reads the rows from a query node, computes ordinary log rows from them, and appends those with the position of
// the read. The log leader rejects the write if one of its keys has changed since (journal/conditional-writes.md).
package conditional

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
)

// Operation is the kind of a Request. Its values are part of the payload hash, and so must not change.
type Operation byte

// The operations. Insert writes an absent key, and so does a Delete with a version or without a condition.
const (
	Insert Operation = iota
	InsertExisting
	Update
	Delete
	// DeleteMatches is a Delete whose condition is the filter of the request.
	DeleteMatches
)

// Request is a validated write.
type Request struct {
	Operation Operation
	// Rows is in request order. For an Update, a row has no vector, and its attributes are those to set.
	// A row with a version is skipped unless that exceeds the key's, and one without keeps the key's.
	Rows []record.Row
	// RemovedNames holds the ascending names to remove from each row of an Update.
	RemovedNames [][]string
	// CreatesObjects is the parameter of attributes.ApplyUpdate.
	CreatesObjects bool
	// Parent is the record.Write.Parent of the writes.
	Parent *record.WriteID

	expression string
	// condition is nil if expression is empty.
	condition *filter.Filter
}

// SetCondition compiles expression, which may be empty, for the request's operation. It returns the errors of filter.CompileContext.
func (r *Request) SetCondition(ctx context.Context, expression string, options filter.Options) (err error) {
	if r.expression = expression; expression != "" {
		options.DeclaresNew = r.Operation != Delete && r.Operation != DeleteMatches
		r.condition, err = filter.CompileContext(ctx, expression, options)
	}
	return err
}

// ExtendHash adds the rest of the request to a hash of its Rows. A retry therefore matches whatever rows it finds stored.
func (r *Request) ExtendHash(rowsHash uint64) uint64 {
	if !r.readsAttributes() && r.Operation != InsertExisting {
		// Another attempt may have been a plain write.
		return rowsHash
	}
	digest := xxhash.NewWithSeed(rowsHash)
	var buffer []byte
	writeText := func(rowIndex int, text string) {
		buffer = binary.LittleEndian.AppendUint64(buffer[:0], uint64(rowIndex)<<32|uint64(len(text)))
		_, _ = digest.Write(buffer) // Never fails.
		_, _ = digest.WriteString(text)
	}
	writeText(int(r.Operation), r.expression)
	for rowIndex, names := range r.RemovedNames {
		for _, name := range names {
			writeText(rowIndex, name)
		}
	}
	return digest.Sum64()
}

func (r *Request) readsAttributes() bool { return r.Operation == Update || r.condition != nil }

// getDependency returns what the rows at rowIndexes use of the stored rows.
func (r *Request) getDependency(rowIndexes []int) record.Dependency {
	hasVersions := r.Rows[rowIndexes[0]].Version != 0
	switch {
	case r.readsAttributes() || r.Operation == InsertExisting:
		return record.DependsOnRows
	case slices.ContainsFunc(rowIndexes, func(index int) bool { return (r.Rows[index].Version != 0) != hasVersions }):
		return record.DependsOnRows
	case hasVersions:
		return record.ExceedsVersions
	default:
		return record.KeepsVersions
	}
}

// computeWrite applies the rows at rowIndexes, in order, to storedRows. It leaves the header and the read position unset.
func (r *Request) computeWrite(ctx context.Context, rowIndexes []int, storedRows map[string]record.Row, slice *timeSlice) (record.Write, error) {
	write, size := record.Write{Condition: &record.Condition{Dependency: r.getDependency(rowIndexes)}, Rows: make([]record.Row, 0, len(rowIndexes))}, 0
	// writtenIndexes holds the index in write.Rows of each key's latest row.
	writtenIndexes := map[string]int{}
	for offset, rowIndex := range rowIndexes {
		if err := slice.renew(ctx); err != nil {
			return write, err
		}
		key := r.Rows[rowIndex].Key
		stored, exists := storedRows[string(key)]
		if index, isRepeated := writtenIndexes[string(key)]; isRepeated {
			stored, exists = write.Rows[index], true
		}
		row, isWritten, err := r.computeRow(rowIndex, stored, exists && !stored.Deleted)
		switch size += len(row.Key) + len(row.Attributes) + len(row.Vector); {
		case err != nil || ctx.Err() != nil:
			return write, cmp.Or(err, ctx.Err())
		case size > limits.MaxMessageSize:
			return write, fmt.Errorf("rows: the resulting rows of one shard exceed the limit of %d bytes (64 MiB) at index %d; send fewer rows", limits.MaxMessageSize, rowIndex)
		case !isWritten:
			skipRow(write.Condition, offset, key)
		default:
			writtenIndexes[string(key)], write.Rows = len(write.Rows), append(write.Rows, row)
		}
	}
	return write, nil
}

func skipRow(condition *record.Condition, offset int, key []byte) {
	condition.SkippedRows.Add(offset)
	condition.SkippedKeyHashes = append(condition.SkippedKeyHashes, record.HashKey(key))
}

// computeRow uses only the version of stored unless the key is live.
func (r *Request) computeRow(rowIndex int, stored record.Row, isLive bool) (row record.Row, isWritten bool, err error) {
	row = r.Rows[rowIndex]
	hasVersion := row.Version != 0
	if !hasVersion {
		row.Version = stored.Version
	} else if row.Version <= stored.Version {
		return row, false, nil
	}
	if !isLive {
		return row, r.Operation == Insert || r.Operation == Delete && (hasVersion || r.condition == nil), nil
	}
	if r.Operation == Update {
		row.Vector = stored.Vector
		if row.Attributes, err = attributes.ApplyUpdate(stored.Attributes, row.Attributes, r.RemovedNames[rowIndex], r.CreatesObjects); err != nil {
			if r.condition != nil && r.condition.RejectsEveryWrite(row.Key, stored.Attributes) {
				return row, false, nil
			}
			return row, false, fmt.Errorf("rows[%d].set: %w (key %.64q)", rowIndex, err, row.Key)
		}
	}
	if r.condition == nil {
		return row, true, nil
	}
	isWritten, err = r.condition.MatchWrite(row.Key, stored.Attributes, row.Attributes)
	switch {
	case err == nil:
		return row, isWritten, nil
	case r.Operation == DeleteMatches:
		return row, false, fmt.Errorf("filter: %w (key %.64q)", err, row.Key)
	default:
		return row, false, fmt.Errorf("condition: %w (key %.64q)", err, row.Key)
	}
}
