package objectstore

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Opening a FIFO without a writer blocks in the kernel, as a call to a hung mount does.
func TestReadOfAHungFileEndsWithItsContext(t *testing.T) {
	path := filepath.Join(t.TempDir(), "object")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	t.Cleanup(func() {
		writer, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
	})
	store, err := OpenWithOptions("file://"+filepath.Dir(path), Options{})
	require.NoError(t, err)
	for name, read := range map[string]func(context.Context) error{
		"Get":     func(ctx context.Context) error { _, err := ReadAll(ctx, store, "object"); return err },
		"GetSize": func(ctx context.Context) error { _, err := store.GetSize(ctx, "object"); return err },
		"ReadAt":  func(ctx context.Context) error { return store.ReadAt(ctx, "object", make([]byte, 1), 0) },
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		require.ErrorIs(t, read(ctx), context.DeadlineExceeded, name)
		cancel()
	}
}

// hungFileSystem blocks the first call of an upload or a listing until resumed is closed.
type hungFileSystem struct {
	osFileSystem
	resumed <-chan struct{}
}

func (f hungFileSystem) RemoveAbandoned(string) { <-f.resumed }

func (hungFileSystem) CreateTemporary(string) (temporaryFile, error) { return nil, syscall.EIO }

func TestUploadAndListingOnAHungMountEndWithTheirContext(t *testing.T) {
	t.Parallel()
	directory := newDirectoryStore(t.TempDir(), hungFileSystem{resumed: t.Context().Done()})
	// Only the listing of a writer removes abandoned files.
	directory.isWriter.Store(true)
	store := cancelableStore{directory}
	for name, call := range map[string]func(context.Context) error{
		"Create": func(ctx context.Context) error { return CreateFromBytes(ctx, store, "object", make([]byte, 1<<20)) },
		"List":   func(ctx context.Context) error { _, err := store.List(ctx, ""); return err },
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		require.ErrorIs(t, call(ctx), context.DeadlineExceeded, name)
		cancel()
	}
}

func TestWriterThatFailsWithEOFStoresNothing(t *testing.T) {
	store := cancelableStore{NewMemory()}
	require.ErrorIs(t, store.Create(t.Context(), "object", func(io.Writer) error { return io.EOF }), io.EOF)
	_, err := store.GetSize(t.Context(), "object")
	require.ErrorIs(t, err, ErrNotFound)
}

func TestCancelableDirectoryConformance(t *testing.T) {
	runConformanceSuite(t, func(t *testing.T) Store {
		store, err := OpenWithOptions("file://"+t.TempDir(), Options{})
		require.NoError(t, err)
		return store
	})
}
