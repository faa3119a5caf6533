package membership

import (
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
)

// etcd panics on some corruptions that etcdserver.VerifyData does not find, and would do so at every start. A member therefore
// replaces its data after maxCrashedStartCount crashes in a row. Only a crash counts: a start that is killed, for example by a
// supervisor while it waits for a quorum, says nothing about the data. Counting kills can lose the metadata:
//
//  1. A is killed twice while it starts, and discards its intact disk.
//  2. A fails as a learner, which leaves the voters B and C.
//  3. B loses its disk, and C alone is no quorum.

const (
	// maxCrashedStartCount is the memberState.CrashedStartCount from which the data is suspect.
	maxCrashedStartCount = 2
	// crashReportFileName is in etcd's directory. It is empty unless the process crashed during its last start of etcd.
	crashReportFileName = "start-crash.txt"
)

// captureCrashReport makes the Go runtime copy the report of a panic or fatal error to directory, until stop is called.
// A directory that cannot be written is not the fault of its data, so that captures nothing.
func captureCrashReport(directory string) (stop func()) {
	if file, err := os.OpenFile(filepath.Join(directory, crashReportFileName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
		_ = debug.SetCrashOutput(file, debug.CrashOptions{}) // It duplicates the descriptor.
		file.Close()
	}
	return func() { _ = debug.SetCrashOutput(nil, debug.CrashOptions{}) }
}

// consumeCrashReport counts the crash of the previous start, if it had one.
func (f *stateFile) consumeCrashReport() error {
	path := filepath.Join(f.directory, crashReportFileName)
	if report, err := os.Stat(path); err != nil || report.Size() == 0 {
		return nil
	}
	return errors.Join(f.countCrashedStart(), os.Remove(path))
}

func (f *stateFile) countCrashedStart() error {
	_, err := f.updateState(func(state *memberState) { state.CrashedStartCount++ })
	return err
}
