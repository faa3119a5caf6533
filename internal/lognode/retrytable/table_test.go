package retrytable

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

type loggedWrite struct {
	header  record.WriteHeader
	logTime time.Duration
}

// tableModel compares a Table with the complete log, in which write i has position i+1.
type tableModel struct {
	table         *Table
	log           []loggedWrite
	appliedCount  int
	lowestPending map[record.ProducerID]uint64
	now           time.Duration
}

func (m *tableModel) attemptWrite(t *rapid.T) {
	header := record.WriteHeader{
		Producer:    record.ProducerID{rapid.ByteMax(2).Draw(t, "producer")},
		Sequence:    rapid.Uint64Max(12).Draw(t, "sequence"),
		PayloadHash: rapid.Uint64Max(1).Draw(t, "hash"),
	}
	header.LowestPendingSequence = rapid.Uint64Max(header.Sequence).Draw(t, "lowest pending")
	original := -1
	for index, logged := range m.log {
		if logged.header.Producer == header.Producer && logged.header.Sequence == header.Sequence {
			original = index
		}
	}
	if header.Sequence == 0 && original >= 0 && m.now-m.log[original].logTime < limits.RetryWindow {
		// The request's binding admits no other payload within the window.
		header.PayloadHash = m.log[original].header.PayloadHash
	}
	switch outcome, position := m.table.Lookup(&header); outcome {
	case Duplicate:
		require.EqualValues(t, original+1, position)
		require.Equal(t, m.log[original].header.PayloadHash, header.PayloadHash)
	case Mismatch:
		require.NotZero(t, header.Sequence)
		require.NotEqual(t, m.log[original].header.PayloadHash, header.PayloadHash)
	case Expired:
		require.NotZero(t, header.Sequence)
		require.Less(t, header.Sequence, m.lowestPending[header.Producer])
	case Absent:
		if original >= 0 {
			require.GreaterOrEqual(t, m.now-m.log[original].logTime, limits.RetryWindow, "a write within the window was forgotten")
		}
		m.log = append(m.log, loggedWrite{header, m.now})
		m.lowestPending[header.Producer] = max(m.lowestPending[header.Producer], header.LowestPendingSequence)
		m.table.Insert(&header, uint64(len(m.log)), m.now)
	}
}

func TestTableAgreesWithLog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &tableModel{table: &Table{}, lowestPending: map[record.ProducerID]uint64{}}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				for range 8 {
					m.attemptWrite(t)
				}
			},
			"apply": func(*rapid.T) { m.appliedCount = len(m.log) },
			"expire": func(t *rapid.T) {
				m.now += time.Duration(rapid.IntRange(0, 200).Draw(t, "seconds")) * time.Second
				m.table.Expire(m.now)
			},
			"roll back": func(*rapid.T) {
				for _, logged := range m.log[m.appliedCount:] {
					m.table.RollBack(&logged.header, uint64(m.appliedCount))
				}
				m.log = m.log[:m.appliedCount]
			},
			"restore and replay": func(t *rapid.T) {
				var err error
				m.table, err = Decode(m.table.Encode(uint64(m.appliedCount)))
				require.NoError(t, err)
				m.log = m.log[:m.appliedCount]
				for index, logged := range m.log {
					m.table.Insert(&logged.header, uint64(index+1), logged.logTime)
				}
			},
			"": func(t *rapid.T) { require.EqualValues(t, len(m.log), m.table.GetLastPosition()) },
		})
	})
}

func TestOnlyCommittedBindingsOutliveTheirLeader(t *testing.T) {
	var table Table
	committed, proposed := record.NewBinding(record.ProducerID{1}, 0, true), record.NewBinding(record.ProducerID{2}, 0, true)
	table.ProposeEmptyWrite(&committed, 0)
	table.ProposeEmptyWrite(&proposed, 0)
	table.CommitEmptyWrite(&committed, generationSpan)
	outcome, position := table.Lookup(&proposed)
	require.Equal(t, Duplicate, outcome)
	require.Positive(t, position, "a duplicate must wait for the commit")

	restored, err := Decode(table.Encode(0))
	require.NoError(t, err)
	table.RollBack(&proposed, 0)
	committed.PayloadHash++
	for _, successor := range []*Table{&table, restored} {
		outcome, _ = successor.Lookup(&proposed)
		require.Equal(t, Absent, outcome)
		outcome, _ = successor.Lookup(&committed)
		require.Equal(t, Mismatch, outcome)
	}
}

