package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/minio/minio-go/v7"
)

func (s *s3Store) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	download := &s3Download{ctx: ctx, store: s, key: key}
	if err := s.client.sendRequest(ctx, requestTarget{operation: "GetObject", key: key}, 0, func(_ context.Context, client *minio.Core) error { return download.openBody(client) }); err != nil {
		return nil, err
	}
	return download, nil
}

// s3Download continues a broken response with a request for the remaining bytes of the same object.
type s3Download struct {
	ctx   context.Context
	store *s3Store
	key   string
	// etag and size are those of the first response.
	etag         string
	offset, size int64
	// body is nil after a failure.
	body *s3Body
}

func (d *s3Download) openBody(client *minio.Core) error {
	var options minio.GetObjectOptions
	if d.offset > 0 {
		if err := options.SetRange(d.offset, 0); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(d.ctx)
	stallTimer := time.AfterFunc(s3RequestTimeout, cancel)
	defer stallTimer.Stop()
	body, object, _, err := client.GetObject(ctx, d.store.bucket, d.store.root+d.key, options)
	if err != nil {
		cancel()
		return err
	}
	if d.body = (&s3Body{body, stallTimer, cancel}); d.offset == 0 {
		d.etag, d.size = object.ETag, object.Size
	} else if object.ETag != d.etag || d.size >= 0 && object.Size >= 0 && object.Size != d.size-d.offset {
		_ = d.Close()
		return fmt.Errorf("%w: it changed at offset %d from ETag %q and %d bytes to ETag %q", errUnreadable, d.offset, d.etag, d.size, object.ETag)
	}
	return nil
}

func (d *s3Download) Read(buffer []byte) (count int, err error) {
	if d.body != nil {
		count, err = d.readBody(buffer)
	}
	if d.body != nil || count > 0 {
		return count, err
	}
	if d.offset == d.size {
		return 0, io.EOF
	}
	if requestErr := d.store.client.sendRequest(d.ctx, requestTarget{operation: "GetObject", key: d.key}, 0, func(_ context.Context, client *minio.Core) error {
		if err := d.openBody(client); err != nil {
			return err
		}
		if count, err = d.readBody(buffer); d.body != nil {
			return nil
		}
		return err
	}); errors.Is(requestErr, io.EOF) || errors.Is(requestErr, io.ErrUnexpectedEOF) {
		// A decoder would take these for the end of the object.
		return 0, fmt.Errorf("download broke at offset %d: %s", d.offset, requestErr.Error())
	} else if requestErr != nil {
		return 0, requestErr
	}
	return count, err
}

// readBody closes a body that fails, and returns that failure only if it has read nothing.
func (d *s3Download) readBody(buffer []byte) (int, error) {
	count, err := d.body.Read(buffer)
	if d.offset += int64(count); err != nil && !errors.Is(err, io.EOF) {
		if _ = d.Close(); count > 0 {
			err = nil
		}
	}
	return count, err
}

func (d *s3Download) Close() (err error) {
	if d.body != nil {
		err, d.body = d.body.Close(), nil
	}
	return err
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
