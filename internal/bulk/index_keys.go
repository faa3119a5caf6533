package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/rowfile"
)

var errFirstRowRead = errors.New("the first row was read")

// CheckIndexKeys fails if the keys of the file are row indexes and the collection holds another vector under the first
// of them. Every such file has the same keys, so the import would replace the rows of an earlier one.
func CheckIndexKeys(ctx context.Context, c *client.Client, collection, path string, options rowfile.ReadOptions) error {
	if !rowfile.HasIndexKeys(path, options) {
		return nil
	}
	var first client.Row
	if !errors.Is(rowfile.ReadFile(path, options, func(row rowfile.Row) error {
		first = row.Row
		return errFirstRowRead
	}), errFirstRowRead) {
		return nil // The file is empty, or the import reports its error.
	}
	stored, err := c.Get(ctx, collection, []string{first.Key}, client.WithStrongConsistency())
	if err == nil && len(stored.Rows) > 0 && !slices.Equal(stored.Rows[0].Vector, first.Vector) {
		return fmt.Errorf("%s has no keys, and collection %q already has another vector under the row index %q; "+
			"pass --keys-file or --key-prefix, or --key-prefix= to replace the rows", path, collection, first.Key)
	}
	return err
}
