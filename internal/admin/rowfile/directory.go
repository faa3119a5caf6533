package rowfile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
)

// hiddenPrefix hides an entry from Spark and PyArrow, but also begins the names of some photos.
const hiddenPrefix = "_"

// listEntries returns the entries of a directory that can hold rows, in natural order.
func listEntries(ctx context.Context, files fileSystem, directory string) ([]fileEntry, error) {
	entries, err := files.listDirectory(ctx, directory)
	if err != nil {
		return nil, err
	}
	if err := checkJobOutput(files, directory, entries); err != nil {
		return nil, err
	}
	var visibleEntries []fileEntry
	for _, entry := range entries {
		if entry.path == directory {
			return nil, fmt.Errorf("%s has keys that begin with a slash; import a prefix, or rename those objects", files.formatPath(directory))
		}
		name := path.Base(entry.path)
		if err := checkMetadataDirectory(ctx, files, entry.path); err != nil {
			return nil, err
		}
		entry.isHidden = isHiddenName(name)
		if !isMarker(entry) {
			visibleEntries = append(visibleEntries, entry)
		}
	}
	sortEntries(visibleEntries)
	return visibleEntries, nil
}

// isMarker reports whether entry can hold no rows. Writers put markers and checksums in names such as _SUCCESS and .part-0.crc.
func isMarker(entry fileEntry) bool {
	name := path.Base(entry.path)
	return isDirectoryMarker(name) || strings.HasPrefix(name, ".") || isHiddenName(name) && !entry.isDirectory && path.Ext(name) == ""
}

func isHiddenName(name string) bool {
	return strings.HasPrefix(name, hiddenPrefix) && !strings.Contains(name, "=")
}

// containsFile reports whether there is a file other than a marker below directory. One that may not be listed counts as having one.
func containsFile(ctx context.Context, files fileSystem, directory string) (bool, error) {
	entries, err := files.listDirectory(ctx, directory)
	if isAbsentOrDenied(err) {
		return errors.Is(err, fs.ErrPermission), nil
	}
	for _, entry := range slices.DeleteFunc(entries, isMarker) {
		if !entry.isDirectory {
			return true, nil
		}
		if isFound, err := containsFile(ctx, files, entry.path); isFound || err != nil {
			return isFound, err
		}
	}
	return false, err
}

// findFiles returns the file at inputPath, or the files below that directory, or else those that it matches as a glob.
// directory contains them all. found includes hidden files and directories, but not what those hold.
func findFiles(ctx context.Context, files fileSystem, inputPath string) (found []fileEntry, directory string, err error) {
	root, err := files.getEntry(ctx, inputPath)
	var pattern []string
	if wildcardIndex := strings.IndexAny(inputPath, "*?["); errors.Is(err, fs.ErrNotExist) && wildcardIndex >= 0 {
		parent, _ := path.Split(inputPath[:wildcardIndex])
		pattern = strings.Split(path.Clean(inputPath[len(parent):]), "/")
		root, err = files.getEntry(ctx, strings.TrimSuffix(path.Clean(parent), "/")+"/")
	}
	if err != nil {
		return nil, "", err
	}
	if found, err = appendMatchingFiles(ctx, nil, files, root, [][]string{pattern}); err != nil {
		return nil, "", err
	}
	switch isEmpty := !slices.ContainsFunc(found, func(entry fileEntry) bool { return !entry.isHidden }); {
	case isEmpty && len(found) > 0:
		return nil, "", fmt.Errorf("the input has only hidden entries, such as %q; select them with a pattern such as _*", files.formatPath(found[0].path))
	case isEmpty && pattern != nil:
		return nil, "", errors.New("the pattern matches no file")
	case isEmpty:
		return nil, "", fmt.Errorf("the directory has no data file, expected files with one of the extensions %s", listExtensions())
	case root.isDirectory:
		return found, root.path, nil
	default:
		return found, path.Dir(root.path), nil
	}
}

// appendMatchingFiles appends the files at or below entry whose remaining path elements match one of patterns.
// An empty pattern matches everything.
func appendMatchingFiles(ctx context.Context, found []fileEntry, files fileSystem, entry fileEntry, patterns [][]string) ([]fileEntry, error) {
	if !entry.isDirectory {
		// An entry that cannot be examined may be a directory with matching files.
		if slices.ContainsFunc(patterns, func(pattern []string) bool { return len(pattern) == 0 }) || entry.err != nil && !errors.Is(entry.err, fs.ErrNotExist) {
			if entry.isHidden {
				return append(found, entry), nil
			}
			return append(found, entry), entry.err
		}
		return found, nil
	}
	if entry.isHidden {
		return append(found, entry), nil
	}
	children, err := listEntries(ctx, files, entry.path)
	if err != nil {
		return nil, err
	}
	for _, child := range children {
		var remainders [][]string
		for _, pattern := range patterns {
			remainders = appendRemainders(remainders, pattern, path.Base(child.path))
			child.isHidden = child.isHidden && !selectsHiddenName(pattern, path.Base(child.path))
		}
		if len(remainders) > 0 {
			if found, err = appendMatchingFiles(ctx, found, files, child, remainders); err != nil {
				return nil, err
			}
		}
	}
	return found, nil
}

// selectsHiddenName reports whether the next element of pattern, after any **, has hiddenPrefix and matches name.
func selectsHiddenName(pattern []string, name string) bool {
	index := slices.IndexFunc(pattern, func(element string) bool { return element != "**" })
	return index >= 0 && strings.HasPrefix(pattern[index], hiddenPrefix) && len(appendRemainders(nil, pattern[index:], name)) > 0
}

// classNegationReplacer translates a shell's [!a] for path.Match, and keeps escaped characters.
var classNegationReplacer = strings.NewReplacer(`\\`, `\\`, `\[`, `\[`, "[!", "[^")

// appendRemainders appends what remains of pattern in each way that it can match name. ** matches any number of names.
func appendRemainders(remainders [][]string, pattern []string, name string) [][]string {
	if len(pattern) == 0 {
		return append(remainders, pattern)
	}
	if pattern[0] == "**" {
		return appendRemainders(append(remainders, pattern), pattern[1:], name)
	}
	// An invalid pattern matches nothing.
	if isMatch, _ := path.Match(classNegationReplacer.Replace(pattern[0]), name); isMatch {
		return append(remainders, pattern[1:])
	}
	return remainders
}

// isDirectoryMarker reports whether name is that of the empty object that Hadoop's S3 connectors put beside a directory.
func isDirectoryMarker(name string) bool { return strings.HasSuffix(name, "_$folder$") }
