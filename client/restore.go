package client

import (
	"bufio"
	"context"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// uploadPartSize is the limit on the data of one message of an upload.
const uploadPartSize = 512 << 10

// ObjectTransfer holds the calls with which `veclog backup` and `veclog restore` move stored objects. veclog.proto
// describes their messages. Applications do not need them.
type ObjectTransfer struct{ client *Client }

// GetObjectTransfer returns the calls for stored objects.
func (c *Client) GetObjectTransfer() ObjectTransfer { return ObjectTransfer{c} }

// ReadSnapshotObject returns a range or the size of an object.
func (t ObjectTransfer) ReadSnapshotObject(ctx context.Context, request *veclogv1.ReadSnapshotObjectRequest) (*veclogv1.ReadSnapshotObjectResponse, error) {
	return invokeMethod(ctx, t.client, veclogv1.VeclogClient.ReadSnapshotObject, request)
}

// RecordBackupTarget reports whether the cluster knew the location as a target of its backups, and records it unless CheckOnly is set.
func (t ObjectTransfer) RecordBackupTarget(ctx context.Context, request *veclogv1.RecordBackupTargetRequest) (wasRecorded bool, err error) {
	response, err := invokeMethod(ctx, t.client, veclogv1.VeclogClient.RecordBackupTarget, request)
	return response.GetWasRecorded(), err
}

// GetRestoreState returns the sources of the restores under a collection name.
func (t ObjectTransfer) GetRestoreState(ctx context.Context, name string) (*veclogv1.RestoreState, error) {
	return invokeMethod(ctx, t.client, veclogv1.VeclogClient.GetRestoreState, &veclogv1.GetRestoreStateRequest{Name: name})
}

// BeginRestore begins or continues a restore.
func (t ObjectTransfer) BeginRestore(ctx context.Context, request *veclogv1.BeginRestoreRequest) (*veclogv1.BeginRestoreResponse, error) {
	return invokeChange(ctx, t.client, veclogv1.VeclogClient.BeginRestore, request)
}

// CommitRestoreShard stores the manifest of a shard whose segments are uploaded.
func (t ObjectTransfer) CommitRestoreShard(ctx context.Context, request *veclogv1.CommitRestoreShardRequest) error {
	_, err := invokeMethod(ctx, t.client, veclogv1.VeclogClient.CommitRestoreShard, request)
	return err
}

// CompleteRestore publishes a collection whose shards are all committed.
func (t ObjectTransfer) CompleteRestore(ctx context.Context, collectionID uint64) error {
	_, err := invokeMethod(ctx, t.client, veclogv1.VeclogClient.CompleteRestore, &veclogv1.CompleteRestoreRequest{CollectionId: collectionID})
	return err
}

// ReplaceEmptyCollection is CompleteRestore in place of the collection replacedID. It fails with ErrConflict if that has ever been written.
func (t ObjectTransfer) ReplaceEmptyCollection(ctx context.Context, collectionID, replacedID uint64) error {
	_, err := invokeMethod(ctx, t.client, veclogv1.VeclogClient.CompleteRestore, &veclogv1.CompleteRestoreRequest{CollectionId: collectionID, ReplacedId: replacedID})
	return err
}

// RestoreAlias is Client.SetAlias, but fails with ErrConflict if the alias names another collection.
func (t ObjectTransfer) RestoreAlias(ctx context.Context, alias, collection string) error {
	_, err := invokeChange(ctx, t.client, veclogv1.VeclogClient.SetAlias, &veclogv1.SetAliasRequest{Alias: alias, Collection: collection, IfAbsent: true})
	return err
}

// WriteRestoreObject uploads what write produces. It makes one attempt, without a timeout. An error of write is returned as it is.
func (t ObjectTransfer) WriteRestoreObject(ctx context.Context, collectionID uint64, key string, write func(io.Writer) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var writeErr error
	e := t.client.balancer.pickEndpoint("")
	// An upload delays the probes of its connection on any slow link, like a call that has failed over.
	err := e.runAttempt(ctx, false, new(e.alternativeCount), func(ctx context.Context) error {
		stream, err := e.stub.WriteRestoreObject(ctx)
		if err != nil {
			return err
		}
		upload, digest := &objectUpload{stream: stream}, xxhash.New()
		upload.sendPart(&veclogv1.WriteRestoreObjectRequest{CollectionId: collectionID, Key: key})
		buffered := bufio.NewWriterSize(io.MultiWriter(upload, digest), 64<<10)
		if writeErr = errors.Join(write(buffered), buffered.Flush()); writeErr != nil && upload.err == nil {
			return nil
		}
		writeErr = nil
		upload.sendPart(&veclogv1.WriteRestoreObjectRequest{IsLast: true, Checksum: digest.Sum64()})
		_, err = stream.CloseAndRecv()
		return err
	})
	if err != nil {
		return convertError(err)
	}
	return writeErr
}

// objectUpload sends what is written to it. After an error, the stream's status has the cause.
type objectUpload struct {
	stream veclogv1.Veclog_WriteRestoreObjectClient
	err    error
}

func (u *objectUpload) sendPart(part *veclogv1.WriteRestoreObjectRequest) {
	if u.err == nil {
		u.err = u.stream.Send(part)
	}
}

func (u *objectUpload) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); offset += uploadPartSize {
		u.sendPart(&veclogv1.WriteRestoreObjectRequest{Data: data[offset:min(offset+uploadPartSize, len(data))]})
	}
	if u.err != nil {
		return 0, u.err
	}
	return len(data), nil
}
