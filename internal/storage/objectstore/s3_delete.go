package objectstore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"github.com/minio/minio-go/v7"
)

const versioningCacheDuration = time.Minute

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
		if err := s.deleteVersions(ctx, key); err != nil {
			if !isPermanentS3Error(err) {
				return err
			}
			s.logRetainedVersions(err)
		}
	}
	return s.client.sendRequest(ctx, 0, func(ctx context.Context, client *minio.Core) error {
		return client.RemoveObject(ctx, s.bucket, s.root+key, minio.RemoveObjectOptions{})
	})
}

// logRetainedVersions warns once. The refusal is no failure, because a policy is the documented way to keep versions.
func (s *s3Store) logRetainedVersions(cause error) {
	s.retentionWarning.Do(func() {
		cmp.Or(s.options.Logger, slog.Default()).Warn("cannot erase object versions, so deleted rows stay in the bucket if it is versioned; "+
			"erasure needs s3:GetBucketVersioning, s3:ListBucketVersions, s3:DeleteObjectVersion and no Object Lock", "bucket", s.bucket, "error", cause)
	})
}

// isBucketVersioned returns false if the server refuses the request.
func (s *s3Store) isBucketVersioned(ctx context.Context) (isVersioned bool, err error) {
	if cached := s.versioning.Load(); cached != nil && time.Since(cached.readTime) < versioningCacheDuration {
		return cached.isVersioned, nil
	}
	if err := s.client.sendRequest(ctx, 0, func(ctx context.Context, client *minio.Core) error {
		configuration, err := client.GetBucketVersioning(ctx, s.bucket)
		isVersioned = configuration.Enabled() || configuration.Suspended()
		return err
	}); errors.Is(err, fs.ErrPermission) {
		s.logRetainedVersions(err)
	} else if err != nil && !isPermanentS3Error(err) {
		return false, err
	}
	s.versioning.Store(&versioningStatus{isVersioned, time.Now()})
	return isVersioned, nil
}

func (s *s3Store) deleteVersions(ctx context.Context, key string) error {
	return s.client.sendRequest(ctx, 0, func(ctx context.Context, client *minio.Core) error {
		for object := range client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.root + key, Recursive: true, WithVersions: true}) {
			err := object.Err
			if err == nil && object.Key == s.root+key {
				err = client.RemoveObject(ctx, s.bucket, object.Key, minio.RemoveObjectOptions{VersionID: object.VersionID})
			}
			if err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}
