package wal

import (
	"encoding/binary"
	"hash/crc32"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

const (
	// BlockSize is the alignment of frames. No write touches a block that holds an earlier frame,
	// so a torn write cannot corrupt acknowledged data.
	BlockSize = 4096

	frameHeaderSize  = 32
	headerHashOffset = 24
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// frameHeader precedes the payload of one group commit.
type frameHeader struct {
	// syncCounter numbers the frames of a log densely from 1.
	syncCounter uint64
	// file is the number of the file that the frame was written to.
	file uint32
	// firstFile is the oldest file that recovery needs once this frame is durable.
	firstFile       uint32
	payloadSize     uint32
	payloadChecksum uint32
}

func (h frameHeader) getFrameSize() int64 {
	return alignToBlock(frameHeaderSize + int64(h.payloadSize))
}

func (h frameHeader) encode(frame []byte, salt uint64) {
	binary.LittleEndian.PutUint64(frame[0:], h.syncCounter)
	binary.LittleEndian.PutUint32(frame[8:], h.file)
	binary.LittleEndian.PutUint32(frame[12:], h.firstFile)
	binary.LittleEndian.PutUint32(frame[16:], h.payloadSize)
	binary.LittleEndian.PutUint32(frame[20:], h.payloadChecksum)
	binary.LittleEndian.PutUint64(frame[headerHashOffset:], hashFrameHeader(frame, salt))
}

// decodeFrameHeader reports whether block starts with a header that was written to file.
func decodeFrameHeader(block []byte, file uint32, salt uint64) (frameHeader, bool) {
	if len(block) < frameHeaderSize || binary.LittleEndian.Uint32(block[8:]) != file ||
		binary.LittleEndian.Uint64(block[headerHashOffset:]) != hashFrameHeader(block, salt) {
		return frameHeader{}, false
	}
	return frameHeader{
		syncCounter:     binary.LittleEndian.Uint64(block[0:]),
		file:            file,
		firstFile:       binary.LittleEndian.Uint32(block[12:]),
		payloadSize:     binary.LittleEndian.Uint32(block[16:]),
		payloadChecksum: binary.LittleEndian.Uint32(block[20:]),
	}, true
}

// hashFrameHeader is seeded with a value that never leaves the disk, so that a client's bytes
// inside a payload cannot be mistaken for a header.
func hashFrameHeader(frame []byte, salt uint64) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(salt)
	_, _ = digest.Write(frame[:headerHashOffset])
	return digest.Sum64()
}

func alignToBlock[Size int | int64](size Size) Size { return (size + BlockSize - 1) &^ (BlockSize - 1) }

// allocateBlocks returns an empty buffer whose address and capacity are multiples of BlockSize.
func allocateBlocks(capacity int) []byte {
	capacity = alignToBlock(capacity)
	buffer := make([]byte, capacity+BlockSize)
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) % BlockSize)
	return buffer[start : start : start+capacity]
}
