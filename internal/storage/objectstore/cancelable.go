package objectstore

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const (
	// abandonmentDelay is how long a canceled upload may take to end. On a working disk, no object appears after Create has returned.
	abandonmentDelay    = time.Second
	maxDetachedReadSize = 1 << 20
)

// cancelableStore ends each call with its context, even if the backend is blocked in a system call.
type cancelableStore struct{ backend Store }

// putCancelably runs put on another goroutine, but write on the caller's, so that write never outlives the call.
func putCancelably(ctx context.Context, key string, write func(io.Writer) error, put putFunc) error {
	waitContext, abandon := context.WithCancel(context.WithoutCancel(ctx))
	defer abandon()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(abandonmentDelay, abandon) })()
	input, output := io.Pipe()
	result := make(chan error, 1)
	go func() {
		err := disk.RunDetachedAction(waitContext, func() error {
			return put(ctx, key, func(object io.Writer) error {
				_, err := io.Copy(object, input)
				return err
			})
		})
		if err != nil && waitContext.Err() != nil {
			err = ctx.Err()
		}
		input.CloseWithError(err)
		result <- err
	}()
	buffered := bufio.NewWriter(output)
	// Join also keeps an io.EOF of write from marking the object as complete.
	output.CloseWithError(errors.Join(write(buffered), buffered.Flush()))
	return <-result
}

func (s cancelableStore) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	return putCancelably(ctx, key, write, s.backend.Create)
}

func (s cancelableStore) Replace(ctx context.Context, key string, write func(io.Writer) error) error {
	return putCancelably(ctx, key, write, s.backend.Replace)
}

func (s cancelableStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	input, err := disk.RunDetached(ctx, func() (io.ReadCloser, error) { return s.backend.Get(ctx, key) })
	if err != nil {
		return nil, err
	}
	return &cancelableReader{ctx: ctx, input: input}, nil
}

func (s cancelableStore) ReadAt(ctx context.Context, key string, buffer []byte, offset int64) error {
	data := make([]byte, len(buffer))
	err := disk.RunDetachedAction(ctx, func() error { return s.backend.ReadAt(ctx, key, data, offset) })
	if err == nil {
		copy(buffer, data)
	}
	return err
}

func (s cancelableStore) GetSize(ctx context.Context, key string) (int64, error) {
	return disk.RunDetached(ctx, func() (int64, error) { return s.backend.GetSize(ctx, key) })
}

func (s cancelableStore) List(ctx context.Context, prefix string) ([]string, error) {
	return disk.RunDetached(ctx, func() ([]string, error) { return s.backend.List(ctx, prefix) })
}

func (s cancelableStore) Delete(ctx context.Context, key string) error {
	return disk.RunDetachedAction(ctx, func() error { return s.backend.Delete(ctx, key) })
}

func (s cancelableStore) DeleteAll(ctx context.Context, prefix string) error {
	return disk.RunDetachedAction(ctx, func() error { return s.backend.DeleteAll(ctx, prefix) })
}

type cancelableReader struct {
	ctx   context.Context
	input io.ReadCloser
	// buffer may belong to an abandoned read once ctx has ended. No read starts after that.
	buffer []byte
}

func (r *cancelableReader) Read(buffer []byte) (int, error) {
	size := min(len(buffer), maxDetachedReadSize)
	r.buffer = slices.Grow(r.buffer, size)
	data := r.buffer[:size]
	count, err := disk.RunDetached(r.ctx, func() (int, error) { return r.input.Read(data) })
	return copy(buffer, data[:count]), err
}

func (r *cancelableReader) Close() error {
	disk.CloseDetached(r.input)
	return nil
}

// GetLocalFile returns the file behind a result of Store.Get, if it has one.
func GetLocalFile(object io.ReadCloser) (file *os.File, isFile bool) {
	if reader, isCancelable := object.(*cancelableReader); isCancelable {
		object = reader.input
	}
	file, isFile = object.(*os.File)
	return file, isFile
}
