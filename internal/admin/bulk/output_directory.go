package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

const (
	// Spark and Hadoop use these names too. Import refuses a directory with unfinishedMarker.
	unfinishedMarker = "_temporary"
	successMarker    = "_SUCCESS"
	// ownerMarkerPrefix and a random text name the export that is writing a directory.
	ownerMarkerPrefix = "_export-"
)

// exportFilePattern matches the names that an export writes, with those of its temporary files.
var exportFilePattern = regexp.MustCompile(`^(\.?part-\d+\.|\.?(_temporary|_SUCCESS|_export-))[^/]*$`)

// outputDirectory is a store that refuses every file once another export has taken its directory.
type outputDirectory struct {
	outputStore
	path, ownerKey string
}

func writeNothing(io.Writer) error { return nil }

// claimDirectory takes a directory that is empty or holds only an unfinished export, which it deletes.
func claimDirectory(ctx context.Context, target destination) (outputDirectory, error) {
	d := outputDirectory{target.store, target.path, target.path + ownerMarkerPrefix + rand.Text()}
	keys, err := d.List(ctx, d.path)
	if err != nil {
		return d, err
	}
	isUnfinished := slices.Contains(keys, d.path+unfinishedMarker)
	for _, key := range keys {
		if !isUnfinished || !exportFilePattern.MatchString(strings.TrimPrefix(key, d.path)) {
			return d, fmt.Errorf("the destination already holds %q, expected an empty or new directory, or only an unfinished export", key)
		}
	}
	if !isUnfinished {
		if err := d.outputStore.Create(ctx, d.path+unfinishedMarker, writeNothing); err != nil {
			return d, err
		}
	}
	// In key order, the earlier owner loses its marker before its parts.
	for _, key := range keys {
		if key != d.path+unfinishedMarker {
			if err := d.Delete(ctx, key); err != nil {
				return d, err
			}
		}
	}
	return d, d.outputStore.Create(ctx, d.ownerKey, writeNothing)
}

func (d outputDirectory) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	return d.outputStore.Create(ctx, key, func(output io.Writer) error {
		if err := write(output); err != nil {
			return err
		}
		keys, err := d.List(ctx, d.path)
		owners := slices.DeleteFunc(keys, func(key string) bool { return !strings.HasPrefix(key, d.path+ownerMarkerPrefix) })
		if err == nil && !slices.Equal(owners, []string{d.ownerKey}) {
			return errors.New("another export has taken the destination")
		}
		return err
	})
}

// markComplete fails if an earlier owner has stored a part that it was uploading when it lost the directory.
func (d outputDirectory) markComplete(ctx context.Context, partCount int) error {
	keys, err := d.List(ctx, d.path)
	if err != nil {
		return err
	}
	if parts := slices.DeleteFunc(keys, func(key string) bool { return !strings.HasPrefix(key, d.path+"part-") }); len(parts) != partCount {
		return fmt.Errorf("the destination holds %d parts, expected %d; another export has written to it", len(parts), partCount)
	}
	if err := d.Create(ctx, d.path+successMarker, writeNothing); err != nil {
		return err
	}
	if err := d.Delete(ctx, d.ownerKey); err != nil {
		return err
	}
	return d.Delete(ctx, d.path+unfinishedMarker)
}
