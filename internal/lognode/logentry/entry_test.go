package logentry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func buildTestRecords() []Record {
	buildRecord := func(keys ...string) record.Record {
		write := record.Write{}
		for _, key := range keys {
			write.Rows = append(write.Rows, record.Row{Key: []byte(key), Vector: make([]byte, 16)})
		}
		return record.Format{Dimension: 4}.Build([]record.Write{write})
	}
	return []Record{{Record: buildRecord("a", "b"), ShardIndex: 7, FirstPosition: 1 << 40}, {Record: buildRecord("c"), ShardIndex: 19, FirstPosition: 1}}
}

func TestEntryRoundTrip(t *testing.T) {
	records := buildTestRecords()
	data := Append(nil, time.Hour, 0, records)
	logTime, decoded, err := Decode(data, nil)
	require.NoError(t, err)
	require.Equal(t, time.Hour, logTime)
	require.Equal(t, records, decoded)

	_, _, err = Decode(data[:len(data)-1], nil)
	require.ErrorContains(t, err, "bytes left")
	data[0] = 3
	_, _, err = Decode(data, nil)
	require.ErrorContains(t, err, "format version 3")
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(Append(nil, time.Hour, 0, buildTestRecords()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if logTime, records, err := Decode(data, nil); err == nil {
			require.Equal(t, data[headerSize:], Append(nil, logTime, 0, records)[headerSize:])
		}
	})
}

func TestEntryWithABranchID(t *testing.T) {
	require.Zero(t, GetBranchID(Append(nil, time.Hour, 0, nil)))
	data := Append(nil, time.Hour, MaxBranchID, buildTestRecords())
	logTime, decoded, err := Decode(data, nil)
	require.NoError(t, err)
	require.Equal(t, time.Hour, logTime)
	require.EqualValues(t, MaxBranchID, GetBranchID(data))
	require.Len(t, decoded, len(buildTestRecords()))
}
