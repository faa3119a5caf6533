package indexfile

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"path"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const codebookSuffix = ".codebook"

// GetPrefix returns the prefix of all index objects of a collection.
func GetPrefix(collectionID uint64) string {
	return manifest.GetCollectionPrefix(collectionID) + "index/"
}

// GetCodebookKey returns the object key of a codebook.
func GetCodebookKey(collectionID, codebookID uint64) string {
	return fmt.Sprintf("%s%016x%s", GetPrefix(collectionID), codebookID, codebookSuffix)
}

// GetFilesPrefix returns the prefix of the index files of one codebook.
func GetFilesPrefix(collectionID, codebookID uint64) string {
	return fmt.Sprintf("%s%016x/", GetPrefix(collectionID), codebookID)
}

// StoreCodebook uploads an encoded codebook under a new ID. The caller sets the result's ListCount and RowCount.
func StoreCodebook(ctx context.Context, store objectstore.Store, collectionID uint64, data []byte) (*metapb.Codebook, error) {
	return storeCodebookWithID(ctx, store, collectionID, 1+rand.Uint64N(math.MaxUint64), data)
}

// StoreExtension is StoreCodebook for an extension that the caller publishes only while the base has exactly extensionIDs.
func StoreExtension(ctx context.Context, store objectstore.Store, collectionID, baseID uint64, extensionIDs []uint64, data []byte) (*metapb.Codebook, error) {
	return storeCodebookWithID(ctx, store, collectionID, hashLayerIDs(baseID, extensionIDs)<<32|(1+rand.Uint64N(math.MaxUint32)), data)
}

// IsPublishableExtension reports whether id is that of an extension that its writer can still add to the codebook of index, which may be nil.
func IsPublishableExtension(index *metapb.Index, id uint64) bool {
	baseID, extensionIDs := index.GetCodebook().GetId(), []uint64(nil)
	for _, extension := range index.GetExtensions() {
		if extension.BaseId == baseID {
			extensionIDs = append(extensionIDs, extension.Id)
		}
	}
	return baseID != 0 && id>>32 == hashLayerIDs(baseID, extensionIDs)
}

// hashLayerIDs returns 32 bits.
func hashLayerIDs(baseID uint64, extensionIDs []uint64) uint64 {
	encoded := binary.LittleEndian.AppendUint64(nil, baseID)
	for _, id := range extensionIDs {
		encoded = binary.LittleEndian.AppendUint64(encoded, id)
	}
	return xxhash.Sum64(encoded) >> 32
}

func storeCodebookWithID(ctx context.Context, store objectstore.Store, collectionID, id uint64, data []byte) (*metapb.Codebook, error) {
	codebook := &metapb.Codebook{Id: id, Size: uint64(len(data)), Checksum: xxhash.Sum64(data)}
	if err := objectstore.CreateFromBytes(ctx, store, GetCodebookKey(collectionID, codebook.Id), data); err != nil {
		return nil, err
	}
	return codebook, nil
}

// LoadCodebook returns the verified bytes of a codebook. IsLost classifies its error.
func LoadCodebook(ctx context.Context, store objectstore.Store, collectionID uint64, codebook *metapb.Codebook) ([]byte, error) {
	key := GetCodebookKey(collectionID, codebook.Id)
	input, err := store.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	data, err := io.ReadAll(io.LimitReader(input, int64(codebook.Size)+1))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	if checksum := xxhash.Sum64(data); uint64(len(data)) != codebook.Size || checksum != codebook.Checksum {
		return nil, fmt.Errorf("%w: %s has %d bytes and checksum %016x, expected %d and %016x", ErrCorrupt, key, len(data), checksum, codebook.Size, codebook.Checksum)
	}
	return data, nil
}

// IsLost reports whether err means that an object is absent or corrupt, and not that the store is unreachable.
func IsLost(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, objectstore.ErrNotFound)
}

// ListCodebooks returns the IDs of a collection's stored codebooks, and the IDs of the codebooks that have index files.
func ListCodebooks(ctx context.Context, store objectstore.Store, collectionID uint64) (storedIDs, idsWithFiles []uint64, err error) {
	keys, err := store.List(ctx, GetPrefix(collectionID))
	for _, key := range keys {
		switch id, _ := strconv.ParseUint(strings.TrimSuffix(path.Base(key), codebookSuffix), 16, 64); key {
		case GetCodebookKey(collectionID, id):
			storedIDs = append(storedIDs, id)
		case GetFilesPrefix(collectionID, id):
			idsWithFiles = append(idsWithFiles, id)
		}
	}
	return storedIDs, idsWithFiles, err
}
