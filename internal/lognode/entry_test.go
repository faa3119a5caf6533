package lognode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func buildTestRecords() []positionedRecord {
	return []positionedRecord{
		{Record: record.Build(testDimension, []record.Write{newWrite(0, "a", "b").Write}), shardIndex: 7, firstPosition: 1 << 40},
		{Record: record.Build(testDimension, []record.Write{newWrite(0, "c").Write}), shardIndex: 19, firstPosition: 1},
	}
}

func TestEntryRoundTrip(t *testing.T) {
	records := buildTestRecords()
	data := appendEntry(nil, time.Hour, records)
	logTime, decoded, err := decodeEntry(data, nil)
	require.NoError(t, err)
	require.Equal(t, time.Hour, logTime)
	require.Equal(t, records, decoded)

	_, _, err = decodeEntry(data[:len(data)-1], nil)
	require.ErrorContains(t, err, "bytes left")
	data[0]++
	_, _, err = decodeEntry(data, nil)
	require.ErrorContains(t, err, "format version 2")
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(appendEntry(nil, time.Hour, buildTestRecords()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if logTime, records, err := decodeEntry(data, nil); err == nil {
			require.Equal(t, data[entryHeaderSize:], appendEntry(nil, logTime, records)[entryHeaderSize:])
		}
	})
}
