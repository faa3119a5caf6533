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
	"strings"
)

// sparkStreamLog is the directory in which a Spark stream lists the output files of its committed batches.
const sparkStreamLog = "_spark_metadata"

const maxReportedFileCount = 10

var sparkBatchPattern = regexp.MustCompile(`^\d+(\.compact)?$`)

func isSparkStreamLog(entry fileEntry) bool {
	return entry.isDirectory && path.Base(entry.path) == sparkStreamLog
}

// rejectUncommittedFiles fails if one of entries is in the output of a Spark stream, but not in its log. A killed driver leaves
// such files, which Spark does not read. The log is among hiddenEntries, or above the partition directory that holds entries.
func (d *Dataset) rejectUncommittedFiles(ctx context.Context, files fileSystem, directory string, hiddenEntries, entries []fileEntry) error {
	for _, log := range hiddenEntries {
		if !isSparkStreamLog(log) {
			continue
		}
		if err := d.checkStreamLog(ctx, files, log.path, strings.TrimSuffix(log.path, sparkStreamLog), entries); err != nil {
			return err
		}
	}
	directory, err := files.getAbsolutePath(directory)
	for err == nil && getPartitionColumn(path.Base(directory)) != "" {
		directory = path.Dir(directory)
		err = d.checkStreamLog(ctx, files, path.Join(directory, sparkStreamLog), "", entries)
	}
	return err
}

// checkStreamLog checks the entries whose paths have outputPrefix. logDirectory need not exist or be readable.
func (d *Dataset) checkStreamLog(ctx context.Context, files fileSystem, logDirectory, outputPrefix string, entries []fileEntry) error {
	isCommitted, isCached := d.committedNamesByLog[files.formatPath(logDirectory)]
	if !isCached {
		_, err := files.getEntry(ctx, logDirectory)
		if err == nil {
			isCommitted, err = readCommittedNames(ctx, files, logDirectory)
		} else if isAbsentOrDenied(err) {
			err = nil
		}
		if err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
		d.committedNamesByLog[files.formatPath(logDirectory)] = isCommitted
	}
	if isCommitted == nil {
		return nil
	}
	var uncommitted []string
	for _, entry := range entries {
		if relativePath, isInOutput := strings.CutPrefix(entry.path, outputPrefix); isInOutput && !isCommitted[path.Base(entry.path)] {
			uncommitted = append(uncommitted, relativePath)
		}
	}
	if len(uncommitted) > 0 {
		return fmt.Errorf("%q does not list %d of the stream's files, such as %q, so their batch may be unfinished or aborted; "+
			"stop the stream and move them out of its directory, or pass the expected files by name",
			files.formatPath(logDirectory), len(uncommitted), uncommitted[:min(len(uncommitted), maxReportedFileCount)])
	}
	return nil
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
