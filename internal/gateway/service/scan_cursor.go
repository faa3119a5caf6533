package service

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// docs/formats/cursor.md specifies the layout.
const (
	cursorVersion, orderedCursorVersion, textOrderedCursorVersion = 1, 2, 3
	cursorHeaderSize                                              = 22
)

var errMalformedCursor = errors.New("expected the next_cursor of an earlier page")

// scanCursor is the content of ScanRequest.cursor.
type scanCursor struct {
	collectionID uint64
	// next has only a key in a scan with order_by.
	next *querypb.ScanCursor
	// hasRequirement is set if an earlier page had positions or was strong.
	hasRequirement bool
	// orderHash is computeOrderHash of the scan. Unless that is 0, value is the termquery.SortKey.Value of the row with next.Key.
	orderHash uint64
	value     []byte
	// sortsTimesAsText is that of querypb.ScanOrder. The first page decides it, so that an upgrade cannot change the order of a scan.
	sortsTimesAsText bool
}

// computeOrderHash returns 0 exactly if request has no order_by.
func computeOrderHash(request *veclogv1.ScanRequest) uint64 {
	if request.OrderBy == "" {
		return 0
	}
	return xxhash.Sum64String(strconv.FormatBool(request.Descending)+request.OrderBy) | 1
}

func (c scanCursor) encode() string {
	data, shardOrSize, orderOrHash := []byte{cursorVersion, 0}, c.next.Shard, c.next.Order
	if c.orderHash != 0 {
		data[0], shardOrSize, orderOrHash = orderedCursorVersion, uint32(len(c.value)), c.orderHash
	}
	if c.sortsTimesAsText {
		data[0] = textOrderedCursorVersion
	}
	if c.hasRequirement {
		data[1] = 1
	}
	data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(data, c.collectionID), shardOrSize)
	data = append(append(binary.LittleEndian.AppendUint64(data, orderOrHash), c.value...), c.next.Key...)
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

func decodeCursor(text string) (scanCursor, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	size := len(data) - crc32.Size
	if err != nil || size < cursorHeaderSize || binary.LittleEndian.Uint32(data[size:]) != crc32.ChecksumIEEE(data[:size]) {
		return scanCursor{}, errMalformedCursor
	}
	cursor := scanCursor{collectionID: binary.LittleEndian.Uint64(data[2:]), next: &querypb.ScanCursor{}, hasRequirement: data[1] != 0}
	shardOrSize, orderOrHash, key := binary.LittleEndian.Uint32(data[10:]), binary.LittleEndian.Uint64(data[14:]), data[cursorHeaderSize:size]
	cursor.sortsTimesAsText = data[0] == textOrderedCursorVersion
	switch isOrdered := data[0] == orderedCursorVersion || cursor.sortsTimesAsText; {
	case data[0] == cursorVersion:
		cursor.next.Shard, cursor.next.Order = shardOrSize, orderOrHash
	case isOrdered && orderOrHash != 0 && int(shardOrSize) < len(key) && shardOrSize <= attributes.MaxSize:
		cursor.orderHash, cursor.value, key = orderOrHash, key[:shardOrSize], key[shardOrSize:]
	default:
		return scanCursor{}, errMalformedCursor
	}
	if cursor.next.Key = string(key); len(key) > shard.MaxKeySize {
		return scanCursor{}, errMalformedCursor
	}
	return cursor, nil
}
