package rowfile

import (
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Spark and Hadoop use these names too.
const (
	UnfinishedMarker = "_temporary"
	SuccessMarker    = "_SUCCESS"
)

var (
	exportPartPattern     = regexp.MustCompile(`^part-(\d{5,})[-.]`)
	exportOwnerPattern    = regexp.MustCompile(`^_export-[A-Z2-7]{26}$`)
	exportManifestPattern = regexp.MustCompile(`^_parts((?:-[A-Z2-7]{26})?_\w+)-([1-9]\d{0,8})$`)
)

// ExportManifest identifies the parts of an export. It is stored as the name of an empty file, because Polars and
// DuckDB take any other file of a directory for data.
type ExportManifest struct {
	PartCount int
	// NameSuffix follows the index in the name of each part, and includes the extension.
	NameSuffix string
}

// FormatPartName returns the name of the part at index.
func (m ExportManifest) FormatPartName(index int) string {
	return fmt.Sprintf("part-%05d%s", index, m.NameSuffix)
}

// FormatMarkerName returns a name without an extension, such as _parts_jsonl_gz-12.
func (m ExportManifest) FormatMarkerName() string {
	return fmt.Sprintf("_parts%s-%d", strings.ReplaceAll(m.NameSuffix, ".", "_"), m.PartCount)
}

// HasPart reports whether name is that of one of the parts.
func (m ExportManifest) HasPart(name string) bool {
	match := exportPartPattern.FindStringSubmatch(name)
	if match == nil {
		return false
	}
	index, err := strconv.Atoi(match[1])
	return err == nil && index < m.PartCount && name == m.FormatPartName(index)
}

// ParseExportManifests returns the manifests among the names in a directory. A replaced export can add its own late.
func ParseExportManifests(names []string) (manifests []ExportManifest) {
	for _, name := range names {
		if match := exportManifestPattern.FindStringSubmatch(name); match != nil {
			partCount, _ := strconv.Atoi(match[2]) // At most nine digits.
			manifests = append(manifests, ExportManifest{partCount, strings.ReplaceAll(match[1], "_", ".")})
		}
	}
	return manifests
}

// IsCompleteExport reports whether the names in a directory are those of an export that has ended with all its parts.
// They may include an UnfinishedMarker, which a delayed attempt of its upload can create again.
func IsCompleteExport(names []string) bool {
	return slices.Contains(names, SuccessMarker) && !slices.ContainsFunc(names, exportOwnerPattern.MatchString) &&
		len(ParseExportManifests(names)) > 0 && verifyExportParts(names) == nil
}

func newUnfinishedJobError(marker string) error {
	return fmt.Errorf("%q shows that the input is the output of an unfinished job; complete the job, or remove that entry", marker)
}

// checkJobOutput returns an error if entries, the whole listing of a directory, are not the output of one complete job.
func checkJobOutput(files fileSystem, directory string, entries []fileEntry) error {
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = path.Base(entry.path)
	}
	hasSuccessMarker := slices.Contains(names, SuccessMarker)
	for _, entry := range entries {
		isUnfinished := path.Base(entry.path) == UnfinishedMarker && (entry.isDirectory || !IsCompleteExport(names))
		// The delayed last request of an earlier export can delete the UnfinishedMarker of its successor.
		if isUnfinished || !hasSuccessMarker && exportOwnerPattern.MatchString(path.Base(entry.path)) {
			return newUnfinishedJobError(files.formatPath(entry.path))
		}
	}
	if err := verifyExportParts(names); hasSuccessMarker && err != nil {
		return fmt.Errorf("export %q: %w", files.formatPath(directory), err)
	}
	return nil
}

// checkParentJobOutputs is checkJobOutput for the directories whose job can have written to directory: itself, and the
// parent of each partition directory or UnfinishedMarker. isChecked holds the markers that earlier inputs have looked up.
func checkParentJobOutputs(ctx context.Context, files fileSystem, directory string, isChecked map[string]bool) error {
	if parent, _, isFound := strings.Cut(directory+"/", "/"+UnfinishedMarker+"/"); isFound {
		return newUnfinishedJobError(files.formatPath(parent + "/" + UnfinishedMarker))
	}
	for isInJobOutput := true; isInJobOutput; directory = path.Dir(directory) {
		if marker := files.formatPath(path.Join(directory, UnfinishedMarker)); !isChecked[marker] {
			isChecked[marker] = true
			if err := checkParentJobOutput(ctx, files, directory); err != nil {
				return err
			}
		}
		isInJobOutput = getPartitionColumn(path.Base(directory)) != ""
	}
	return nil
}

// checkParentJobOutput lists directory only if it holds a marker.
func checkParentJobOutput(ctx context.Context, files fileSystem, directory string) error {
	for _, name := range []string{UnfinishedMarker, SuccessMarker} {
		marker, err := files.getEntry(ctx, path.Join(directory, name))
		if isAbsentOrDenied(err) {
			continue
		} else if err != nil {
			return err
		}
		entries, err := files.listDirectory(ctx, directory)
		if err != nil && !isAbsentOrDenied(err) {
			return err
		}
		// The job may have ended since its files were selected.
		if !slices.ContainsFunc(entries, func(entry fileEntry) bool { return entry.path == marker.path }) {
			entries = []fileEntry{marker}
		}
		return checkJobOutput(files, directory, entries)
	}
	return nil
}

// verifyExportParts returns an error if names has manifests, but not exactly the parts of one of them.
func verifyExportParts(names []string) (err error) {
	for _, manifest := range ParseExportManifests(names) {
		if err = manifest.verifyParts(names); err == nil {
			return nil
		}
	}
	return err
}

func trimCompression(name string) string {
	if extension := path.Ext(name); compressionsByExtension[strings.ToLower(extension)] != nil {
		return strings.TrimSuffix(name, extension)
	}
	return name
}

// verifyParts ignores compressions, because a part may be compressed or decompressed after the export.
func (m ExportManifest) verifyParts(names []string) error {
	isPresent, uncompressed := map[string]bool{}, ExportManifest{m.PartCount, trimCompression(m.NameSuffix)}
	for _, name := range names {
		if !uncompressed.HasPart(trimCompression(name)) && exportPartPattern.MatchString(name) && !metadataFilePattern.MatchString(name) {
			return fmt.Errorf("the marker %q does not list %q, so that part was renamed or is from another export; restore its name, move it out of the directory, or remove the marker to import all files", m.FormatMarkerName(), name)
		}
		isPresent[trimCompression(name)] = true
	}
	for index := range m.PartCount {
		if name := m.FormatPartName(index); !isPresent[trimCompression(name)] {
			return fmt.Errorf("the marker %q lists %q, which is missing; restore the part, or remove the marker to import the others", m.FormatMarkerName(), name)
		}
	}
	return nil
}
