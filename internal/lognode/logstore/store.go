// Package logstore keeps the logs of many Raft groups in one write-ahead log, so that one sync
// serves them all. Each group replica is a raft.Storage for use with AsyncStorageWrites.
//
// The WAL is the only copy of the entries; memory holds an index of their locations. Readers see
// only durable state, which is derived from the written records by the same code as in recovery.
package logstore

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
)

// ErrCorrupt means that data that was once durable is altered or missing.
var ErrCorrupt = wal.ErrCorrupt

// Identity lets a cluster recognize an empty, foreign or old disk.
type Identity = wal.Identity

// Config configures a Store. Only Directory is required; wal.Config describes the fields.
type Config struct {
	Directory      string
	FileSystem     wal.FileSystem
	FileSize       int64
	CacheBytes     int64
	BufferedWrites bool
	CommitInterval time.Duration
	Faults         *faults.Injector
	Logger         *slog.Logger
	// ErasureTime is the last argument of OnErased in an earlier process, or zero.
	ErasureTime time.Time
	// OnErased, if not nil, is called once no file holds an entry that was truncated before erasureTime.
	OnErased func(erasureTime time.Time)
}

// Usage describes the resources of a Store.
type Usage struct {
	wal.Usage
	// LiveBytes is the part of DiskBytes that holds current snapshots and entries.
	LiveBytes int64
	// EntryCount is the number of stored entries. Each occupies 24 bytes of memory.
	EntryCount int64
	// CopiedBytes is the size of the records copied forward since Open.
	CopiedBytes int64
}

// Store holds a node's Raft group replicas. Its methods may be called concurrently.
type Store struct {
	log       Log
	reclaimer sync.WaitGroup

	isReclamationAllowed atomic.Bool
	// overdueSince is nil unless the WAL has a file that is overdue for erasure.
	overdueSince atomic.Pointer[time.Time]

	liveBytes, entryCount, copiedBytes atomic.Int64

	metadata atomic.Pointer[nodeMetadata]
	// metadataGroup stores the node metadata as its snapshot, which is copied forward like any other.
	metadataGroup *Group
	// queuedMetadataVersion is accessed only by the encode functions of wal.Log.Append.
	queuedMetadataVersion uint64

	// membershipMutex orders the records of CreateGroup and DeleteGroup as it orders their changes
	// to groupsByID. It is acquired before mutex, and never by the writer goroutine.
	membershipMutex sync.Mutex
	groupsByID      map[shard.GroupID]*Group

	mutex sync.Mutex
	// groupsByKey also holds the groups whose deletion is queued but not durable.
	groupsByKey map[uint64]*Group
	// lastKey is at least every key in the WAL.
	lastKey         uint64
	liveBytesByFile map[uint32]int64
	isRecovering    bool
}

// Log is the write-ahead log under a Store. *wal.Log implements it and describes the methods.
type Log interface {
	Append(maxSize int, encode func(buffer []byte) []byte, done func(error))
	AppendExclusive(maxSize int, encode func(buffer []byte) []byte) error
	ReleaseFiles(firstFile uint32) error
	RetireFiles() uint32
	SkipActiveFile() error
	Sync() error
	Prefetch(count int, getSpan func(index int) wal.Span)
	Read(span wal.Span) ([]byte, error)
	GetIdentity() Identity
	SetClusterID(clusterID string) error
	GetUsage() wal.Usage
	Fail(err error)
	Failed() <-chan struct{}
	Err() error
	Close() error
}

// Recover returns the Store whose records openLog replays. Unlike Open, it starts no goroutine and reclaims no space.
func Recover(openLog func(wal.ApplyFunc) (Log, error)) (*Store, error) {
	s := &Store{groupsByID: map[shard.GroupID]*Group{}, groupsByKey: map[uint64]*Group{}, liveBytesByFile: map[uint32]int64{}, isRecovering: true}
	s.metadataGroup = &Group{store: s, key: metadataKey}
	s.groupsByKey[metadataKey] = s.metadataGroup
	var err error
	s.log, err = openLog(s.applyPayload)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(s.finishRecovery(), s.loadMetadata()); err != nil {
		return nil, errors.Join(err, s.log.Close())
	}
	return s, nil
}

