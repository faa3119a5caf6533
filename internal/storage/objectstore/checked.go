package objectstore

import (
	"context"
	"fmt"
	"io"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
)

// Fault injection points. The subject is the key or prefix.
const (
	FaultPut = "objectstore.put"
	// FaultAfterPut follows a successful Create, so a failure there reports an error for a stored object.
	FaultAfterPut = "objectstore.after_put"
	FaultGet      = "objectstore.get"
	FaultList     = "objectstore.list"
	FaultDelete   = "objectstore.delete"
)

// checkedStore adds to a backend what all have in common: key validation, fault injection, request
// counts, and errors that name the operation and the key.
type checkedStore struct {
	backend  Store
	injector *faults.Injector
	// requests is indexed by fault point.
	requests map[string]prometheus.Counter
}

func newCheckedStore(backend Store, options Options) *checkedStore {
	s := &checkedStore{backend: backend, injector: options.Faults, requests: map[string]prometheus.Counter{}}
	for point, operation := range map[string]string{FaultPut: "put", FaultGet: "get", FaultList: "list", FaultDelete: "delete"} {
		s.requests[point] = options.Metrics.NewCounter(prometheus.CounterOpts{
			Name: "veclog_objectstore_" + operation + "s_total", Help: "Calls of the object store, without the retries within one.",
		})
	}
	return s
}

func (s *checkedStore) runOperation(ctx context.Context, point, key string, validate func(string) error, operation func() error) error {
	err := validate(key)
	if err == nil {
		err = s.injector.Inject(ctx, point, key)
	}
	if err == nil {
		err = ctx.Err()
	}
	if err == nil {
		s.requests[point].Inc()
		err = operation()
	}
	if err != nil {
		return fmt.Errorf("%s %q: %w", point, key, err)
	}
	return nil
}

func (s *checkedStore) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	return s.storeObject(ctx, key, write, s.backend.Create)
}

func (s *checkedStore) Replace(ctx context.Context, key string, write func(io.Writer) error) error {
	return s.storeObject(ctx, key, write, s.backend.Replace)
}

func (s *checkedStore) storeObject(ctx context.Context, key string, write func(io.Writer) error, put putFunc) error {
	return s.runOperation(ctx, FaultPut, key, ValidateKey, func() error {
		if err := put(ctx, key, write); err != nil {
			return err
		}
		return s.injector.Inject(ctx, FaultAfterPut, key)
	})
}

func (s *checkedStore) Get(ctx context.Context, key string) (reader io.ReadCloser, err error) {
	err = s.runOperation(ctx, FaultGet, key, ValidateKey, func() error {
		reader, err = s.backend.Get(ctx, key)
		return err
	})
	return reader, err
}

func (s *checkedStore) ReadAt(ctx context.Context, key string, buffer []byte, offset int64) error {
	return s.runOperation(ctx, FaultGet, key, ValidateKey, func() error { return s.backend.ReadAt(ctx, key, buffer, offset) })
}

func (s *checkedStore) GetSize(ctx context.Context, key string) (size int64, err error) {
	err = s.runOperation(ctx, FaultGet, key, ValidateKey, func() error {
		size, err = s.backend.GetSize(ctx, key)
		return err
	})
	return size, err
}

func (s *checkedStore) List(ctx context.Context, prefix string) (keys []string, err error) {
	err = s.runOperation(ctx, FaultList, prefix, validateOptionalPrefix, func() error {
		keys, err = s.backend.List(ctx, prefix)
		return err
	})
	return keys, err
}

func (s *checkedStore) Delete(ctx context.Context, key string) error {
	return s.runOperation(ctx, FaultDelete, key, ValidateKey, func() error { return s.backend.Delete(ctx, key) })
}

func (s *checkedStore) DeleteAll(ctx context.Context, prefix string) error {
	return s.runOperation(ctx, FaultDelete, prefix, validatePrefix, func() error { return s.backend.DeleteAll(ctx, prefix) })
}
