// Package bucket reads and writes the objects that make an object store self-describing: the
// cluster's identity, the schemas and the segments. docs/formats/bucket.md specifies the layout.
package bucket

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/objectstore"
)

const formatVersion = 1

// ErrUnusable is wrapped by the errors that a retry cannot resolve: the bucket belongs to another
// cluster, or one of its documents is malformed.
var ErrUnusable = errors.New("object store is unusable")

// documentHeader is part of every JSON object in the bucket.
type documentHeader struct {
	FormatVersion int `json:"format_version"`
}

func (h documentHeader) getFormatVersion() int { return h.FormatVersion }

type document interface{ getFormatVersion() int }

// createDocument keeps an existing object.
func createDocument(ctx context.Context, store objectstore.Store, key string, value document) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := objectstore.CreateFromBytes(ctx, store, key, append(data, '\n')); !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	return nil
}

func readDocument(ctx context.Context, store objectstore.Store, key string, value document) error {
	data, err := objectstore.ReadAll(ctx, store, key)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrUnusable, key, err)
	}
	if version := value.getFormatVersion(); version != formatVersion {
		return fmt.Errorf("%w: %s has format_version %d, expected %d", ErrUnusable, key, version, formatVersion)
	}
	return nil
}
