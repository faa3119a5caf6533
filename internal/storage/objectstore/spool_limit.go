package objectstore

import (
	"context"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const (
	// An upload is large once it exceeds smallUploadSize. It can then reach maxUploadSize, the size of the largest segment.
	// Seals and small compaction jobs stay below it, so they never wait.
	smallUploadSize = 160 << 20
	maxUploadSize   = 4 << 30
	// reservedSpoolSpace is left to the other users of the spool's disk: small uploads and the key cache.
	reservedSpoolSpace = 10 << 30
)

// LimitSpoolSpace returns a store whose large uploads wait until the disk that spools them has room. One always proceeds.
// It returns a store that spools nothing unchanged.
func LimitSpoolSpace(store Store) Store {
	if checked, isChecked := store.(*checkedStore); isChecked {
		if backend, isS3 := checked.backend.(*s3Store); isS3 {
			// Without the directory, the upload itself reports the failure.
			space, _ := disk.GetSpace(backend.options.getSpoolDirectory())
			return newSpoolLimiter(store, space.FreeBytes)
		}
	}
	return store
}

type spoolLimiter struct {
	Store
	largeUploadPermits *semaphore.Weighted
}

func newSpoolLimiter(store Store, freeBytes int64) spoolLimiter {
	return spoolLimiter{store, semaphore.NewWeighted(max(1, (freeBytes-reservedSpoolSpace)/maxUploadSize))}
}

func (s spoolLimiter) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	return s.storeObject(ctx, key, write, s.Store.Create)
}

func (s spoolLimiter) Replace(ctx context.Context, key string, write func(io.Writer) error) error {
	return s.storeObject(ctx, key, write, s.Store.Replace)
}

func (s spoolLimiter) storeObject(ctx context.Context, key string, write func(io.Writer) error, put putFunc) error {
	upload := &limitedUpload{ctx: ctx, permits: s.largeUploadPermits}
	defer func() {
		if upload.hasPermit {
			upload.permits.Release(1)
		}
	}()
	return put(ctx, key, func(output io.Writer) error {
		upload.output = output
		return write(upload)
	})
}

type limitedUpload struct {
	ctx       context.Context
	output    io.Writer
	permits   *semaphore.Weighted
	size      int64
	hasPermit bool
}

func (u *limitedUpload) Write(data []byte) (int, error) {
	if u.size += int64(len(data)); u.size > smallUploadSize && !u.hasPermit {
		if err := u.permits.Acquire(u.ctx, 1); err != nil {
			return 0, err
		}
		u.hasPermit = true
	}
	return u.output.Write(data)
}
