package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/errgroup"
)

const (
	s3IdleConnectionCount = 128
	s3DeleteConcurrency   = 16
	s3RequestTimeout      = time.Minute
	// s3MinTransferRate is in bytes per second.
	s3MinTransferRate = 1 << 20
)

// s3Store uploads every object with one conditional PUT. Multipart uploads would leave invisible
// parts after a crash, and minio-go's PutObject omits the condition when it completes one.
type s3Store struct {
	client *s3Client
	bucket string
	// root is empty or ends with a slash.
	root    string
	options Options
	// requiresMD5 is set once the bucket has accepted an upload only with Content-MD5, as one with Object Lock does.
	requiresMD5 atomic.Bool
	versioning  atomic.Pointer[versioningStatus]

	retentionWarning sync.Once
}

func openS3(location *url.URL, options Options) (*s3Store, error) {
	if location.User != nil {
		return nil, errors.New("credentials belong in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	store := &s3Store{bucket: location.Host, options: options}
	if root := strings.Trim(location.Path, "/"); root != "" {
		store.root = root + "/"
	}
	parameters, err := url.ParseQuery(location.RawQuery)
	if err := errors.Join(err, s3utils.CheckValidBucketName(store.bucket), validateOptionalPrefix(store.root)); err != nil {
		return nil, err
	}
	for name := range parameters {
		if name != "endpoint" && name != "region" && name != "credentials" {
			return nil, fmt.Errorf("parameter is %q, expected endpoint, region or credentials", name)
		}
	}
	store.client, err = newS3Client(parameters, cmp.Or(options.retryTimeout, nodeRetryTimeout), store.getLogger())
	return store, err
}

func convertS3Error(err error) error {
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey && response.StatusCode == http.StatusNotFound:
		return ErrNotFound
	case response.StatusCode == http.StatusPreconditionFailed:
		// Status 409 is not this: it reports a concurrent upload, which may yet fail.
		return ErrExists
	case response.StatusCode == http.StatusForbidden && response.Code != "ExpiredToken":
		return fmt.Errorf("%w: %w", fs.ErrPermission, err)
	}
	return err
}

func (s *s3Store) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	return s.storeObject(ctx, key, write, false)
}

func (s *s3Store) Replace(ctx context.Context, key string, write func(io.Writer) error) error {
	return s.storeObject(ctx, key, write, true)
}

// storeObject ends with ctx even if the spool's disk hangs.
func (s *s3Store) storeObject(ctx context.Context, key string, write func(io.Writer) error, overwrites bool) error {
	return putCancelably(ctx, key, write, func(ctx context.Context, key string, write func(io.Writer) error) error {
		return s.spoolObject(ctx, write, func(content *spool, sha256Digest []byte, includesMD5 bool) error {
			return s.putObject(ctx, key, content, sha256Digest, includesMD5, overwrites)
		})
	})
}

// spoolObject calls upload with what write produces.
func (s *s3Store) spoolObject(ctx context.Context, write func(io.Writer) error, upload func(content *spool, sha256Digest []byte, includesMD5 bool) error) error {
	content := &spool{createFile: func() (*os.File, error) { return s.options.createSpoolFile(ctx) }}
	defer content.discard()
	digest := sha256.New()
	if err := errors.Join(write(io.MultiWriter(content, digest)), ctx.Err()); err != nil {
		return cmp.Or(content.err, err)
	}
	// MD5 costs twice the CPU time of SHA-256, so only a bucket that requires it gets it (journal/object-store-retries.md).
	includesMD5 := s.requiresMD5.Load()
	err := upload(content, digest.Sum(nil), includesMD5)
	if response, _ := errors.AsType[minio.ErrorResponse](err); !includesMD5 && response.StatusCode == http.StatusBadRequest && isPermanentS3Error(response) {
		if err = upload(content, digest.Sum(nil), true); err == nil {
			s.requiresMD5.Store(true)
		}
	}
	return err
}

// encodeMD5 returns "" unless includesMD5 is set.
func encodeMD5(content *spool, includesMD5 bool) (string, error) {
	if !includesMD5 {
		return "", nil
	}
	digest := md5.New()
	if _, err := io.Copy(digest, content.newReader()); err != nil {
		return "", &SpoolError{content.size, err}
	}
	return base64.StdEncoding.EncodeToString(digest.Sum(nil)), nil
}

