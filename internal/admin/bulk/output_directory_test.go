package bulk

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

func exportRows(t *testing.T, source *batchExporter, location string, reportProgress func(Progress)) error {
	return exportWithHeartbeats(t, source, location, 10*time.Millisecond, reportProgress)
}

func exportWithHeartbeats(t *testing.T, source *batchExporter, location string, interval time.Duration, reportProgress func(Progress)) error {
	_, err := Export(t.Context(), source, testCollection, location, ExportOptions{
		MaxPartSize: 20, ReportProgress: reportProgress, ReportRetry: func(error) {}, heartbeatInterval: interval,
	})
	return err
}

func requireImportedRowCount(t *testing.T, location string, expected int) {
	t.Helper()
	inserter, err := importInputs(t, ImportOptions{}, location)
	require.NoError(t, err)
	require.Len(t, inserter.components, expected)
	require.Equal(t, expected, inserter.writeCount)
}

func TestRepeatedExportReplacesOnlyAnUnfinishedOne(t *testing.T) {
	forEachRoot(t, func(t *testing.T, root inputRoot) {
		location := root.getLocation("output/")
		require.ErrorIs(t, exportRows(t, &batchExporter{batchCount: 30, err: os.ErrClosed}, location, func(Progress) {}), os.ErrClosed)
		root.writeFile("output/.part-00009.parquet123456", "the temporary file of a killed export")
		root.writeFile("output/.veclog-123456", "a spool file that was not yet unlinked")
		require.NoError(t, exportRows(t, &batchExporter{batchCount: 4}, location, func(Progress) {}))
		requireImportedRowCount(t, location, 8)

		for directory, paths := range map[string][]string{
			"spark/": {"_temporary/0", "part-00000.parquet"}, "mixed/": {"_temporary", "notes.txt"},
			"copy/": {"_temporary", "part-00000.parquet.bak"}, "chapter/": {"_temporary", "part-1.docx"}, "notes/": {"_temporary", "_export-notes.txt"},
		} {
			for _, path := range paths {
				root.writeFile(directory+path, "content")
			}
			require.ErrorContains(t, exportRows(t, &batchExporter{}, root.getLocation(directory), func(Progress) {}), "already holds")
		}
	})
}

func TestRunningExportKeepsItsDirectory(t *testing.T) {
	forEachRoot(t, func(t *testing.T, root inputRoot) {
		location := root.getLocation("output/")
		require.NoError(t, exportRows(t, &batchExporter{batchCount: 30}, location, func(progress Progress) {
			if progress.RowCount == 1 {
				require.ErrorContains(t, exportWithHeartbeats(t, &batchExporter{batchCount: 4}, location, time.Second, func(Progress) {}), "another export is writing")
			}
		}))
		requireImportedRowCount(t, location, 60)
	})
}

func TestPausedExportFailsWhenAnotherTakesItsDirectory(t *testing.T) {
	forEachRoot(t, func(t *testing.T, root inputRoot) {
		location := root.getLocation("output/")
		require.ErrorContains(t, exportWithHeartbeats(t, &batchExporter{batchCount: 30}, location, time.Hour, func(progress Progress) {
			if progress.RowCount == 2 {
				// The files of the first export may still be appearing.
				require.Eventually(t, func() bool {
					return exportRows(t, &batchExporter{batchCount: 4}, location, func(Progress) {}) == nil
				}, time.Minute, time.Millisecond)
			}
		}), "another export has taken the destination")
		requireImportedRowCount(t, location, 8)

		require.ErrorContains(t, exportRows(t, &batchExporter{batchCount: 1}, root.getLocation("late/"), func(progress Progress) {
			if progress.RowCount == 1 {
				root.writeFile("late/part-00009.parquet", "the late upload of an earlier owner")
			}
		}), "holds 2 parts, expected 1")
	})
}

func TestExportAndImportSurviveStoreFaults(t *testing.T) {
	server := s3test.StartFaultyServer(t)
	server.SetRandomFaults(0.3)
	for _, path := range []string{"parts/", "one.jsonl", "one.parquet"} {
		require.NoError(t, exportRows(t, &batchExporter{batchCount: 10}, server.GetURL(path), func(Progress) {}))
		requireImportedRowCount(t, server.GetURL(path), 20)
	}
	for _, fault := range []s3test.Fault{s3test.SlowDown, s3test.LostResponse, s3test.BrokenBody} {
		require.Positive(t, server.CountRequests(fault))
	}
}

func TestExportReplacesOnlyARegularFile(t *testing.T) {
	directory := t.TempDir()
	writeFile(t, directory+"/target.jsonl", formatLine("old", 0))
	require.NoError(t, os.Symlink("target.jsonl", directory+"/link.jsonl"))
	require.NoError(t, exportRows(t, &batchExporter{batchCount: 1}, directory+"/link.jsonl", func(Progress) {}))
	requireImportedRowCount(t, directory+"/target.jsonl", 2)

	require.NoError(t, syscall.Mkfifo(directory+"/pipe.jsonl", 0o600))
	require.ErrorContains(t, exportRows(t, &batchExporter{}, directory+"/pipe.jsonl", func(Progress) {}), "expected a regular file")
}

func TestEmptyCompressedExportImports(t *testing.T) {
	for _, name := range []string{"/rows.jsonl.gz", "/rows.jsonl.zst"} {
		location := t.TempDir() + name
		require.NoError(t, exportRows(t, &batchExporter{}, location, func(Progress) {}))
		requireImportedRowCount(t, location, 0)
	}
}

// Polars and DuckDB read every file of a directory that is not empty.
func TestExportMarkersAreEmpty(t *testing.T) {
	directory := t.TempDir() + "/"
	require.NoError(t, exportRows(t, &batchExporter{batchCount: 4}, directory, func(Progress) {}))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.FileExists(t, directory+successMarker)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		require.Equal(t, strings.HasSuffix(entry.Name(), "parquet"), info.Size() > 0, entry.Name())
	}
}

func TestExportDoesNotReplaceTheFileOfADescriptor(t *testing.T) {
	directory := t.TempDir()
	writeFile(t, directory+"/all.jsonl", formatLine("earlier", 0))
	file, err := os.OpenFile(directory+"/all.jsonl", os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, os.Symlink(fmt.Sprint("/dev/fd/", file.Fd()), directory+"/link.jsonl"))
	require.ErrorContains(t, exportRows(t, &batchExporter{batchCount: 1}, directory+"/link.jsonl", func(Progress) {}), "is a file descriptor")
	requireImportedRowCount(t, directory+"/all.jsonl", 1)
}

func TestExportCreatesTheTargetOfADanglingLink(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Symlink("target.jsonl", directory+"/link.jsonl"))
	require.NoError(t, exportRows(t, &batchExporter{batchCount: 1}, directory+"/link.jsonl", func(Progress) {}))
	requireImportedRowCount(t, directory+"/target.jsonl", 2)
}
