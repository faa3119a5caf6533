package logentry

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// visitReadBytes is the size of one storage read of VisitStored.
const visitReadBytes = 1 << 20

// Visitor receives an entry and its records, if it has any.
type Visitor func(*raftpb.Entry, []Record) error

// DecodeBeforeVisit adapts visit to a source of undecoded entries.
func DecodeBeforeVisit(visit Visitor) func(*raftpb.Entry) error {
	return func(entry *raftpb.Entry) error {
		if !HoldsRecords(entry) {
			return visit(entry, nil)
		}
		_, records, err := Decode(entry.Data, nil)
		if err != nil {
			return err
		}
		return visit(entry, records)
	}
}

// VisitStored visits the entries from startIndex to the current end of the log.
func VisitStored(storage raft.Storage, startIndex uint64, visit Visitor) error {
	visitEntry := DecodeBeforeVisit(visit)
	lastIndex, err := storage.LastIndex()
	for err == nil && startIndex <= lastIndex {
		var entries []*raftpb.Entry
		entries, err = storage.Entries(startIndex, lastIndex+1, visitReadBytes)
		for index := 0; err == nil && index < len(entries); index++ {
			err = visitEntry(entries[index])
		}
		startIndex += uint64(len(entries))
	}
	return err
}
