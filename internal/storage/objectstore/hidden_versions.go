package objectstore

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// EraseHiddenVersions erases the noncurrent versions below prefix, for each key that isGarbage accepts. A delayed
// upload and a delayed deletion can leave one behind a marker, where no other listing finds it. It does nothing unless store
// is a versioned bucket from OpenWithOptions.
func EraseHiddenVersions(ctx context.Context, store Store, prefix string, isGarbage func(key string) (bool, error)) error {
	checked, isChecked := store.(*checkedStore)
	if !isChecked {
		return nil
	}
	s, isS3 := checked.backend.(*s3Store)
	if !isS3 {
		return nil
	}
	if isVersioned, err := s.isBucketVersioned(ctx); err != nil || !isVersioned {
		return err
	}
	var firstErr error
	// Each directory has its own listing, so that a failure among millions of markers postpones only that one.
	for prefixes := []string{s.root + prefix}; len(prefixes) > 0 && ctx.Err() == nil; {
		subdirectories, err := s.eraseDirectoryVersions(ctx, prefixes[0], isGarbage)
		if err != nil && isPermanentS3Error(err) {
			// A policy is the documented way to keep versions.
			s.reportVersionErasure(err)
			return nil
		}
		prefixes, firstErr = append(prefixes[1:], subdirectories...), cmp.Or(firstErr, err)
	}
	return cmp.Or(firstErr, ctx.Err())
}

// eraseDirectoryVersions takes and returns prefixes that include the root.
func (s *s3Store) eraseDirectoryVersions(ctx context.Context, prefix string, isGarbage func(key string) (bool, error)) (subdirectories []string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(s3RequestTimeout, cancel)
	defer idleTimer.Stop()
	for version := range s.client.current.Load().ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix, WithVersions: true}) {
		idleTimer.Reset(s3RequestTimeout)
		switch {
		case version.Err != nil:
			return subdirectories, convertS3Error(version.Err)
		case strings.HasSuffix(version.Key, "/"):
			if version.Key != prefix {
				subdirectories = append(subdirectories, version.Key)
			}
		case !version.IsLatest && !version.IsDeleteMarker:
			isErased, err := isGarbage(strings.TrimPrefix(version.Key, s.root))
			if err != nil {
				// The error is flattened, because it is no answer of the bucket.
				return subdirectories, fmt.Errorf("classify %s: %v", version.Key, err) //nolint:errorlint // See above.
			}
			if !isErased {
				continue
			}
			if err := s.client.sendRequest(ctx, requestTarget{operation: "DeleteObjectVersion", key: strings.TrimPrefix(version.Key, s.root)}, 0, func(ctx context.Context, client *minio.Core) error {
				return s.deleteListedVersion(ctx, client, version)
			}); err != nil {
				return subdirectories, err
			}
		}
	}
	return subdirectories, ctx.Err()
}
