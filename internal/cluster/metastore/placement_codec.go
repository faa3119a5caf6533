package metastore

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// maxPlacementSize bounds a decompressed placement.
const maxPlacementSize = 64 << 20

// encodePlacement compresses because node names repeat: uncompressed, 4,096 shards on nodes with long
// names exceed etcd's request limit of 1.5 MiB.
func encodePlacement(placement *metapb.Placement) ([]byte, error) {
	message, err := placement.MarshalVT()
	if err != nil {
		return nil, err
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err = writer.Write(message)
	err = errors.Join(err, writer.Close())
	return compressed.Bytes(), err
}

func decodePlacement(value []byte) (*metapb.Placement, error) {
	reader, err := gzip.NewReader(bytes.NewReader(value))
	if err != nil {
		return nil, err
	}
	message, err := io.ReadAll(io.LimitReader(reader, maxPlacementSize+1))
	if err != nil {
		return nil, err
	}
	if len(message) > maxPlacementSize {
		return nil, fmt.Errorf("placement exceeds %d bytes", maxPlacementSize)
	}
	placement := &metapb.Placement{}
	return placement, placement.UnmarshalVT(message)
}
