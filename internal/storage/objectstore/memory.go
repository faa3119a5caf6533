package objectstore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
)

// NewMemory returns an empty store in memory, for tests and simulations. It is deterministic.
func NewMemory() Store {
	return newCheckedStore(&memoryStore{objects: map[string][]byte{}}, Options{})
}

type memoryStore struct {
	mutex   sync.Mutex
	objects map[string][]byte
}

func (s *memoryStore) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	return s.storeObject(ctx, key, write, false)
}

func (s *memoryStore) Replace(ctx context.Context, key string, write func(io.Writer) error) error {
	return s.storeObject(ctx, key, write, true)
}

func (s *memoryStore) storeObject(ctx context.Context, key string, write func(io.Writer) error, overwrites bool) error {
	var content bytes.Buffer
	if err := errors.Join(write(&content), ctx.Err()); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, exists := s.objects[key]; exists && !overwrites {
		return ErrExists
	}
	s.objects[key] = content.Bytes()
	return nil
}

func (s *memoryStore) openObject(key string) (*bytes.Reader, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data, exists := s.objects[key]
	if !exists {
		return nil, ErrNotFound
	}
	return bytes.NewReader(data), nil
}

func (s *memoryStore) Get(_ context.Context, key string) (io.ReadCloser, error) {
	reader, err := s.openObject(key)
	if err != nil {
		return nil, err
	}
	return io.NopCloser(reader), nil
}

func (s *memoryStore) ReadAt(_ context.Context, key string, buffer []byte, offset int64) error {
	reader, err := s.openObject(key)
	if err == nil {
		_, err = reader.ReadAt(buffer, offset)
	}
	return err
}

func (s *memoryStore) GetSize(_ context.Context, key string) (int64, error) {
	reader, err := s.openObject(key)
	if err != nil {
		return 0, err
	}
	return reader.Size(), nil
}

func (s *memoryStore) List(_ context.Context, prefix string) ([]string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var keys []string
	for key := range s.objects {
		if name, found := strings.CutPrefix(key, prefix); found {
			if slash := strings.IndexByte(name, '/'); slash >= 0 {
				key = key[:len(prefix)+slash+1]
			}
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

func (s *memoryStore) Delete(_ context.Context, key string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.objects, key)
	return nil
}

func (s *memoryStore) DeleteAll(_ context.Context, prefix string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.objects, func(key string, _ []byte) bool { return strings.HasPrefix(key, prefix) })
	return nil
}
