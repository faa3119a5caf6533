package diskcache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// RemoveCodes replaces each cached file of m by a local copy of its segment alone. A load can then write other codes
// without changing those that existing views map. No segment leaves the cache, even after an error or a crash.
func (c *Cache) RemoveCodes(ctx context.Context, shardID shard.ID, m manifest.Manifest) error {
	for _, entry := range m.Segments {
		if err := ctx.Err(); err != nil {
			return err
		}
		// A segment that is mapped in place or held in memory has no cached file.
		err := replaceByPrefix(filepath.Join(c.getShardDirectory(shardID), entry.GetName()), entry.Size)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("copy cached segment %s: %w", entry.GetName(), err)
		}
	}
	return nil
}

// replaceByPrefix replaces the file at path by a new file with its first size bytes, unless it has no more than those.
func replaceByPrefix(path string, size int64) error {
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	if info, err := input.Stat(); err != nil || info.Size() <= size {
		return err
	}
	// RetainSegments deletes the copy if the process ends first.
	output, err := os.CreateTemp(filepath.Dir(path), "copy-")
	if err != nil {
		return err
	}
	_, err = io.CopyN(output, input, size)
	if err = errors.Join(err, output.Close()); err == nil {
		err = os.Rename(output.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(output.Name()))
	}
	return nil
}
