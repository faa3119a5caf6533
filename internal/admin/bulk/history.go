package bulk

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

// The cluster's import history names the last run that has written from each input, and each run's checkpoint names the runs
// that it continues. An import therefore finds every earlier row of its inputs, or knows that a checkpoint is missing.
//
// Invariant: a run is in the history before its first insert.

const (
	// baselineTimeout bounds the wait for the baseline of an import.
	baselineTimeout = 10 * time.Second
	skipRowsRemedy  = "pass --skip-rows with the number of rows at the start of the input that were written, or 0 to write every row"
)

var errImportRunning = errors.New("another import of this input is running on this machine; repeat the command after it has ended")

// earlierRun is a run whose checkpoint an import reads.
type earlierRun struct {
	runHeader
	path string
	// isProven means that the run has written to this very collection, from one of the import's paths, and that the cluster confirms
	// it. Otherwise its rows may be missing, as after a restore, or may only look like those of the import.
	isProven bool
}

// localRun is a line of the local copy of a collection's history. That copy serves if the cluster keeps none, or has lost a run.
type localRun struct {
	Name  string   `json:"name"`
	Paths []uint64 `json:"paths"`
}

func (i *importer) keepsCheckpoint() bool {
	return i.options.CheckpointDirectory != "" || i.options.CheckpointErr != nil
}

func (i *importer) readHistory(ctx context.Context) (*veclogv1.ImportHistory, error) {
	return i.target.GetImportHistory(ctx, &veclogv1.GetImportHistoryRequest{Collection: i.collection.Name, ExpectedId: i.collection.ID})
}

// startPrefetch computes the fingerprints and reads the history while the import stores its record.
func (i *importer) startPrefetch(ctx context.Context) {
	if !i.keepsCheckpoint() {
		return
	}
	getFingerprints := sync.OnceValues(func() (rowfile.Fingerprints, error) { return i.dataset.ComputeFingerprints(ctx) })
	getHistory := sync.OnceValues(func() (*veclogv1.ImportHistory, error) { return i.readHistory(ctx) })
	i.getFingerprints, i.getHistory = getFingerprints, getHistory
	go func() { _, _ = getFingerprints() }()
	go func() { _, _ = getHistory() }()
}

// startCheckpoint must follow the fence of interrupted imports, after which their batches can no longer commit.
func (i *importer) startCheckpoint(ctx context.Context) (err error) {
	if !i.keepsCheckpoint() {
		return nil
	}
	if i.fingerprints, err = i.getFingerprints(); err != nil || len(i.fingerprints.Paths) == 0 {
		return err
	}
	history, err := i.getHistory()
	if i.hasMetOtherImports {
		// One of them may have added its run while this import waited for it.
		history, err = i.readHistory(ctx)
	}
	if err != nil && status.Code(err) != codes.Unimplemented {
		return fmt.Errorf("read the import history: %w", err)
	}
	i.header = runHeader{
		CollectionID: i.collection.ID, StartTime: time.Now().UTC(), IsInHistory: err == nil, Condition: i.options.Condition,
		Conversion: i.dataset.HashConversion(), TombstoneRetention: i.collection.TombstoneRetention,
	}
	fingerprints := slices.Concat(i.fingerprints.Paths, i.fingerprints.Contents)
	i.header.FingerprintsHash = xxhash.Sum64(cast.Slice[byte](fingerprints))
	run := &veclogv1.ImportRun{Id: 1 + rand.Uint64N(math.MaxUint64), Sequence: 1, Fingerprints: fingerprints[:min(len(fingerprints), limits.MaxImportFingerprintCount)]}
	skipsRows := i.options.SkipRowCount != nil
	if runs := history.GetRuns(); skipsRows {
		// The run replaces all earlier ones, so none conflicts with it. The cluster assigns the stored sequence.
		run.Sequence = math.MaxUint64
	} else if len(runs) > 0 {
		run.Sequence = runs[len(runs)-1].Sequence + 1
	}
	if err = i.options.CheckpointErr; err == nil {
		i.checkpoint, err = createCheckpoint(i.options.CheckpointDirectory, run.Id)
	}
	switch i.unregisteredRun = run; {
	case err != nil && skipsRows:
		i.options.ReportNotice(fmt.Sprintf("This import keeps no checkpoint: %v", err))
		return nil
	case err != nil:
		return fmt.Errorf("open the checkpoint: %w; without it a repeated import would undo later deletes and updates, "+
			"so set XDG_CACHE_HOME (HOME on macOS) to a writable directory, or pass --skip-rows 0 to write every row", err)
	}
	if err := i.continueEarlierRuns(ctx, history); err != nil {
		return err
	}
	if err := appendLine(i.checkpoint.file, checkpointRecord{Run: &i.header}); err != nil {
		return err
	}
	return i.adoptEarlierRows()
}

