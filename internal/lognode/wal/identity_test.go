package wal

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

// A newer format must not be reported as corruption, because a corrupt disk is quarantined.
func TestUnknownVersionIsNotCorruption(t *testing.T) {
	data := generateIdentity().encode()[:identityHeaderSize]
	data[len(identityMagic)]++
	_, err := decodeIdentity(binary.LittleEndian.AppendUint32(data, ComputeChecksum(data)))
	require.ErrorContains(t, err, "version is 2")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func FuzzDecodeIdentity(f *testing.F) {
	f.Add(identityFile{storeID: 1, salt: 2, clusterID: "cluster"}.encode())
	f.Add([]byte(identityMagic))
	f.Fuzz(func(t *testing.T, data []byte) {
		if identity, err := decodeIdentity(data); err == nil {
			require.Equal(t, data, identity.encode())
		}
	})
}