// Open initializes config.Directory, or recovers the groups in it.
func Open(config Config) (*Store, error) {
	startTime := time.Now()
	s, err := Recover(func(apply wal.ApplyFunc) (Log, error) {
		return wal.Open(wal.Config{
			Directory:      config.Directory,
			FileSystem:     config.FileSystem,
			FileSize:       config.FileSize,
			CacheBytes:     config.CacheBytes,
			BufferedWrites: config.BufferedWrites,
			CommitInterval: config.CommitInterval,
			Faults:         config.Faults,
		}, apply)
	})
	if err != nil {
		return nil, err
	}
	syncCounter := s.GetIdentity().SyncCounter
	if config.Logger != nil {
		config.Logger.Info("opened the WAL", "group_count", len(s.groupsByID), "entry_count", s.entryCount.Load(),
			"live_bytes", s.liveBytes.Load(), "sync_counter", syncCounter, "duration", time.Since(startTime))
	}
	s.reclaimer.Go(func() { s.runReclaimer(syncCounter, newRetirementSchedule(config)) })
	return s, nil
}

// ListGroups returns the groups in ascending order of ID.
func (s *Store) ListGroups() []*Group {
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	return slices.SortedFunc(maps.Values(s.groupsByID), func(a, b *Group) int {
		return cmp.Or(cmp.Compare(a.id.Collection, b.id.Collection), cmp.Compare(a.id.Index, b.id.Index))
	})
}

// CreateGroup adds a replica whose log starts after initial, or is empty if initial is nil. The
// group is usable at once, and is durable before any later append completes. It atomically replaces
// an existing replica of the same group, as if by DeleteGroup.
func (s *Store) CreateGroup(id shard.GroupID, replicaID uint64, initial *pb.Snapshot) (*Group, error) {
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	if err := s.Err(); err != nil {
		return nil, err
	}
	metadata, body := initial.GetMetadata(), encodeSnapshot(initial)
	group := &Group{
		store: s, id: id, replicaID: replicaID,
		snapshotIndex: metadata.GetIndex(), snapshot: entrySlot{term: metadata.GetTerm()}, initialSnapshot: body,
	}
	s.mutex.Lock()
	s.lastKey++
	group.key = s.lastKey
	s.groupsByKey[group.key] = group
	s.mutex.Unlock()
	replaced := s.groupsByID[id]
	s.groupsByID[id] = group
	s.log.Append(maxRecordOverhead+getMaxSnapshotRecordsSize(body), func(buffer []byte) []byte {
		if replaced != nil {
			buffer = replaced.appendDeletion(buffer)
		}
		return group.appendQueuedSnapshot(buffer, kindReset, metadata, body)
	}, nil)
	return group, nil
}

// DeleteGroup queues the removal of group. Its ID is free at once, and later updates to it are ignored.
func (s *Store) DeleteGroup(group *Group) {
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	if s.groupsByID[group.id] != group {
		return
	}
	delete(s.groupsByID, group.id)
	s.log.Append(maxRecordOverhead, group.appendDeletion, nil)
}

// Sync waits until everything queued, the node metadata included, is durable and readable.
func (s *Store) Sync() error {
	metadata := s.metadata.Load()
	s.log.Append(getMaxSnapshotRecordsSize(metadata.data), func(buffer []byte) []byte { return s.appendMetadata(buffer, metadata) }, nil)
	return s.log.Sync()
}

// GetIdentity returns the disk's identity. Its sync counter does not change between Open and the
// first write, so restarts cannot make an old disk appear current.
func (s *Store) GetIdentity() Identity { return s.log.GetIdentity() }

// SetClusterID durably binds the disk to a cluster.
func (s *Store) SetClusterID(clusterID string) error { return s.log.SetClusterID(clusterID) }

// GetUsage performs no I/O.
func (s *Store) GetUsage() Usage {
	return Usage{Usage: s.log.GetUsage(), LiveBytes: s.liveBytes.Load(), EntryCount: s.entryCount.Load(), CopiedBytes: s.copiedBytes.Load()}
}

// Failed is closed when the store closes or a disk operation fails. No append succeeds afterwards.
func (s *Store) Failed() <-chan struct{} { return s.log.Failed() }

// Err returns the reason that Failed is closed, or nil.
func (s *Store) Err() error { return s.log.Err() }

// Close completes the queued appends and closes the WAL.
func (s *Store) Close() error {
	err := s.log.Close()
	s.reclaimer.Wait()
	return err
}
