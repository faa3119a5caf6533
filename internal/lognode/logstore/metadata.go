package logstore

import "bytes"

// metadataKey is the group key of the records that hold the node metadata.
const metadataKey = 0

// nodeMetadata is an immutable value of SetMetadata. The recovered value has version 0.
type nodeMetadata struct {
	version uint64
	data    []byte
}

// SetMetadata replaces the node metadata, which is a small opaque value. It performs no I/O: the
// value becomes durable with the next Append that writes anything, or with Sync.
func (s *Store) SetMetadata(data []byte) {
	data = bytes.Clone(data)
	for {
		previous := s.metadata.Load()
		if s.metadata.CompareAndSwap(previous, &nodeMetadata{previous.version + 1, data}) {
			return
		}
	}
}

// GetMetadata returns the last value of SetMetadata, which the caller must not modify.
func (s *Store) GetMetadata() []byte { return s.metadata.Load().data }

func (s *Store) appendMetadata(buffer []byte, metadata *nodeMetadata) []byte {
	if metadata.version <= s.queuedMetadataVersion {
		return buffer
	}
	s.queuedMetadataVersion = metadata.version
	return s.metadataGroup.appendQueuedSnapshot(buffer, kindReset, nil, metadata.data)
}

func (s *Store) loadMetadata() (err error) {
	var data []byte
	if body := s.metadataGroup.snapshot.body; body.File != 0 {
		data, err = s.log.Read(body)
	}
	s.metadata.Store(&nodeMetadata{data: data})
	return err
}
