package logstore

import (
	"maps"
	"slices"
	"time"
)

const (
	reclaimInterval = 200 * time.Millisecond
	// copyBatchSize bounds the time for which one frame of copies delays appends.
	copyBatchSize = 1 << 20
)

// shouldCopyForward decides whether to rewrite the oldest file's live records, which occupy
// oldestLiveBytes, in order to release the file. journal/wal-space-reclamation.md explains the ratios.
func shouldCopyForward(usage Usage, oldestLiveBytes int64) bool {
	// The newest full file is exempt: most of its entries are about to be truncated.
	olderBytes := (int64(usage.ActiveFile) - int64(usage.FirstFile) - 1) * usage.FileSize
	switch {
	case !hasSpaceForCopies(usage, oldestLiveBytes):
		return false
	case usage.SpareBytes == 0:
		return usage.FirstFile < usage.ActiveFile
	case olderBytes <= 0:
		return false
	case oldestLiveBytes <= usage.FileSize/64:
		return true
	case usage.FreeBytes < usage.DiskBytes:
		return olderBytes > usage.LiveBytes*3/2
	}
	return olderBytes > usage.LiveBytes*3
}

// shouldCopyOverdueFile waits until the active file is not overdue too, so that no record is copied twice. A full disk
// has space for such a file only after the release of oldestFile. That earlier copy leaves a spare file, because
// another process may take the released space.
func shouldCopyOverdueFile(usage Usage, oldestFile, overdueEnd uint32, oldestLiveBytes int64) bool {
	if overdueEnd <= usage.ActiveFile {
		return oldestFile < overdueEnd && hasSpaceForCopies(usage, oldestLiveBytes)
	}
	return oldestFile < usage.ActiveFile && usage.FreeBytes < usage.FileSize && hasSpaceForCopies(usage, oldestLiveBytes+usage.FileSize/2)
}

// hasSpaceForCopies reports whether copies of liveBytes leave as much space again, for the appends and the release that follow.
func hasSpaceForCopies(usage Usage, liveBytes int64) bool {
	return 2*liveBytes <= usage.SpareBytes+usage.ActiveFreeBytes
}

// AllowReclamation lets a store that has had no write since Open reclaim space. That raises the sync counter, so
// the disk must have passed its checks.
func (s *Store) AllowReclamation() { s.isReclamationAllowed.Store(true) }

// runReclaimer reclaims space from the first write after Open, or from AllowReclamation, until the store fails or closes.
func (s *Store) runReclaimer(recoveredSyncCounter uint64, retirements *retirementSchedule) {
	ticker := time.NewTicker(reclaimInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.Failed():
			return
		case <-ticker.C:
		}
		if s.GetIdentity().SyncCounter == recoveredSyncCounter && !s.isReclamationAllowed.Load() {
			continue
		}
		if err := s.reclaimSpace(retirements.advance(s)); err != nil {
			s.log.Fail(err)
		}
	}
}

// reclaimSpace releases files oldest first, so a record that removes or overwrites an entry
// outlives that entry's record. One call never copies its own copies. The files below overdueEnd
// are released however many live records they have.
func (s *Store) reclaimSpace(overdueEnd uint32) error {
	if s.GetUsage().ActiveFile < overdueEnd {
		if err := s.log.SkipActiveFile(); err != nil {
			return err
		}
	}
	for endFile := s.GetUsage().ActiveFile; ; {
		usage := s.GetUsage()
		oldestFile, oldestLiveBytes := s.findOldestLiveFile(usage.FirstFile, usage.ActiveFile)
		var err error
		switch {
		case oldestFile > usage.FirstFile:
			err = s.log.ReleaseFiles(oldestFile)
		case shouldCopyForward(usage, oldestLiveBytes) || shouldCopyOverdueFile(usage, oldestFile, overdueEnd, oldestLiveBytes):
			err = s.copyFileForward(oldestFile)
		default:
			return nil
		}
		if err != nil || oldestFile >= endFile {
			return err
		}
	}
}

// findOldestLiveFile returns the first file that has live records, or else activeFile. It drops the
// counters of the files before it, which can never gain a record.
func (s *Store) findOldestLiveFile(firstFile, activeFile uint32) (file uint32, liveBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for file = firstFile; file < activeFile && s.liveBytesByFile[file] == 0; file++ {
		delete(s.liveBytesByFile, file)
	}
	return file, s.liveBytesByFile[file]
}

// liveRecord is a snapshot or an entry that is being copied forward.
type liveRecord struct {
	group *Group
	index uint64
	slot  entrySlot
	body  []byte
}

func (s *Store) copyFileForward(file uint32) error {
	s.mutex.Lock()
	groups := slices.Collect(maps.Values(s.groupsByKey))
	s.mutex.Unlock()
	var batch []liveRecord
	var batchSize int
	for _, group := range groups {
		for _, record := range group.listRecordsInFile(file) {
			body, isStale, err := group.readBody(record.index, record.slot)
			if err != nil {
				return err
			}
			if isStale {
				continue
			}
			record.body = body
			batch = append(batch, record)
			if batchSize += getMaxSnapshotRecordsSize(body); batchSize >= copyBatchSize {
				if err := s.writeCopies(batch, batchSize); err != nil {
					return err
				}
				batch, batchSize = nil, 0
			}
		}
	}
	return s.writeCopies(batch, batchSize)
}

func (g *Group) listRecordsInFile(file uint32) []liveRecord {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	var records []liveRecord
	if g.snapshot.body.File == file {
		records = append(records, liveRecord{group: g, index: g.snapshotIndex, slot: g.snapshot})
	}
	for offset, slot := range g.entries.slots {
		if slot.body.File == file {
			records = append(records, liveRecord{group: g, index: g.entries.first + uint64(offset), slot: slot})
		}
	}
	return records
}

// writeCopies uses an exclusive frame, so that no overwrite or truncation can come between the
// check that a record is current and its copy.
func (s *Store) writeCopies(records []liveRecord, maxSize int) error {
	if len(records) == 0 {
		return nil
	}
	return s.log.AppendExclusive(maxSize, func(buffer []byte) []byte {
		var namedGroup *Group
		for _, record := range records {
			if record.group.isCurrent(record.index, record.slot) {
				// maxSize allows two records for each copy. A copied snapshot has two, and names its group.
				if record.group != namedGroup && !record.isSnapshot() {
					buffer = appendGroupIDRecord(buffer, record.group)
				}
				namedGroup = record.group
				buffer = record.appendCopy(buffer)
				s.copiedBytes.Add(int64(len(record.body)))
			}
		}
		return buffer
	})
}

func (r liveRecord) isSnapshot() bool {
	r.group.mutex.RLock()
	defer r.group.mutex.RUnlock()
	return r.index == r.group.snapshotIndex
}

func (r liveRecord) appendCopy(buffer []byte) []byte {
	g := r.group
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if r.index == g.snapshotIndex {
		return appendSnapshotRecords(buffer, kindTruncate, g, r.index, r.slot.term, r.body, g.hardState)
	}
	return appendBody(appendRecordHeader(buffer, kindCopiedEntry, g.key, r.index, r.slot.term), nil, r.body)
}
