package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

const versioningCacheDuration = time.Minute

var errMissingVersionID = errors.New("the listing has no version ID")

type versioningStatus struct {
	isVersioned bool
	readTime    time.Time
}

// Delete also removes the versions that a versioned bucket keeps, unless a policy or Object Lock protects them.
// It removes them first, because no caller repeats the deletion of a key that is no longer listed.
// A delete marker follows, because a bucket replicates that and not the removal of a version.
func (s *s3Store) Delete(ctx context.Context, key string) error {
	isVersioned, err := s.isBucketVersioned(ctx)
	if err != nil {
		return err
	}
	if isVersioned {
		return s.deleteVersionedObject(ctx, key)
	}
	hasMarker, err := s.deleteCurrentVersion(ctx, key)
	if err != nil || !hasMarker {
		return err
	}
	// The cached status was outdated. The key is no longer listed, so only this call can erase its versions.
	s.versioning.Store(&versioningStatus{true, time.Now()})
	err = NewRetryPolicy(CommandRetryTimeout, isPermanentS3Error).Run(ctx, func(ctx context.Context) error { return s.deleteVersionedObject(ctx, key) })
	if err != nil {
		s.getLogger().Warn("cannot erase the versions of an object that was deleted just after versioning was enabled", "bucket", s.bucket, "key", s.root+key, "error", err)
	}
	return err
}

func (s *s3Store) deleteVersionedObject(ctx context.Context, key string) error {
	refusal := s.deleteVersions(ctx, key, func(minio.ObjectInfo) bool { return true })
	if refusal != nil && !isPermanentS3Error(refusal) {
		return refusal
	}
	s.reportVersionErasure(refusal)
	if _, err := s.deleteCurrentVersion(ctx, key); err != nil || refusal != nil {
		return err
	}
	// A delayed attempt of the upload may have arrived before the marker. No listing returns the key again, so only this call can erase that version.
	return NewRetryPolicy(CommandRetryTimeout, isPermanentS3Error).Run(ctx, func(ctx context.Context) error {
		return s.deleteVersions(ctx, key, func(version minio.ObjectInfo) bool { return !version.IsDeleteMarker && !version.IsLatest })
	})
}

// deleteCurrentVersion reports whether the bucket has stored a delete marker, and so has kept the object as a version.
func (s *s3Store) deleteCurrentVersion(ctx context.Context, key string) (hasMarker bool, err error) {
	var header http.Header
	err = s.client.sendRequest(context.WithValue(ctx, responseHeaderKey{}, &header), requestTarget{operation: "DeleteObject", key: key}, 0, func(ctx context.Context, client *minio.Core) error {
		return client.RemoveObject(ctx, s.bucket, s.root+key, minio.RemoveObjectOptions{})
	})
	return header.Get("X-Amz-Delete-Marker") == "true", err
}

func (s *s3Store) getLogger() *slog.Logger { return cmp.Or(s.options.Logger, slog.Default()) }

// reportVersionErasure logs only the first refusal, which is no failure: a policy is the documented way to keep versions.
func (s *s3Store) reportVersionErasure(cause error) {
	if s.options.ReportVersionErasure != nil {
		s.options.ReportVersionErasure(cause)
	}
	if cause == nil {
		return
	}
	s.retentionWarning.Do(func() {
		s.getLogger().Warn("cannot erase object versions, so deleted rows stay in the bucket if it is versioned; "+
			"erasure needs s3:GetBucketVersioning, s3:ListBucketVersions, s3:DeleteObjectVersion and no Object Lock", "bucket", s.bucket, "error", cause)
	})
}

// isBucketVersioned returns false if the server refuses the request.
func (s *s3Store) isBucketVersioned(ctx context.Context) (isVersioned bool, err error) {
	if cached := s.versioning.Load(); cached != nil && time.Since(cached.readTime) < versioningCacheDuration {
		return cached.isVersioned, nil
	}
	if err := s.client.sendRequest(ctx, requestTarget{operation: "GetBucketVersioning"}, 0, func(ctx context.Context, client *minio.Core) error {
		configuration, err := client.GetBucketVersioning(ctx, s.bucket)
		isVersioned = configuration.Enabled() || configuration.Suspended()
		return err
	}); errors.Is(err, fs.ErrPermission) || err == nil && !isVersioned {
		s.reportVersionErasure(err)
	} else if err != nil && !isPermanentS3Error(err) {
		return false, err
	}
	s.versioning.Store(&versioningStatus{isVersioned, time.Now()})
	return isVersioned, nil
}

func (s *s3Store) deleteVersions(ctx context.Context, key string, isSelected func(minio.ObjectInfo) bool) error {
	return s.client.sendRequest(ctx, requestTarget{operation: "DeleteObjectVersion", key: key}, 0, func(ctx context.Context, client *minio.Core) error {
		for object := range client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.root + key, Recursive: true, WithVersions: true}) {
			err := object.Err
			if err == nil && object.Key == s.root+key && isSelected(object) {
				err = s.deleteListedVersion(ctx, client, object)
			}
			if err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}

// deleteListedVersion refuses a version without an ID, because that request would delete the current version.
func (s *s3Store) deleteListedVersion(ctx context.Context, client *minio.Core, version minio.ObjectInfo) error {
	if version.VersionID == "" {
		return fmt.Errorf("%w for %s", errMissingVersionID, version.Key)
	}
	return client.RemoveObject(ctx, s.bucket, version.Key, minio.RemoveObjectOptions{VersionID: version.VersionID})
}
