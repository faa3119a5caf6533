package rowfile

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"path"
	"regexp"
	"slices"
)

// Spark and Hadoop use these names too.
const (
	UnfinishedMarker = "_temporary"
	SuccessMarker    = "_SUCCESS"
)

// maxExportManifestSize holds the names of a million parts.
const maxExportManifestSize = 64 << 20

var (
	exportPartPattern  = regexp.MustCompile(`^part-\d{5,}[-.]`)
	exportOwnerPattern = regexp.MustCompile(`^_export-[A-Z2-7]{26}$`)
)

// ExportManifest is the JSON content of an export's SuccessMarker.
type ExportManifest struct {
	PartNames []string `json:"veclog_parts"`
}

func newUnfinishedJobError(marker string) error {
	return fmt.Errorf("%q shows that the input is the output of an unfinished job; complete the job, or remove that entry", marker)
}

// checkJobOutput returns an error if entries, the whole listing of a directory, are not the output of one complete job.
func checkJobOutput(ctx context.Context, files fileSystem, entries []fileEntry) error {
	successIndex := slices.IndexFunc(entries, func(entry fileEntry) bool { return path.Base(entry.path) == SuccessMarker })
	for _, entry := range entries {
		// The delayed last request of an earlier export can delete the UnfinishedMarker of its successor.
		if name := path.Base(entry.path); name == UnfinishedMarker || successIndex < 0 && exportOwnerPattern.MatchString(name) {
			return newUnfinishedJobError(files.formatPath(entry.path))
		}
	}
	if successIndex < 0 {
		return nil
	}
	manifest, err := readExportManifest(ctx, files, entries[successIndex])
	if err != nil || manifest.PartNames == nil {
		return err
	}
	return manifest.verifyParts(entries, files.formatPath(entries[successIndex].path))
}

// checkParentJobOutput is checkJobOutput for a directory above an input, which it lists only if it holds an export.
func checkParentJobOutput(ctx context.Context, files fileSystem, directory string) error {
	if marker, err := files.getEntry(ctx, path.Join(directory, UnfinishedMarker)); err == nil {
		return newUnfinishedJobError(files.formatPath(marker.path))
	} else if !isAbsentOrDenied(err) {
		return err
	}
	var manifest ExportManifest
	var entries []fileEntry
	marker, err := files.getEntry(ctx, path.Join(directory, SuccessMarker))
	if err == nil {
		manifest, err = readExportManifest(ctx, files, marker)
	}
	if manifest.PartNames != nil {
		if entries, err = files.listDirectory(ctx, directory); err == nil {
			return manifest.verifyParts(entries, files.formatPath(marker.path))
		}
	}
	if isAbsentOrDenied(err) {
		return nil
	}
	return err
}

// readExportManifest returns no part names for the SuccessMarker of another writer.
func readExportManifest(ctx context.Context, files fileSystem, marker fileEntry) (ExportManifest, error) {
	if marker.isDirectory || marker.size == 0 {
		return ExportManifest{}, nil
	}
	input, err := files.openFile(ctx, marker.path)
	if err != nil {
		return ExportManifest{}, err
	}
	defer input.Close()
	return DecodeExportManifest(input)
}

// DecodeExportManifest fails only if input does. It returns no part names for any other content than an ExportManifest.
func DecodeExportManifest(input io.Reader) (manifest ExportManifest, err error) {
	content, err := io.ReadAll(io.LimitReader(input, maxExportManifestSize))
	if err != nil || json.Unmarshal(content, &manifest) != nil {
		return ExportManifest{}, err
	}
	return manifest, nil
}

func (m ExportManifest) verifyParts(entries []fileEntry, marker string) error {
	missingNames := map[string]bool{}
	for _, name := range m.PartNames {
		missingNames[name] = true
	}
	for _, entry := range entries {
		name := path.Base(entry.path)
		if !missingNames[name] && exportPartPattern.MatchString(name) && !metadataFilePattern.MatchString(name) {
			return fmt.Errorf("%q does not list %q, so that part is not from the same export; remove the part, or remove %s to import all files", marker, name, SuccessMarker)
		}
		delete(missingNames, name)
	}
	if len(missingNames) > 0 {
		return fmt.Errorf("%q lists %q, which is missing; restore the part, or remove %s to import the others", marker, slices.Sorted(maps.Keys(missingNames))[0], SuccessMarker)
	}
	return nil
}
