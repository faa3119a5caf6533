package record

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// storedWrite holds the stored fields of a write without rows, as docs/formats/record.md specifies them.
type storedWrite struct {
	producer            ProducerID
	sequence, tag, hash uint64
	extension           []byte
}

func (s storedWrite) encodeRecord() []byte {
	data := append([]byte{1, 0, 1, 0, 1, 0, 0, 0, 0, 0, 0, 0}, s.producer[:]...)
	for _, field := range []uint64{s.sequence, s.tag, s.hash} {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	rowCountField := uint32(min(len(s.extension), 1)) << 31
	return append(binary.LittleEndian.AppendUint32(append(data, 0, 0, 0, 0), rowCountField), s.extension...)
}

func TestEveryKindKeepsTheEncodingOfEarlierReleases(t *testing.T) {
	id, parent := ProducerID{7}, &WriteID{ProducerID{8}, 9}
	skippedRow := []byte{8: 1, 17: 2}
	encodeParent := func(flags byte) []byte { return []byte{16: flags, 17: 8, 33: 9, 40: 0} }
	for name, test := range map[string]struct {
		stored   storedWrite
		expected Write
		kind     Kind
		// isReadOnly marks an encoding that only an earlier release writes.
		isReadOnly bool
	}{
		"delete binding": {stored: storedWrite{id, 0, 0, 5, nil}, expected: Write{WriteHeader: NewBinding(id, 5, false)}, kind: DeleteBinding},
		"insert binding": {stored: storedWrite{id, 0, 1, 5, nil}, expected: Write{WriteHeader: NewBinding(id, 5, true)}, kind: InsertBinding},
		"renewal":        {stored: storedWrite{id, 0, 1<<62 + 3, 5, skippedRow}, expected: NewRenewal(&WriteHeader{Producer: id, PayloadHash: 5}, 3, RowSet{2}), kind: Renewal},
		"close":          {stored: storedWrite{id, 0, math.MaxUint64, 0, nil}, expected: Write{WriteHeader: NewProducerClose(id)}, kind: ProducerClose},
		"optional close": {stored: storedWrite{id, 0, math.MaxUint64, 1, nil}, expected: Write{WriteHeader: NewOptionalProducerClose(id)}, kind: OptionalProducerClose},
		"log close":      {stored: storedWrite{AllProducers, 0, math.MaxUint64, 0, nil}, expected: Write{WriteHeader: NewProducerClose(AllProducers)}, kind: LogClose},
		"write fence":    {stored: storedWrite{id, 0, 2, 5, nil}, expected: Write{WriteHeader: NewWriteFence(Fence{Epoch: 5, Writer: id})}, kind: WriteFence},
		"fence":          {stored: storedWrite{id, 3, 4, math.MaxUint64, nil}, expected: Write{WriteHeader: NewSequenceFence(id, 4)}, kind: SequenceFence},
		"fence with a parent": {
			stored: storedWrite{id, 1, 2, math.MaxUint64, encodeParent(6)}, expected: Write{WriteHeader: NewSequenceFence(id, 2), Parent: parent}, kind: SequenceFence,
		},
		"fence with a parent of feature version 4": {
			stored: storedWrite{id, 1, 2, math.MaxUint64, encodeParent(2)}, expected: Write{WriteHeader: NewSequenceFence(id, 2), Parent: parent}, kind: SequenceFence, isReadOnly: true,
		},
		"skipped rows of a request ID": {
			stored: storedWrite{id, 0, 0, 5, skippedRow}, expected: Write{WriteHeader: WriteHeader{Producer: id, PayloadHash: 5}, Condition: &Condition{SkippedRows: RowSet{2}}},
		},
		"skipped rows of a producer": {
			stored:   storedWrite{id, 4, 1, 5, skippedRow},
			expected: Write{WriteHeader: WriteHeader{Producer: id, Sequence: 4, LowestPendingSequence: 1, PayloadHash: 5}, Condition: &Condition{SkippedRows: RowSet{2}}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			decoded, err := Decode(test.stored.encodeRecord())
			require.NoError(t, err)
			header, _ := decoded.GetWrite(0)
			require.Equal(t, test.kind, header.Kind)
			require.Equal(t, test.expected, Write{WriteHeader: header, Condition: decoded.GetCondition(0), Parent: decoded.GetParent(0)})
			if !test.isReadOnly {
				require.Equal(t, test.stored.encodeRecord(), Format{Dimension: 1}.Append(nil, []Write{test.expected}))
			}
		})
	}
}
