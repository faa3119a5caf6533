package etcdserver

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// HasData reports whether directory holds the log of a member.
func HasData(directory string) bool {
	return wal.Exist(datadir.ToWALDir(directory))
}

// CheckSpaceForCopy fails unless a new member fits beside the one in directory: two log segments, a snapshot and a database.
func CheckSpaceForCopy(directory string) error {
	requiredBytes := 2 * wal.SegmentSizeBytes
	if database, err := os.Stat(datadir.ToBackendFileName(directory)); err == nil {
		requiredBytes += 2 * database.Size()
	}
	space, err := disk.GetSpace(directory)
	if err == nil && space.FreeBytes < requiredBytes {
		return fmt.Errorf("the volume of %s has %d free bytes, expected at least %d", directory, space.FreeBytes, requiredBytes)
	}
	return err
}

// VerifyData reads a stopped member's log and database, on which etcd would panic if they were corrupt,
// and returns the last log entry. A corrupt value passes if expected does not cover it.
func VerifyData(directory string, expected Checksum) (lastEntry *metapb.RaftEntryID, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer recoverFromPanic(directory, &err)
	if err := verifyDatabase(datadir.ToBackendFileName(directory), expected); err != nil {
		return nil, fmt.Errorf("etcd database in %s: %w", directory, err)
	}
	if lastEntry, err = ReadLastEntry(directory); err != nil {
		return nil, fmt.Errorf("etcd log in %s: %w", directory, err)
	}
	return lastEntry, nil
}

// recoverFromPanic must be deferred. etcd and bbolt panic on corrupt data and on a failed write.
func recoverFromPanic(directory string, err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("etcd data in %s: %v", directory, cause)
	}
}

// ReadLastEntry reads the whole log of a stopped or running member.
func ReadLastEntry(directory string) (*metapb.RaftEntryID, error) {
	walDirectory := datadir.ToWALDir(directory)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDirectory)
	if err != nil {
		return nil, err
	}
	if len(snapshots) == 0 {
		return nil, errors.New("no snapshot record")
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), walDirectory, snapshot)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	if len(entries) == 0 {
		return &metapb.RaftEntryID{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}, err
	}
	last := entries[len(entries)-1]
	return &metapb.RaftEntryID{Term: last.GetTerm(), Index: last.GetIndex()}, err
}

// ReadRemovedMemberIDs returns the members whose removal a stopped member has applied. Call VerifyData first.
func ReadRemovedMemberIDs(directory string) (ids []uint64, err error) {
	database, err := openDatabase(datadir.ToBackendFileName(directory))
	if err != nil {
		return nil, err
	}
	defer database.Close()
	err = database.View(func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(schema.MembersRemoved.Name())
		if bucket == nil {
			return nil
		}
		return bucket.ForEach(func(key, _ []byte) error {
			id, err := strconv.ParseUint(string(key), 16, 64)
			ids = append(ids, id)
			return err
		})
	})
	return ids, err
}

// CheckMembersAndLeases fails unless a stopped member has a record of each member ID of peerURLs with that URL, and of the lease
// of each key, and has compacted no future revision. No checksum covers those records. Call VerifyData first.
func CheckMembersAndLeases(directory string, peerURLs map[uint64]string) error {
	database, err := openDatabase(datadir.ToBackendFileName(directory))
	if err != nil {
		return err
	}
	defer database.Close()
	return database.View(func(transaction *bbolt.Tx) error {
		meta, members := transaction.Bucket(schema.Meta.Name()), transaction.Bucket(schema.Members.Name())
		leases, keys := transaction.Bucket(schema.Lease.Name()), transaction.Bucket(schema.Key.Name())
		if meta == nil || members == nil || leases == nil || keys == nil {
			return errors.New("the etcd database lacks a bucket")
		}
		for id, peerURL := range peerURLs {
			var member membership.Member
			if json.Unmarshal(members.Get(schema.BackendMemberKey(types.ID(id))), &member) != nil || uint64(member.ID) != id || !slices.Contains(member.PeerURLs, peerURL) {
				return fmt.Errorf("the etcd database lacks member %x at %s", id, peerURL)
			}
		}
		var tracker checksumTracker
		if err := keys.ForEach(tracker.addRecord); err != nil {
			return err
		}
		for _, key := range [][]byte{schema.ScheduledCompactKeyName, schema.FinishedCompactKeyName} {
			if compacted := meta.Get(key); compacted != nil && (len(compacted) < 8 || binary.BigEndian.Uint64(compacted) > uint64(max(1, tracker.checksum.Revision))) {
				return fmt.Errorf("the etcd database has compacted revision 0x%.8x, but its last record has 0x%x", compacted, tracker.checksum.Revision)
			}
		}
		for key, digest := range tracker.digests {
			var lease leasepb.Lease
			if id := digest.pair.lease; id != 0 && (proto.Unmarshal(leases.Get(binary.BigEndian.AppendUint64(nil, uint64(id))), &lease) != nil || lease.ID != id) {
				return fmt.Errorf("the etcd database lacks lease %x of key %q", id, key)
			}
		}
		return nil
	})
}

func openDatabase(path string) (*bbolt.DB, error) {
	return bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: 10 * time.Second})
}

// verifyDatabase visits every page on the calling goroutine. bbolt's own check panics on another one.
func verifyDatabase(path string, expected Checksum) error {
	database, err := openDatabase(path)
	if err != nil {
		return err
	}
	defer database.Close()
	return database.View(func(transaction *bbolt.Tx) error {
		if err := verifyChecksum(transaction, expected); err != nil {
			return err
		}
		return transaction.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			var previousKey []byte
			return bucket.ForEach(func(key, _ []byte) error {
				if bytes.Compare(previousKey, key) >= 0 {
					return fmt.Errorf("the keys of bucket %.64q are out of order", name)
				}
				previousKey = key
				return nil
			})
		})
	})
}