// countRowsIfPossible returns the zero value after an error, because an import needs no query node.
func (i *importer) countRowsIfPossible(ctx context.Context) client.CountResult {
	ctx, cancel := context.WithTimeout(ctx, baselineTimeout)
	defer cancel()
	count, _ := i.countRows(ctx)
	return count
}

// recordBaseline precedes the first insert. Without a count, the baseline is that of a new collection.
func (i *importer) recordBaseline(ctx context.Context) error {
	if i.checkpoint == nil {
		return nil
	}
	return appendLine(i.checkpoint.file, checkpointRecord{Start: new(i.countRowsIfPossible(ctx))})
}

// continueEarlierRuns compares the input with the earlier runs that have written from it, unless --skip-rows replaces them.
func (i *importer) continueEarlierRuns(ctx context.Context, history *veclogv1.ImportHistory) (err error) {
	pathNames, contentNames := findRunNames(history, i.fingerprints.Paths), findRunNames(history, i.fingerprints.Contents)
	if i.localNames, err = i.findLocalRunNames(); err != nil {
		return fmt.Errorf("read the checkpoint directory: %w", err)
	}
	names := slices.Concat(pathNames, contentNames, i.localNames)
	switch {
	case slices.ContainsFunc(names, func(name string) bool { return isCheckpointLocked(filepath.Join(i.options.CheckpointDirectory, name)) }):
		return errImportRunning
	case len(names) == 0 || i.options.SkipRowCount != nil:
		return nil
	case i.dataset.HasPipe():
		return errors.New("a file of this input was imported before, and an input with a pipe cannot be compared with that import; " +
			"import the pipe by itself, or " + skipRowsRemedy)
	}
	runs, err := i.readEarlierRuns(pathNames, contentNames)
	if err != nil {
		return fmt.Errorf("the collection has received this input before, but the checkpoint of that import is unavailable: %w; writing its rows "+
			"again would undo later deletes and updates, so repeat the command with that import's cache directory, or %s", err, skipRowsRemedy)
	}
	names = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool { return runs[name] == nil })
	for _, name := range names {
		run := runs[name]
		if len(names) > 1 || !run.isProven || run.FingerprintsHash != i.header.FingerprintsHash || run.IsInHistory != i.header.IsInHistory {
			i.hasUnrecordedInput = true
		}
		if run.isProven {
			i.header.Parents = append(i.header.Parents, name)
		} else {
			i.header.UnprovenParents = append(i.header.UnprovenParents, name)
		}
		if !i.header.StartTime.After(run.StartTime) {
			i.header.StartTime = run.StartTime.Add(time.Nanosecond)
		}
	}
	return i.compareInput(ctx, slices.SortedFunc(maps.Values(runs), func(a, b *earlierRun) int {
		return cmp.Or(compareBools(b.hasEarlierFormat(), a.hasEarlierFormat()), a.StartTime.Compare(b.StartTime), strings.Compare(a.path, b.path))
	}))
}

// findRunNames returns the checkpoint names of the runs in history that have one of fingerprints.
func findRunNames(history *veclogv1.ImportHistory, fingerprints []uint64) (names []string) {
	sorted := slices.Sorted(slices.Values(fingerprints))
	for _, run := range history.GetRuns() {
		if slices.ContainsFunc(run.Fingerprints, func(fingerprint uint64) bool {
			_, isFound := slices.BinarySearch(sorted, fingerprint)
			return isFound
		}) {
			names = append(names, formatCheckpointName(run.Id))
		}
	}
	return names
}

// findLocalRunNames returns the checkpoint names of this machine's last runs with the import's paths. Without any, it returns
// those of a possible source of the collection: only a collection with a write state can have been the target of a mirror.
func (i *importer) findLocalRunNames() ([]string, error) {
	names, err := i.findLocalRunNamesOf(i.collection.ID)
	if err != nil || len(names) > 0 || i.collection.WriteState.Epoch == 0 {
		return names, err
	}
	entries, err := os.ReadDir(i.options.CheckpointDirectory)
	isVisited := map[string]bool{}
	for _, entry := range entries {
		if collectionID, _, hasID := strings.Cut(entry.Name(), "-"); hasID && !isVisited[collectionID] {
			otherNames, otherErr := i.findLocalRunNamesOf(collectionID)
			names, err, isVisited[collectionID] = append(names, otherNames...), cmp.Or(err, otherErr), true
		}
	}
	return names, err
}

func (i *importer) getLocalHistoryPath(collectionID string) string {
	return filepath.Join(i.options.CheckpointDirectory, collectionID+"-history")
}