func TestProducerReleasesEntries(t *testing.T) {
	var table Table
	for sequence := uint64(1); sequence <= 1000; sequence++ {
		table.Insert(&record.WriteHeader{Sequence: sequence, LowestPendingSequence: max(sequence, 4) - 3}, sequence, 0)
	}
	require.Equal(t, 6, table.Len(), "four pending writes and their producer")
	require.LessOrEqual(t, len(table.producers.arena), 16)
	outcome, _ := table.Lookup(&record.WriteHeader{Sequence: 996})
	require.Equal(t, Expired, outcome)
	require.True(t, table.UnblocksProducer(&record.WriteHeader{Sequence: 1001, LowestPendingSequence: 1001}))
	require.False(t, table.UnblocksProducer(&record.WriteHeader{Sequence: 1001, LowestPendingSequence: 1000}))
}

func TestEntriesExpire(t *testing.T) {
	var table Table
	table.Insert(&record.WriteHeader{}, 1, 0)
	table.Insert(&record.WriteHeader{Sequence: 1}, 2, 0)
	table.Expire(limits.RetryWindow)
	require.Equal(t, 4, table.Len())
	table.Expire(limits.RetryWindow + generationSpan)
	require.Zero(t, table.Len())
	outcome, _ := table.Lookup(&record.WriteHeader{Sequence: 1, RetryAgeMillis: uint32(limits.MaxRetryAge.Milliseconds())})
	require.Equal(t, Expired, outcome)
}

func TestRequestEntriesAreFoundAndFitTheirEstimate(t *testing.T) {
	const writeCount = 60_000
	var table Table
	buildHeader := func(position uint64) (header record.WriteHeader) {
		appendIntegers(header.Producer[:0], position)
		return header
	}
	for position := uint64(1); position <= writeCount; position++ {
		table.Insert(new(buildHeader(position)), position, time.Duration(position)*limits.RetryWindow/writeCount)
	}
	restored, err := Decode(table.Encode(math.MaxUint64))
	require.NoError(t, err)
	for _, searched := range []*Table{&table, restored} {
		for position := uint64(1); position <= 2*writeCount; position++ {
			outcome, stored := searched.Lookup(new(buildHeader(position)))
			require.Equal(t, position <= writeCount, outcome == Duplicate && stored == position)
		}
	}
	byteCount := 0
	for _, g := range table.requests.generations {
		byteCount += cap(g.entries)*EncodedEntrySize + 4*len(g.slots)
	}
	require.LessOrEqual(t, byteCount, table.Len()*EntryMemoryBytes)
}

func FuzzDecode(f *testing.F) {
	var seed Table
	for sequence := range uint64(3) {
		seed.Insert(&record.WriteHeader{Sequence: sequence}, sequence+1, time.Second)
	}
	f.Add(seed.Encode(math.MaxUint64))
	f.Fuzz(func(t *testing.T, data []byte) {
		table, err := Decode(data)
		if err != nil {
			return
		}
		again, err := Decode(table.Encode(math.MaxUint64))
		require.NoError(t, err)
		require.Equal(t, table.Len(), again.Len())
	})
}

// benchmarkWrites spreads writes over 256 tables at 20,000 writes per second of log time.
func benchmarkWrites(b *testing.B, buildHeader func(sequence uint64) record.WriteHeader) {
	tables := make([]Table, 256)
	b.ReportAllocs()
	for sequence := uint64(1); b.Loop(); sequence++ {
		table, header, now := &tables[sequence%256], buildHeader(sequence), time.Duration(sequence)*50*time.Microsecond
		if outcome, _ := table.Lookup(&header); outcome != Absent {
			b.Fatalf("outcome is %d, expected Absent", outcome)
		}
		table.Insert(&header, sequence, now)
		if sequence%10_000 < 256 {
			table.Expire(now)
		}
	}
}

func BenchmarkProducerWrites(b *testing.B) {
	benchmarkWrites(b, func(sequence uint64) record.WriteHeader {
		return record.WriteHeader{Producer: record.ProducerID{byte(sequence % 17)}, Sequence: sequence + 10_000, LowestPendingSequence: sequence}
	})
}

func BenchmarkRequestWrites(b *testing.B) {
	benchmarkWrites(b, func(sequence uint64) (header record.WriteHeader) {
		appendIntegers(header.Producer[:0], sequence)
		return header
	})
}

// BenchmarkReorderedProducerWrites models overload: one producer's writes arrive in an arbitrary order within
// windows of 2^18.
func BenchmarkReorderedProducerWrites(b *testing.B) {
	const windowSize = 1 << 18
	benchmarkWrites(b, func(sequence uint64) record.WriteHeader {
		windowStart := sequence - sequence%windowSize + 1
		return record.WriteHeader{Sequence: windowStart + sequence*162_013%windowSize, LowestPendingSequence: windowStart}
	})
}
