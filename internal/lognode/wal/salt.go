package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
)

// findSalt returns the salt of a log without an intact identity file: the first on which two frame headers agree. It follows the
// frames from the start of each file, so it takes no client's bytes for a header.
func (s *Salvaged) findSalt(numbers []uint32) (uint64, error) {
	isSeen := map[uint64]bool{}
	for _, number := range numbers {
		salts, err := listHeaderSalts(s.files.getPath(number), number)
		if err != nil {
			return 0, err
		}
		for _, salt := range salts {
			if isSeen[salt] {
				return salt, nil
			}
			isSeen[salt] = true
		}
	}
	return 0, fmt.Errorf("%w: the identity file is unreadable, and no two frames have the same salt", ErrCorrupt)
}

func listHeaderSalts(path string, number uint32) (salts []uint64, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	encoded := make([]byte, frameHeaderSize)
	for offset := int64(0); ; {
		if _, err := file.ReadAt(encoded, offset); errors.Is(err, io.EOF) {
			return salts, nil
		} else if err != nil {
			return nil, err
		}
		salt := invertHeaderHash(encoded)
		header, isHeader := decodeFrameHeader(encoded, number, salt)
		if !isHeader {
			return salts, nil
		}
		salts, offset = append(salts, salt), offset+header.getFrameSize()
	}
}

// invertHeaderHash returns the salt with which hashFrameHeader gives the header's hash. For an input below 32 bytes, each step
// of XXH64 is a bijection of its state, which starts from the seed.
func invertHeaderHash(header []byte) uint64 {
	const (
		prime1, prime2, prime4, prime5 = 0x9e3779b185ebca87, 0xc2b2ae3d27d4eb4f, 0x85ebca77c2b2ae63, 0x27d4eb2f165667c5
		// These are the inverses of XXH64's first three primes, modulo 2^64.
		inverse1, inverse2, inverse3 = 0x0887493432badb37, 0x0ba79078168d4baf, 0xe9e9f4c41d6df849
	)
	state := binary.LittleEndian.Uint64(header[headerHashOffset:])
	state = (state ^ state>>32) * inverse3
	state = (state ^ state>>29 ^ state>>58) * inverse2
	state ^= state >> 33
	for offset := headerHashOffset - 8; offset >= 0; offset -= 8 {
		state = bits.RotateLeft64((state-prime4)*inverse1, -27) ^ bits.RotateLeft64(binary.LittleEndian.Uint64(header[offset:])*prime2, 31)*prime1
	}
	return state - prime5 - headerHashOffset
}
