// Package objectstore stores immutable objects under slash-separated keys.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
)

var (
	// ErrNotFound is wrapped by the error of a read of an absent object.
	ErrNotFound = errors.New("object not found")
	// ErrExists is wrapped by the error of a Create whose key already holds a durable object.
	ErrExists = errors.New("object already exists")
)

// Store is a bucket. Its methods are safe for concurrent use, also by several processes.
// A prefix is empty or ends with a slash. No element of a key is empty or starts with a dot.
type Store interface {
	// Create stores the bytes that write produces, atomically and only if key is absent. The object
	// is durable when Create returns nil. If write fails, nothing is stored. After any other error
	// but ErrExists, the object may exist or may appear later. Create calls write at most once.
	// It may return nil instead of ErrExists if the stored object has the same bytes.
	Create(ctx context.Context, key string, write func(io.Writer) error) error
	// Replace is Create, but overwrites an existing object atomically. It is only for the repair of a corrupt one.
	Replace(ctx context.Context, key string, write func(io.Writer) error) error
	// Get opens an object for reading.
	Get(ctx context.Context, key string) (io.ReadCloser, error)
	// ReadAt fills a nonempty buffer with the object's bytes at offset. It fails if the object ends earlier.
	ReadAt(ctx context.Context, key string, buffer []byte, offset int64) error
	// GetSize returns the size of an object in bytes.
	GetSize(ctx context.Context, key string) (int64, error)
	// List returns, sorted, the keys of the durable objects directly under prefix, and the prefixes
	// one level below it.
	List(ctx context.Context, prefix string) ([]string, error)
	// Delete removes an object. An absent object is not an error.
	Delete(ctx context.Context, key string) error
	// DeleteAll removes everything under a nonempty prefix that is never needed again.
	DeleteAll(ctx context.Context, prefix string) error
}

// putFunc is Store.Create or Store.Replace.
type putFunc func(ctx context.Context, key string, write func(io.Writer) error) error

// Open returns the store at a file:// or s3:// URL, for a command. It performs no I/O. The injector may be nil.
func Open(storeURL string, injector *faults.Injector) (Store, error) {
	store, err := OpenWithOptions(storeURL, Options{Faults: injector, retryTimeout: CommandRetryTimeout})
	return LimitSpoolSpace(store), err
}

// Options holds the optional dependencies of a store.
type Options struct {
	Faults *faults.Injector
	// SpoolDirectory is where an S3 store holds objects during their upload. The default is os.TempDir.
	SpoolDirectory string
	// Metrics registers the counts of requests. Its zero value registers nothing.
	Metrics promauto.Factory
	// Logger is slog.Default if it is nil.
	Logger *slog.Logger
	// IsBulkKey, if not nil, selects the objects that may not use the last free space of a directory store.
	IsBulkKey func(key string) bool
	// ReportVersionErasure, if not nil, learns why a bucket has refused to erase versions, and gets nil once it has not.
	ReportVersionErasure func(refusal error)
	// retryTimeout is nodeRetryTimeout if it is zero.
	retryTimeout time.Duration
}

// OpenWithOptions is Open for a node.
func OpenWithOptions(storeURL string, options Options) (Store, error) {
	parsed, err := url.Parse(storeURL)
	if err != nil {
		return nil, fmt.Errorf("object store URL: %w", errors.Unwrap(err))
	}
	var backend Store
	switch parsed.Scheme {
	case "file":
		// A command has nothing else to do while its file system hangs.
		if backend, err = openDirectory(parsed, options.IsBulkKey); options.retryTimeout != CommandRetryTimeout {
			backend = cancelableStore{backend}
		}
	case "s3":
		backend, err = openS3(parsed, options)
	default:
		err = fmt.Errorf("scheme is %q, expected file or s3", parsed.Scheme)
	}
	if err != nil {
		return nil, fmt.Errorf("object store URL %q: %w", parsed.Redacted(), err)
	}
	return newCheckedStore(backend, options), nil
}

// CreateFromBytes is Store.Create for an object that is in memory.
func CreateFromBytes(ctx context.Context, store Store, key string, data []byte) error {
	return store.Create(ctx, key, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// ReadAll returns the content of an object.
func ReadAll(ctx context.Context, store Store, key string) ([]byte, error) {
	reader, err := store.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

// ValidateKey refuses a key that could name something outside the store.
func ValidateKey(key string) error {
	for element := range strings.SplitSeq(key, "/") {
		if element == "" || element[0] == '.' {
			return fmt.Errorf("key element %q is empty or starts with a dot", element)
		}
	}
	return nil
}

func validatePrefix(prefix string) error {
	key, found := strings.CutSuffix(prefix, "/")
	if !found {
		return errors.New("prefix does not end with a slash")
	}
	return ValidateKey(key)
}

func validateOptionalPrefix(prefix string) error {
	if prefix == "" {
		return nil
	}
	return validatePrefix(prefix)
}
