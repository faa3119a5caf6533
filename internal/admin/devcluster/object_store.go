package devcluster

import (
	"cmp"
	"fmt"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"syscall"
)

// claimObjectStore sets the layout's store, and fails if config.DataDirectory may be a copy whose original uses the same one.
// The two clusters have one ID, so the store would accept both, and each would delete segments that the other needs.
func (l *layout) claimObjectStore(config Config) error {
	l.ObjectStore = cmp.Or(config.ObjectStore, l.ObjectStore)
	if l.ObjectStore == "" {
		return nil
	}
	directory, err := filepath.Abs(config.DataDirectory)
	if err != nil {
		return err
	}
	current, err := os.Stat(directory)
	if err != nil {
		return err
	}
	store, err := url.Parse(l.ObjectStore)
	if err != nil {
		return fmt.Errorf("--object-store: %w", err)
	}
	// The original is where this directory last ran, or around the store if that is its default one.
	for _, other := range []string{l.DataDirectory, filepath.Dir(filepath.Clean(store.Path))} {
		if info, err := os.Stat(other); l.Bootstrapped && err == nil && !os.SameFile(info, current) && usesObjectStore(other, store) {
			return fmt.Errorf("the cluster in %s uses the same object store; copy the store and pass --object-store", other)
		}
	}
	inode := current.Sys().(*syscall.Stat_t).Ino
	if config.ObjectStore == "" && l.DirectoryInode != 0 && l.DirectoryInode != inode && l.DataDirectory != directory {
		return fmt.Errorf("this is a copy of %s, which is no longer there; pass --object-store with a copy of its store, "+
			"or with %s if no other directory uses that", l.DataDirectory, store.Redacted())
	}
	l.DataDirectory, l.DirectoryInode = directory, inode
	return nil
}

// usesObjectStore reports whether dataDirectory holds a cluster whose store is at the location of store.
func usesObjectStore(dataDirectory string, store *url.URL) bool {
	stored, err := readLayout(dataDirectory)
	if err != nil || !stored.Bootstrapped {
		return false
	}
	config := Config{DataDirectory: dataDirectory}
	other, err := url.Parse(cmp.Or(stored.ObjectStore, config.getDefaultObjectStore()))
	if err != nil || other.Scheme != store.Scheme {
		return false
	}
	if store.Scheme != "file" {
		return other.Host == store.Host && path.Join("/", other.Path) == path.Join("/", store.Path) && other.Query().Get("endpoint") == store.Query().Get("endpoint")
	}
	otherInfo, otherErr := os.Stat(other.Path)
	info, err := os.Stat(store.Path)
	return cmp.Or(otherErr, err) == nil && os.SameFile(otherInfo, info)
}
