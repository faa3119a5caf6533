package wal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
)

const (
	identityFileName = "identity"
	identityMagic    = "VLOGWAL\n"
	// formatVersion covers the identity file, the frames and the records inside them.
	formatVersion      = 1
	identityHeaderSize = 28
	checksumSize       = 4
	maxClusterIDSize   = BlockSize - identityHeaderSize - checksumSize
)

// Identity lets a cluster recognize an empty, foreign or old disk.
type Identity struct {
	// ClusterID is empty until SetClusterID.
	ClusterID string
	// StoreID is random and nonzero. It is chosen when the directory is initialized.
	StoreID uint64
	// SyncCounter counts durable frames. It is lower than an earlier value only on an old disk.
	SyncCounter uint64
}

// identityFile is the contents of the file named identityFileName.
type identityFile struct {
	storeID   uint64
	salt      uint64
	clusterID string
}

func generateIdentity() identityFile {
	var random [16]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return identityFile{storeID: binary.LittleEndian.Uint64(random[:]) | 1, salt: binary.LittleEndian.Uint64(random[8:])}
}

func (i identityFile) encode() []byte {
	data := binary.LittleEndian.AppendUint32([]byte(identityMagic), formatVersion)
	data = binary.LittleEndian.AppendUint64(data, i.storeID)
	data = binary.LittleEndian.AppendUint64(data, i.salt)
	data = append(data, i.clusterID...)
	return binary.LittleEndian.AppendUint32(data, ComputeChecksum(data))
}

func decodeIdentity(data []byte) (identityFile, error) {
	end := len(data) - checksumSize
	if end < identityHeaderSize {
		return identityFile{}, fmt.Errorf("%w: identity file has %d bytes, expected at least %d", ErrCorrupt, len(data), identityHeaderSize+checksumSize)
	}
	if magic := string(data[:len(identityMagic)]); magic != identityMagic {
		return identityFile{}, fmt.Errorf("%w: identity file has magic number %q, expected %q", ErrCorrupt, magic, identityMagic)
	}
	if actual, expected := ComputeChecksum(data[:end]), binary.LittleEndian.Uint32(data[end:]); actual != expected {
		return identityFile{}, fmt.Errorf("%w: identity file has checksum %08x, expected %08x", ErrCorrupt, actual, expected)
	}
	if version := binary.LittleEndian.Uint32(data[8:]); version != formatVersion {
		return identityFile{}, fmt.Errorf("WAL format version is %d, but this binary reads version %d", version, formatVersion)
	}
	return identityFile{
		storeID:   binary.LittleEndian.Uint64(data[12:]),
		salt:      binary.LittleEndian.Uint64(data[20:]),
		clusterID: string(data[identityHeaderSize:end]),
	}, nil
}

func readIdentity(fileSystem FileSystem, directory string) (identityFile, error) {
	file, err := fileSystem.OpenFile(filepath.Join(directory, identityFileName))
	if err != nil {
		return identityFile{}, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.NewSectionReader(file, 0, BlockSize))
	if err != nil {
		return identityFile{}, err
	}
	return decodeIdentity(data)
}

// writeIdentity replaces the identity file atomically and durably.
func writeIdentity(fileSystem FileSystem, directory string, identity identityFile) error {
	path := filepath.Join(directory, identityFileName)
	temporaryPath := path + ".tmp"
	if err := removeIfPresent(fileSystem, temporaryPath); err != nil {
		return err
	}
	file, err := fileSystem.OpenFile(temporaryPath)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(identity.encode(), 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(directory)
}

// GetIdentity returns the disk's identity with its current sync counter.
func (l *Log) GetIdentity() Identity {
	identity := l.identity.Load()
	return Identity{ClusterID: identity.clusterID, StoreID: identity.storeID, SyncCounter: l.syncCounter.Load()}
}

// SetClusterID durably binds the disk to a cluster. A disk never changes its cluster.
// Calls must not be concurrent.
func (l *Log) SetClusterID(clusterID string) error {
	identity := *l.identity.Load()
	switch {
	case identity.clusterID == clusterID:
		return nil
	case identity.clusterID != "":
		return fmt.Errorf("WAL in %s belongs to cluster %q, not %q", l.config.Directory, identity.clusterID, clusterID)
	case len(clusterID) > maxClusterIDSize:
		return fmt.Errorf("cluster ID has %d bytes, above the limit of %d", len(clusterID), maxClusterIDSize)
	}
	identity.clusterID = clusterID
	if err := writeIdentity(l.config.FileSystem, l.config.Directory, identity); err != nil {
		return err
	}
	l.identity.Store(&identity)
	return nil
}
