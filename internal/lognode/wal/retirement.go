package wal

// RetireFiles excludes every existing file from recycling, which would keep its bytes. It returns the first file that is not retired.
func (l *Log) RetireFiles() uint32 {
	l.files.mutex.Lock()
	defer l.files.mutex.Unlock()
	// One more file may be in the middle of its renaming.
	l.files.firstRecyclable = l.files.getEndLocked() + 1
	return l.files.firstRecyclable
}

// SkipActiveFile continues the log in the next file, so that the active one can be released. It does nothing
// unless another spare file would remain, so it neither waits for one nor uses up the last one of a full disk.
func (l *Log) SkipActiveFile() error {
	return l.runTask(func(w *writer) error {
		if _, hasSpares := l.files.getFile(w.end.File + spareFileCount); !hasSpares {
			return nil
		}
		// Recovery requires a frame in every file before the active one.
		if w.end.Offset > 0 {
			if err := w.rollFile(); err != nil {
				return err
			}
		}
		return w.writeEmptyFrame()
	})
}
