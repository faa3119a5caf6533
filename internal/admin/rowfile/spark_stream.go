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

// rejectUncommittedFiles fails if one of entries is in the output of a Spark stream whose log is among hiddenEntries, but is not
// in that log. A killed driver leaves such files, which Spark does not read.
func rejectUncommittedFiles(ctx context.Context, files fileSystem, hiddenEntries, entries []fileEntry) error {
	for _, log := range hiddenEntries {
		if !log.isDirectory || path.Base(log.path) != sparkStreamLog {
			continue
		}
		isCommitted, err := readCommittedNames(ctx, files, log.path)
		if errors.Is(err, fs.ErrPermission) {
			continue
		} else if err != nil {
			return err
		}
		var uncommitted []string
		for _, entry := range entries {
			if relativePath, isInOutput := strings.CutPrefix(entry.path, strings.TrimSuffix(log.path, sparkStreamLog)); isInOutput && !isCommitted[path.Base(entry.path)] {
				uncommitted = append(uncommitted, relativePath)
			}
		}
		if len(uncommitted) > 0 {
			return fmt.Errorf("%q does not list %d of the stream's files, such as %q, so their batch may be unfinished or aborted; "+
				"stop the stream and move them out of its directory, or pass the expected files by name",
				files.formatPath(log.path), len(uncommitted), uncommitted[:min(len(uncommitted), maxReportedFileCount)])
		}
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
