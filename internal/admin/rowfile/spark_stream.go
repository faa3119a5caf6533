package rowfile

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
)

// sparkStreamLog is the directory in which a Spark stream lists the output files of its committed batches.
const sparkStreamLog = "_spark_metadata"

const maxReportedFileCount = 10

var sparkBatchPattern = regexp.MustCompile(`^\d+(\.compact)?$`)

// rejectUncommittedFiles fails if one of entries is in the output of a Spark stream, but not in its log. A killed driver leaves
// such files, which Spark does not read. A local file is checked under its own path and under that of its link target.
func (d *Dataset) rejectUncommittedFiles(ctx context.Context, files fileSystem, entries []fileEntry) error {
	var uncommittedPaths []string
	for _, entry := range entries {
		absolutePath, err := files.getAbsolutePath(entry.path)
		if err != nil {
			return err
		}
		for _, filePath := range []string{absolutePath, resolveLinks(files, absolutePath)} {
			isCommitted, err := d.findCommittedNames(ctx, files, path.Dir(filePath))
			if err != nil {
				return err
			}
			if isCommitted != nil && !isCommitted[path.Base(filePath)] {
				uncommittedPaths = append(uncommittedPaths, files.formatPath(filePath))
				break
			}
		}
	}
	if len(uncommittedPaths) > 0 {
		return fmt.Errorf("the log %s of a Spark stream does not list %d of its files, such as %q, so their batch may be unfinished or aborted; "+
			"stop the stream and move them out of its directory, or pass the expected files by name",
			sparkStreamLog, len(uncommittedPaths), uncommittedPaths[:min(len(uncommittedPaths), maxReportedFileCount)])
	}
	return nil
}

// findCommittedNames reads the log in directory, or else above its partition directories. It returns nil if there is none,
// or if the log may not be read.
func (d *Dataset) findCommittedNames(ctx context.Context, files fileSystem, directory string) (map[string]bool, error) {
	logDirectory := path.Join(directory, sparkStreamLog)
	isCommitted, isCached := d.committedNamesByLog[files.formatPath(logDirectory)]
	if isCached {
		return isCommitted, nil
	}
	_, err := files.getEntry(ctx, logDirectory)
	switch {
	case err == nil:
		isCommitted, err = readCommittedNames(ctx, files, logDirectory)
	case !isAbsentOrDenied(err):
	case getPartitionColumn(path.Base(directory)) != "":
		isCommitted, err = d.findCommittedNames(ctx, files, path.Dir(directory))
	default:
		err = nil
	}
	if err != nil && !errors.Is(err, fs.ErrPermission) {
		return nil, err
	}
	d.committedNamesByLog[files.formatPath(logDirectory)] = isCommitted
	return isCommitted, nil
}

// readCommittedNames returns base names, which are unique and survive a copy of the output to another location.
func readCommittedNames(ctx context.Context, files fileSystem, logDirectory string) (map[string]bool, error) {
	batches, err := files.listDirectory(ctx, logDirectory)
	if err != nil {
		return nil, err
	}
	isCommitted := map[string]bool{}
	for _, batch := range batches {
		if !sparkBatchPattern.MatchString(path.Base(batch.path)) {
			continue
		}
		if err := addCommittedNames(ctx, files, batch.path, isCommitted); err != nil {
			return nil, fmt.Errorf("read %q: %w", files.formatPath(batch.path), err)
		}
	}
	return isCommitted, nil
}

// addCommittedNames reads a line with the log's version, and then one JSON object for each file.
func addCommittedNames(ctx context.Context, files fileSystem, batchPath string, isCommitted map[string]bool) error {
	file, err := files.openFile(ctx, batchPath)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Scan(); lines.Scan(); {
		var record struct{ Path string }
		if err := json.Unmarshal(lines.Bytes(), &record); err != nil {
			return err
		}
		isCommitted[path.Base(record.Path)] = true
	}
	return lines.Err()
}
