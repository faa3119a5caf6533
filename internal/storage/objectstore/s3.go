package objectstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/errgroup"
)

const (
	// s3AttemptCount is low because every caller retries with its own backoff.
	s3AttemptCount        = 3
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
	store.client, err = newS3Client(parameters)
	return store, err
}

// limitRequestTime ends a request that has stalled, for callers that have no deadline of their own.
func limitRequestTime(ctx context.Context, size int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, s3RequestTimeout+time.Duration(size/s3MinTransferRate)*time.Second)
}

func convertS3Error(err error) error {
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey:
		return ErrNotFound
	case response.StatusCode == http.StatusPreconditionFailed:
		// Status 409 is not this: it reports a concurrent upload, which may yet fail.
		return ErrExists
	}
	return err
}

func (s *s3Store) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	content, digest := &spool{createFile: func() (*os.File, error) { return s.options.createSpoolFile(ctx) }}, sha256.New()
	defer content.discard()
	if err := errors.Join(write(io.MultiWriter(content, digest)), ctx.Err()); err != nil {
		return cmp.Or(content.err, err)
	}
	ctx, cancel := limitRequestTime(ctx, content.size)
	defer cancel()
	// DisableContentSha256 turns off only the signing of chunks. The server verifies the digest of the whole body.
	options := minio.PutObjectOptions{DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	return s.client.sendRequest(func(client *minio.Core) error {
		_, err := client.PutObject(ctx, s.bucket, s.root+key, content.newReader(), content.size, "", hex.EncodeToString(digest.Sum(nil)), options)
		return err
	})
}

func (s *s3Store) getObject(ctx context.Context, key string, options minio.GetObjectOptions) (body io.ReadCloser, err error) {
	err = s.client.sendRequest(func(client *minio.Core) error {
		body, _, _, err = client.GetObject(ctx, s.bucket, s.root+key, options)
		return err
	})
	return body, err
}

func (s *s3Store) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	stallTimer := time.AfterFunc(s3RequestTimeout, cancel)
	defer stallTimer.Stop()
	body, err := s.getObject(ctx, key, minio.GetObjectOptions{})
	if err != nil {
		cancel()
		return nil, err
	}
	return &s3Body{body, stallTimer, cancel}, nil
}

// s3Body fails a Read that receives nothing for s3RequestTimeout. The whole download has no time limit.
type s3Body struct {
	body       io.ReadCloser
	stallTimer *time.Timer
	cancel     context.CancelFunc
}

func (b *s3Body) Read(buffer []byte) (int, error) {
	b.stallTimer.Reset(s3RequestTimeout)
	defer b.stallTimer.Stop()
	return b.body.Read(buffer)
}

func (b *s3Body) Close() error {
	defer b.cancel()
	return b.body.Close()
}

func (s *s3Store) ReadAt(ctx context.Context, key string, buffer []byte, offset int64) error {
	ctx, cancel := limitRequestTime(ctx, int64(len(buffer)))
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(buffer))-1); err != nil {
		return err
	}
	body, err := s.getObject(ctx, key, options)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.ReadFull(body, buffer)
	return err
}

func (s *s3Store) GetSize(ctx context.Context, key string) (size int64, err error) {
	err = s.client.sendRequest(func(client *minio.Core) error {
		object, err := client.StatObject(ctx, s.bucket, s.root+key, minio.StatObjectOptions{})
		size = object.Size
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

func (s *s3Store) Delete(ctx context.Context, key string) error {
	return s.client.sendRequest(func(client *minio.Core) error {
		return client.RemoveObject(ctx, s.bucket, s.root+key, minio.RemoveObjectOptions{})
	})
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
