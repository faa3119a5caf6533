package bucket

import (
	"context"
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const generationPrefix = "generations/"

// generationRecord reserves a generation for one rebuild of the metadata, so that every later rebuild takes a higher one. Otherwise:
//
//  1. A rebuild installs generation 7 on meta node A, which fails before any other node has heard of it.
//  2. A second rebuild, from older copies, installs generation 5 on B. That serves for a week.
//  3. A returns, and its outdated metadata supersedes that of B.
type generationRecord struct {
	documentHeader
}

// ReserveGeneration must precede the installation of that generation.
func ReserveGeneration(ctx context.Context, store objectstore.Store, generation int64) error {
	return createDocument(ctx, store, formatRevisionKey(generationPrefix, generation), generationRecord{documentHeader{FormatVersion: recordsFormatVersion}})
}

// FindReservedGeneration returns the highest one, or zero.
func FindReservedGeneration(ctx context.Context, store objectstore.Store) (int64, error) {
	generations, err := listRevisions(ctx, store, generationPrefix)
	if err != nil {
		return 0, fmt.Errorf("list the reserved generations: %w", err)
	} else if len(generations) == 0 {
		return 0, nil
	}
	return generations[len(generations)-1], nil
}