func (i *importer) findLocalRunNamesOf(collectionID string) (names []string, err error) {
	namesByPath := map[uint64]string{}
	for _, fingerprint := range i.fingerprints.Paths {
		namesByPath[fingerprint] = ""
	}
	err = readLines(i.getLocalHistoryPath(collectionID), func(line []byte) bool {
		var run localRun
		if json.Unmarshal(line, &run) == nil {
			for _, fingerprint := range run.Paths {
				if _, isInput := namesByPath[fingerprint]; isInput {
					namesByPath[fingerprint] = run.Name
				}
			}
		}
		return true
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	isListedInode := map[uint64]bool{}
	for _, input := range i.dataset.Inputs {
		// Release 7578b9bf gave one checkpoint a hard link for each of its inputs.
		name := collectionID + "-" + input.ID + ".jsonl"
		var stat syscall.Stat_t
		if namesByPath[input.Fingerprint] != "" || syscall.Stat(filepath.Join(i.options.CheckpointDirectory, name), &stat) != nil {
			continue
		}
		if !isListedInode[stat.Ino] {
			namesByPath[input.Fingerprint], isListedInode[stat.Ino] = name, true
		}
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(maps.Values(namesByPath))), func(name string) bool { return name == "" }), nil
}

// readEarlierRuns returns, by checkpoint name, the runs that the history has for the import's paths and contents, the local runs,
// and the ancestors of all those.
func (i *importer) readEarlierRuns(pathNames, contentNames []string) (map[string]*earlierRun, error) {
	runs := map[string]*earlierRun{}
	var addRuns func(names []string, isProven bool) error
	addRuns = func(names []string, isProven bool) error {
		for _, name := range names {
			if known := runs[name]; known != nil && (known.isProven || !isProven || known.CollectionID != i.collection.ID) {
				continue
			}
			run := &earlierRun{path: filepath.Join(i.options.CheckpointDirectory, filepath.Base(name))}
			if err := run.readHeader(); err != nil {
				return err
			}
			runs[name], run.isProven = run, isProven && run.CollectionID == i.collection.ID
			if err := errors.Join(addRuns(run.Parents, run.isProven), addRuns(run.UnprovenParents, false)); err != nil {
				return err
			}
		}
		return nil
	}
	if err := cmp.Or(addRuns(pathNames, true), addRuns(i.localNames, false)); err != nil {
		return nil, err
	}
	// If those do not lead to a run with exactly the import's paths and contents, --skip-rows has replaced it for each path.
	isReplaced := func(name string) bool {
		run := earlierRun{path: filepath.Join(i.options.CheckpointDirectory, name)}
		return run.readHeader() == nil && run.FingerprintsHash == i.header.FingerprintsHash
	}
	pathRuns := slices.Collect(maps.Values(runs))
	if err := addRuns(slices.DeleteFunc(slices.Clone(contentNames), isReplaced), false); err != nil {
		return nil, err
	}
	runsWithoutReplaced := maps.Clone(runs)
	if err := addRuns(contentNames, false); err != nil {
		return nil, err
	}
	replacedRuns := maps.Clone(runs)
	maps.DeleteFunc(replacedRuns, func(name string, _ *earlierRun) bool { return runsWithoutReplaced[name] != nil })
	// The import continues an interrupted rewrite only if that has sent no other rows. Otherwise the replaced runs stay, unproven.
	if len(replacedRuns) > 0 {
		isRewrite, err := containsSentRows(slices.Collect(maps.Values(replacedRuns)), pathRuns, i.collection.ShardCount)
		if err != nil {
			return nil, err
		}
		if isRewrite {
			runs = runsWithoutReplaced
		}
	}
	// The cluster cannot confirm a run from before it kept a history.
	return runs, addRuns(slices.DeleteFunc(slices.Clone(i.localNames), func(name string) bool { return runs[name].IsInHistory }), true)
}

// registerRun adds the run to the history. It fails if another run with one of its inputs has been added since
// the import read the history.
func (i *importer) registerRun(ctx context.Context) error {
	run := i.unregisteredRun
	i.unregisteredRun = nil
	if i.header.IsInHistory {
		if err := i.target.UpdateImportHistory(ctx, &veclogv1.UpdateImportHistoryRequest{
			Collection: i.collection.Name, ExpectedId: i.collection.ID, Update: &veclogv1.UpdateImportHistoryRequest_AddedRun{AddedRun: run},
		}); err != nil {
			return fmt.Errorf("add the import to the import history: %w", err)
		}
	}
	if i.checkpoint == nil {
		return nil
	}
	file, err := os.OpenFile(i.getLocalHistoryPath(i.collection.ID), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	line := localRun{formatCheckpointName(run.Id), i.fingerprints.Paths}
	if i.header.IsInHistory {
		return appendLine(file, line)
	}
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_EX) // It fails only if the file system has no locks.
	if names, err := i.findLocalRunNames(); err != nil || !slices.Equal(names, i.localNames) {
		return cmp.Or(err, errImportRunning)
	}
	return cmp.Or(appendLine(file, line), file.Sync())
}

// closeCheckpoint removes the checkpoint of a run that has had nothing to record.
func (i *importer) closeCheckpoint() {
	if i.checkpoint == nil {
		return
	}
	if i.unregisteredRun != nil {
		_ = os.Remove(i.checkpoint.file.Name()) // Nothing refers to the file.
	}
	_ = i.checkpoint.file.Close() // A lost acknowledgement only costs the next import a lookup.
}
