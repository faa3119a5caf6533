package indexfile

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// CopyFile stores the index file that source has for sourceSegment as that of its copy, with the semantics of
// objectstore.Store.Create. It only reads source.
func (s Shard) CopyFile(ctx context.Context, source Shard, sourceSegment, copied manifest.Segment) error {
	return s.CreateFile(ctx, copied, func(writer *Writer) error {
		return source.readBlocks(ctx, sourceSegment, func(block *Block) error {
			for row, position := range block.Positions {
				if err := writer.Append(position, block.Lists[row], block.GetEntry(row), block.HasUnitRows); err != nil {
					return err
				}
			}
			return nil
		})
	})
}
