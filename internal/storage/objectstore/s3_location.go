package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
)

// S3Bucket is a whole bucket of users' files, whose keys can be any text.
type S3Bucket struct {
	Store
	// URL is s3://BUCKET, without parameters.
	URL   string
	store *s3Store
}

// ObjectInfo describes an object, or a prefix if Key ends with a slash.
type ObjectInfo struct {
	Key  string
	Size int64
	ETag string
}

// IsS3URL reports whether location has the scheme s3.
func IsS3URL(location string) bool { return strings.HasPrefix(location, "s3://") }

// OpenS3Location splits s3://BUCKET/KEY?PARAMETERS. The key is not percent-decoded, as in the AWS command line.
func OpenS3Location(location string) (bucket *S3Bucket, key string, err error) {
	path, parameters, _ := strings.Cut(strings.TrimPrefix(location, "s3://"), "?")
	name, key, _ := strings.Cut(path, "/")
	parsed, err := url.Parse("s3://" + name)
	if err != nil {
		return nil, "", errors.New("the bucket name is invalid, expected s3://BUCKET/KEY")
	}
	parsed.RawQuery = parameters
	store, err := openS3(parsed, Options{retryTimeout: CommandRetryTimeout})
	if err != nil {
		return nil, "", fmt.Errorf("S3 URL %q: %w", parsed.Redacted(), err)
	}
	return &S3Bucket{store, "s3://" + name, store}, key, nil
}

// ListObjects returns the objects and prefixes that start with prefix and have no further slash, except a final one.
// The error is fs.ErrPermission if a policy denies that prefix.
func (b *S3Bucket) ListObjects(ctx context.Context, prefix string) ([]ObjectInfo, error) {
	objects, err := b.store.listObjects(ctx, prefix, false)
	if response, _ := errors.AsType[minio.ErrorResponse](err); errors.Is(err, fs.ErrPermission) && response.Code != minio.AccessDenied {
		// Status 403 also reports invalid credentials and clock skew, which say nothing about prefix.
		return nil, response
	}
	return objects, err
}

// Delete keeps the versions of key in a versioned bucket, because other writers may have stored them.
func (b *S3Bucket) Delete(ctx context.Context, key string) error {
	return b.store.client.sendRequest(ctx, requestTarget{operation: "DeleteObject", key: key}, 0, func(ctx context.Context, client *minio.Core) error {
		return client.RemoveObject(ctx, b.store.bucket, key, minio.RemoveObjectOptions{})
	})
}

// listObjects continues a listing that fails between two pages after its highest key.
func (s *s3Store) listObjects(ctx context.Context, prefix string, isRecursive bool) (objects []ObjectInfo, err error) {
	var highestKey string
	for isComplete := false; !isComplete; {
		options := minio.ListObjectsOptions{Prefix: s.root + prefix, Recursive: isRecursive, StartAfter: highestKey}
		if err := s.client.sendRequest(ctx, requestTarget{operation: "ListObjects", key: prefix}, 0, func(ctx context.Context, client *minio.Core) (err error) {
			for object := range client.ListObjectsIter(ctx, s.bucket, options) {
				// A prefix is listed again after itself, because its keys are higher.
				if err = object.Err; err == nil && object.Key != options.StartAfter {
					objects = append(objects, ObjectInfo{strings.TrimPrefix(object.Key, s.root), object.Size, object.ETag})
					highestKey = max(highestKey, object.Key)
				} else if err != nil {
					break
				}
			}
			// The iterator ends without an error if ctx ends between two pages.
			err = cmp.Or(err, ctx.Err())
			if isComplete = err == nil; highestKey != options.StartAfter {
				return nil
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	return objects, nil
}