func (s *s3Store) putObject(ctx context.Context, key string, content *spool, sha256Digest []byte, includesMD5, overwrites bool) error {
	encodedMD5, err := encodeMD5(content, includesMD5)
	if err != nil {
		return err
	}
	// DisableContentSha256 turns off only the signing of chunks. Not every server verifies the digest of the whole body.
	options := minio.PutObjectOptions{DisableContentSha256: true}
	if !overwrites {
		options.SetMatchETagExcept("*")
	}
	attemptCount := 0
	err = s.client.sendRequest(ctx, requestTarget{operation: "PutObject", key: key}, content.size, func(ctx context.Context, client *minio.Core) error {
		attemptCount++
		_, err := client.PutObject(ctx, s.bucket, s.root+key, content.newReader(), content.size, encodedMD5, hex.EncodeToString(sha256Digest), options)
		return err
	})
	if attemptCount > 1 && errors.Is(err, ErrExists) {
		return s.compareObject(ctx, key, sha256Digest)
	}
	return err
}

// compareObject returns ErrExists unless key has the expected SHA-256, as after a PUT whose response was lost.
func (s *s3Store) compareObject(ctx context.Context, key string, expectedDigest []byte) error {
	digest := sha256.New()
	body, err := s.Get(ctx, key)
	if err == nil {
		defer body.Close()
		_, err = io.Copy(digest, body)
	}
	switch {
	case errors.Is(err, ErrNotFound):
		return errors.New("the object was deleted during its upload")
	case err == nil && !bytes.Equal(digest.Sum(nil), expectedDigest):
		return ErrExists
	}
	return err
}

func (s *s3Store) ReadAt(ctx context.Context, key string, buffer []byte, offset int64) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(buffer))-1); err != nil {
		return err
	}
	return s.client.sendRequest(ctx, requestTarget{operation: "GetObject", key: key}, int64(len(buffer)), func(ctx context.Context, client *minio.Core) error {
		body, object, _, err := client.GetObject(ctx, s.bucket, s.root+key, options)
		if err != nil {
			return err
		}
		defer body.Close()
		count, err := io.ReadFull(body, buffer)
		if err != nil && int64(count) == object.Size {
			return fmt.Errorf("%w: it has %d bytes at offset %d, expected %d: %w", errUnreadable, count, offset, len(buffer), err)
		}
		return err
	})
}

func (s *s3Store) GetSize(ctx context.Context, key string) (size int64, err error) {
	err = s.client.sendRequest(ctx, requestTarget{operation: "HeadObject", key: key}, 0, func(ctx context.Context, client *minio.Core) error {
		object, err := client.StatObject(ctx, s.bucket, s.root+key, minio.StatObjectOptions{})
		// The response to HEAD has no error document. Only that tells an absent object from an absent bucket or a
		// proxy's error, and an expired token from an invalid request.
		if status := minio.ToErrorResponse(err).StatusCode; status == http.StatusNotFound || status == http.StatusBadRequest {
			var body io.ReadCloser
			if body, object, _, err = client.GetObject(ctx, s.bucket, s.root+key, minio.GetObjectOptions{}); err == nil {
				_ = body.Close()
			}
		}
		if size = object.Size; err == nil && size < 0 {
			return errors.New("the response has no Content-Length")
		}
		return err
	})
	return size, err
}

func (s *s3Store) List(ctx context.Context, prefix string) ([]string, error) {
	keys, err := s.listKeys(ctx, prefix, false)
	slices.Sort(keys)
	// Some servers and consoles store a directory marker under the prefix itself.
	return slices.DeleteFunc(keys, func(key string) bool { return key == prefix }), err
}

func (s *s3Store) listKeys(ctx context.Context, prefix string, recursive bool) (keys []string, err error) {
	objects, err := s.listObjects(ctx, prefix, recursive)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys, err
}

func (s *s3Store) DeleteAll(ctx context.Context, prefix string) error {
	keys, err := s.listKeys(ctx, prefix, true)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s3DeleteConcurrency)
	for _, key := range keys {
		group.Go(func() error { return s.Delete(ctx, key) })
	}
	return group.Wait()
}
