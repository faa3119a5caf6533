package changecursor

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEncodingIsStable(t *testing.T) {
	cursor := &Cursor{CollectionID: 7, Part: 1, PartCount: 2, NextIndex: 2, Positions: []uint64{300, 0, math.MaxUint64}, FirstHeads: []uint64{300, 5, math.MaxUint64}}
	cursor.SupersedingHeads, cursor.BranchIDs = []uint64{301, 0, math.MaxUint64}, make([]uint32, 3)
	const encoded = "wQcAAAAAAAAAAQICA9gE1wQBAQAKCQECAQD1QUzO"
	require.Equal(t, encoded, cursor.Encode())
	decoded, err := Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, cursor, decoded)
	require.Equal(t, []uint32{1, 3, 5}, []uint32{cursor.GetShard(0), cursor.GetShard(1), cursor.GetShard(2)})
	require.Len(t, New(7, 1, 2, 6).Positions, 3)
	require.Len(t, New(7, 1, 2, 5).Positions, 2)
}

func TestBranchIDsAreEncodedOnce(t *testing.T) {
	cursor := New(7, 0, 1, 4)
	unlabeledSize := base64.RawURLEncoding.DecodedLen(len(cursor.Encode()))
	cursor.BranchIDs = []uint32{9, 0, math.MaxUint32, 9}
	require.Equal(t, unlabeledSize+4+3*4, base64.RawURLEncoding.DecodedLen(len(cursor.Encode())))
	decoded, err := Decode(cursor.Encode())
	require.NoError(t, err)
	require.Equal(t, cursor, decoded)
}

func TestCursorOf4096ShardsIsSmall(t *testing.T) {
	const headMean = 2_000_000_000 / 4096
	cursor, random := New(1, 0, 1, 4096), rand.New(rand.NewPCG(1, 1))
	for index := range cursor.Positions {
		cursor.FirstHeads[index] = uint64(headMean + math.Sqrt(headMean)*random.NormFloat64())
		cursor.Positions[index] = 100_000
	}
	require.Less(t, len(cursor.Encode()), 17<<10, "during the first read")
	cursor.SupersedingHeads = cursor.FirstHeads
	require.Less(t, len(cursor.Encode()), 27<<10, "during the first read of a collection with overwrites")
	cursor.Positions = cursor.FirstHeads
	require.Less(t, len(cursor.Encode()), 11<<10)
}

func FuzzDecode(f *testing.F) {
	valid, _ := base64.RawURLEncoding.DecodeString((&Cursor{PartCount: 1, Positions: []uint64{1, 2}, FirstHeads: []uint64{9, 2}, SupersedingHeads: []uint64{9, 3},
		BranchIDs: []uint32{4, 4}}).Encode())
	for size := range len(valid) {
		f.Add(valid[:size])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		cursor, err := Decode(base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(body[:len(body):len(body)], crc32.ChecksumIEEE(body))))
		if err != nil {
			return
		}
		require.Less(t, int(cursor.NextIndex), len(cursor.Positions))
		again, err := Decode(cursor.Encode())
		require.NoError(t, err)
		require.Equal(t, cursor.Positions, again.Positions)
	})
}
