package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const crashRoot = "/mount/objects"

var errProcessKilled = errors.New("process killed")

// crashableFileSystem is one process's view of a file system that can lose unsynced writes.
type crashableFileSystem struct {
	*vfs.MemFS
	name string
	// remainingSteps counts down to the process's crash, after which every call fails.
	remainingSteps int
	// skippedCall names a sync that does nothing, to show that the test detects its absence.
	skippedCall string
}

func (f *crashableFileSystem) runStep(call string, step func() error) error {
	if f.remainingSteps--; f.remainingSteps < 0 {
		return errProcessKilled
	}
	if call == f.skippedCall {
		return nil
	}
	return step()
}

func (f *crashableFileSystem) CreateTemporary(directory string) (temporaryFile, error) {
	if err := f.MakeDirectories(directory); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, fmt.Sprint(f.name, f.remainingSteps))
	file, err := f.Create(path, vfs.WriteCategoryUnspecified)
	return crashableFile{file, f, path}, err
}

func (f *crashableFileSystem) RemoveAbandoned(string) {}

func (f *crashableFileSystem) Link(oldPath, newPath string) error {
	return f.runStep("Link", func() error { return f.MemFS.Link(oldPath, newPath) })
}

func (f *crashableFileSystem) MakeDirectories(directory string) error {
	return f.runStep("MakeDirectories", func() error { return f.MkdirAll(directory, 0o750) })
}

func (f *crashableFileSystem) ReadDirectory(directory string) (entries []fs.DirEntry, err error) {
	names, err := f.List(directory)
	for _, name := range names {
		info, err := f.Stat(filepath.Join(directory, name))
		if err != nil {
			return nil, err
		}
		entries = append(entries, fs.FileInfoToDirEntry(info))
	}
	return entries, err
}

func (f *crashableFileSystem) SyncDirectory(directory string) error {
	file, err := f.OpenDir(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	return f.runStep("SyncDirectory", file.Sync)
}

type crashableFile struct {
	vfs.File
	fileSystem *crashableFileSystem
	path       string
}

func (f crashableFile) Name() string { return f.path }

// Write copies data, because MemFS overwrites its argument in race builds.
func (f crashableFile) Write(data []byte) (int, error) { return f.File.Write(bytes.Clone(data)) }

func (f crashableFile) Sync() error { return f.fileSystem.runStep("Sync", f.File.Sync) }

func (f crashableFile) Discard() {
	_ = f.Close()
	_ = f.fileSystem.runStep("Remove", func() error { return f.fileSystem.Remove(f.path) })
}

// simulatePowerLoss kills a writer after stepCount calls, lets a second process observe its objects,
// and cuts the power. It returns an error if an object is torn, or is absent although it was confirmed.
func simulatePowerLoss(t *testing.T, stepCount int, observer, skippedCall string, survivalPercent int) (writerFinished bool, err error) {
	disk, content := vfs.NewCrashableMem(), bytes.Repeat([]byte("0123456789"), 3000)
	keys, confirmed := []string{"a/b/1", "a/b/2", "a/c/3"}, map[string]bool{}
	writer := newDirectoryStore(crashRoot, &crashableFileSystem{disk, "writer", stepCount, skippedCall})
	second := newDirectoryStore(crashRoot, &crashableFileSystem{disk, "second", 1000, skippedCall})
	for _, key := range keys {
		writerFinished = CreateFromBytes(t.Context(), writer, key, content) == nil
		confirmed[key] = writerFinished
	}
	for _, key := range keys {
		switch observer {
		case "create":
			if err := CreateFromBytes(t.Context(), second, key, content); err != nil {
				require.ErrorIs(t, err, ErrExists)
			}
			confirmed[key] = true
		case "list":
			listed, err := second.List(t.Context(), filepath.Dir(key)+"/")
			require.NoError(t, err)
			for _, listedKey := range listed {
				confirmed[listedKey] = true
			}
		}
	}
	recovered := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survivalPercent, RNG: rand.New(rand.NewPCG(1, uint64(stepCount)))})
	for _, key := range keys {
		data, err := recovered.UnsafeGetFileDataBuffer(filepath.Join(crashRoot, key))
		if (err == nil || confirmed[key]) && !bytes.Equal(data, content) {
			return writerFinished, fmt.Errorf("%s is lost or torn after %d steps and observer %q", key, stepCount, observer)
		}
	}
	return writerFinished, nil
}

func simulateEveryPowerLoss(t *testing.T, skippedCall string) (err error) {
	for stepCount, writerFinished := 0, false; !writerFinished; stepCount++ {
		for _, observer := range []string{"none", "create", "list"} {
			for survivalPercent := 0; survivalPercent < 100; survivalPercent += 10 {
				if writerFinished, err = simulatePowerLoss(t, stepCount, observer, skippedCall, survivalPercent); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func TestConfirmedObjectsSurvivePowerLoss(t *testing.T) {
	require.NoError(t, simulateEveryPowerLoss(t, ""))
}

func TestPowerLossSimulationDetectsMissingSyncs(t *testing.T) {
	require.ErrorContains(t, simulateEveryPowerLoss(t, "Sync"), "lost or torn")
	require.ErrorContains(t, simulateEveryPowerLoss(t, "SyncDirectory"), "lost or torn")
}
