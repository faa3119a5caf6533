// Package bucket reads and writes the objects that make an object store self-describing: the
// cluster's identity, the schemas, the segments and the records of what is complete. docs/formats/bucket.md specifies the layout.
package bucket

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	formatVersion = 1
	// recordsFormatVersion is that of catalogs and checkpoint records, and of the identity of a bucket that requires them.
	recordsFormatVersion = 2
)

// ErrUnusable is wrapped by the errors that a retry cannot resolve: the bucket belongs to another
// cluster, or one of its documents has an unknown format version.
var ErrUnusable = errors.New("object store is unusable")

// ErrCorrupt is wrapped by the errors for a corrupt document, and for a gap between segments.
var ErrCorrupt = errors.New("corrupt object store")

// IsMissingOrCorrupt distinguishes a missing or corrupt object from a failure to reach the store.
func IsMissingOrCorrupt(err error) bool {
	return slices.ContainsFunc([]error{objectstore.ErrNotFound, ErrCorrupt, segment.ErrCorrupt, manifest.ErrMalformed},
		func(target error) bool { return errors.Is(err, target) })
}

// documentHeader is part of every JSON object in the bucket.
type documentHeader struct {
	FormatVersion int `json:"format_version"`
	// Checksum covers the object's bytes with this value empty. A document may lack it.
	Checksum string `json:"checksum"`
}

func (h documentHeader) getHeader() documentHeader { return h }

type document interface{ getHeader() documentHeader }

func computeChecksum(data []byte) string { return fmt.Sprintf("%016x", xxhash.Sum64(data)) }

func replaceChecksum(data []byte, previous, next string) []byte {
	const format = `"checksum": %q`
	return bytes.Replace(data, fmt.Appendf(nil, format, previous), fmt.Appendf(nil, format, next), 1)
}

// createDocument keeps an existing object.
func createDocument(ctx context.Context, store objectstore.Store, key string, value document) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	data = append(data, '\n')
	if err := objectstore.CreateFromBytes(ctx, store, key, replaceChecksum(data, "", computeChecksum(data))); !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	return nil
}

// readDocument does not report corruption as ErrUnusable, because it may have happened in transit.
func readDocument(ctx context.Context, store objectstore.Store, key string, value document) error {
	data, err := objectstore.ReadAll(ctx, store, key)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("%w: %s is corrupt: %w", ErrCorrupt, key, err)
	}
	header := value.getHeader()
	if actual := computeChecksum(replaceChecksum(data, header.Checksum, "")); header.Checksum != "" && actual != header.Checksum {
		return fmt.Errorf("%w: %s is corrupt: its checksum is %s, expected %s", ErrCorrupt, key, actual, header.Checksum)
	}
	if version := header.FormatVersion; version < formatVersion || version > recordsFormatVersion {
		return fmt.Errorf("%w: %s has format_version %d, expected %d or %d", ErrUnusable, key, version, formatVersion, recordsFormatVersion)
	}
	return nil
}
