package etcdserver

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// Contents is what one member has applied. It may lack the last entries of the member's log.
type Contents struct {
	Revision int64
	// AppliedIndex is at most the index of the last applied entry.
	AppliedIndex uint64
	// Pairs holds the keys that exist at Revision.
	Pairs   map[string]*mvccpb.KeyValue
	Members []*membership.Member
}

// ReadContents needs no quorum. It fails if the database is corrupt.
func (m *Member) ReadContents() (contents Contents, err error) {
	err = m.readDatabase(func(transaction backend.ReadTx, _ int64) (err error) {
		contents, err = decodeContents(transaction.UnsafeForEach)
		return err
	})
	m.ScrubDatabase()
	return contents, errors.Join(err, m.GetCorruption())
}

// ReadStoredContents is ReadContents for a stopped member. It does not need the member's log.
func ReadStoredContents(directory string, expected Checksum) (contents Contents, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer recoverFromPanic(directory, &err)
	path := datadir.ToBackendFileName(directory)
	if err := verifyDatabase(path, expected); err != nil {
		return contents, err
	}
	database, err := openDatabase(path)
	if err != nil {
		return contents, err
	}
	defer database.Close()
	err = database.View(func(transaction *bbolt.Tx) (err error) {
		contents, err = decodeContents(func(bucket backend.Bucket, visit func(key, value []byte) error) error {
			return transaction.Bucket(bucket.Name()).ForEach(visit)
		})
		return err
	})
	return contents, err
}

// decodeContents does not rely on the order of visitBucket, which returns etcd's buffered records apart from those of the file.
func decodeContents(visitBucket func(backend.Bucket, func(key, value []byte) error) error) (Contents, error) {
	contents, lastRevisions := Contents{Pairs: map[string]*mvccpb.KeyValue{}}, map[string]mvcc.Revision{}
	err := visitBucket(schema.Key, func(revisionKey, record []byte) error {
		pair, revision := &mvccpb.KeyValue{}, mvcc.BytesToRev(revisionKey)
		if err := proto.Unmarshal(record, pair); err != nil {
			return err
		}
		if key := string(pair.Key); revision.GreaterThan(lastRevisions[key]) {
			if lastRevisions[key], contents.Pairs[key] = revision, pair; mvcc.IsTombstone(revisionKey) {
				delete(contents.Pairs, key)
			}
		}
		contents.Revision = max(contents.Revision, revision.Main)
		return nil
	})
	indexErr := visitBucket(schema.Meta, func(key, value []byte) error {
		if bytes.Equal(key, schema.MetaConsistentIndexKeyName) && len(value) == 8 {
			contents.AppliedIndex = max(contents.AppliedIndex, binary.BigEndian.Uint64(value))
		}
		return nil
	})
	return contents, errors.Join(err, indexErr, visitBucket(schema.Members, func(_, record []byte) error {
		member := &membership.Member{}
		contents.Members = append(contents.Members, member)
		return json.Unmarshal(record, member)
	}))
}

// CreateCluster writes to the absent config.Directory the only member of a new etcd cluster, whose keys are pairs. There
// is at least one pair, and their ModRevision values are consecutive.
//
// etcd's own --force-new-cluster would keep the revision and the etcd cluster ID, so that a former member could not be told from a current one.
func CreateCluster(config Config, pairs []*mvccpb.KeyValue) (clusterID, memberID uint64, err error) {
	clusterID, memberID = rand.Uint64()|1, rand.Uint64()|1
	self := &membership.Member{ID: types.ID(memberID)}
	self.Name, self.PeerURLs, self.ClientURLs = config.Name, []string{config.GetPeerURL()}, []string{config.buildURLs(config.ClientAddress)[0].String()}
	// The log starts with a snapshot, so that a joining member receives the database instead of replaying the log.
	const firstIndex, firstTerm = 1, 1
	configuration := &raftpb.ConfState{Voters: []uint64{memberID}}
	for _, directory := range []string{config.Directory, datadir.ToMemberDir(config.Directory), datadir.ToSnapDir(config.Directory)} {
		if err := disk.CreateDirectory(directory); err != nil {
			return 0, 0, err
		}
	}
	if err := writeDatabase(config.Directory, self, configuration, pairs, firstIndex, firstTerm); err != nil {
		return 0, 0, fmt.Errorf("write the etcd database: %w", err)
	}
	identity, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: &memberID, ClusterID: &clusterID})
	if err != nil {
		return 0, 0, err
	}
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(config.Directory), identity)
	if err != nil {
		return 0, 0, fmt.Errorf("write the etcd log: %w", err)
	}
	err = errors.Join(
		log.SaveSnapshot(&walpb.Snapshot{Index: new(uint64(firstIndex)), Term: new(uint64(firstTerm)), ConfState: configuration}),
		log.Save(&raftpb.HardState{Term: new(uint64(firstTerm)), Commit: new(uint64(firstIndex))}, nil),
	)
	return clusterID, memberID, errors.Join(err, log.Close(), disk.SyncDirectory(datadir.ToSnapDir(config.Directory)))
}

func writeDatabase(directory string, self *membership.Member, configuration *raftpb.ConfState, pairs []*mvccpb.KeyValue, index, term uint64) (err error) {
	defer recoverFromPanic(directory, &err)
	logger := zap.NewNop().WithOptions(panicOnFatal)
	database := backend.NewDefaultBackend(logger, datadir.ToBackendFileName(directory))
	members := schema.NewMembershipBackend(logger, database)
	members.MustCreateBackendBuckets()
	members.MustSaveMemberToBackend(self)

	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	for _, bucket := range []backend.Bucket{schema.Meta, schema.Key, schema.Lease} {
		transaction.UnsafeCreateBucket(bucket)
	}
	schema.UnsafeUpdateConsistentIndex(transaction, index, term)
	schema.MustUnsafeSaveConfStateToBackend(logger, transaction, configuration)
	// The revisions before the first pair never existed here. verifyRevisions would otherwise visit each of them.
	mvcc.UnsafeSetScheduledCompact(transaction, pairs[0].ModRevision-1)
	mvcc.UnsafeSetFinishedCompact(transaction, pairs[0].ModRevision-1)
	for _, pair := range pairs {
		record, marshalErr := proto.Marshal(pair)
		err = errors.Join(err, marshalErr)
		transaction.UnsafeSeqPut(schema.Key, mvcc.RevToBytes(mvcc.Revision{Main: pair.ModRevision}, mvcc.NewRevBytes()), record)
	}
	transaction.Unlock()
	return errors.Join(err, database.Close())
}
