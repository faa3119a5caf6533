package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const maxS3UploadSize = 5 << 30

// outputStore is the part of objectstore.Store that an export uses.
type outputStore interface {
	Create(ctx context.Context, key string, write func(io.Writer) error) error
	List(ctx context.Context, prefix string) ([]string, error)
	Delete(ctx context.Context, key string) error
}

// destination is a file, or a directory of part files if path is empty or ends with a slash.
type destination struct {
	store          outputStore
	path           string
	spoolDirectory string
	// maxFileSize is 0 if the store has no limit.
	maxFileSize int64
}

func (d destination) isDirectory() bool { return d.path == "" || strings.HasSuffix(d.path, "/") }

// checkAbsent returns objectstore.ErrExists if the destination is an existing object. The upload's If-None-Match does not
// suffice, because some stores ignore it, but is the only protection for credentials that may not read the object.
func (d destination) checkAbsent(ctx context.Context) error {
	bucket, isBucket := d.store.(*objectstore.S3Bucket)
	if !isBucket {
		return nil
	}
	_, err := bucket.GetSize(ctx, d.path)
	if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return cmp.Or(err, objectstore.ErrExists)
}

func openDestination(location string) (destination, error) {
	if objectstore.IsS3URL(location) {
		bucket, key, err := objectstore.OpenS3Location(location)
		if err != nil {
			return destination{}, err
		}
		return destination{bucket, key, os.TempDir(), maxS3UploadSize}, nil
	}
	if err := rowfile.CheckLocalPath(location); err != nil {
		return destination{}, err
	}
	if location == "" {
		return destination{}, errors.New("the destination is empty, expected a file, a directory or an s3:// URL")
	}
	if info, err := os.Stat(location); err == nil && info.IsDir() || strings.HasSuffix(location, "/") {
		return destination{localStore{}, path.Clean(location) + "/", location, 0}, os.MkdirAll(location, 0o777)
	}
	file, err := resolveOutputFile(location)
	return destination{localStore{}, location, filepath.Dir(file), 0}, err
}

// maxLinkCount is the number of symbolic links that Linux follows in a path.
const maxLinkCount = 40

// descriptorDirectoryPattern matches the directories whose entries are open files, which a shell may have opened for appending.
var descriptorDirectoryPattern = regexp.MustCompile(`^/(dev|proc/.+)/fd$`)

// resolveOutputFile follows symbolic links, because a rename would replace the link itself, or a pipe or device.
func resolveOutputFile(location string) (string, error) {
	file := location
	for range maxLinkCount {
		directory, name := filepath.Split(file)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			return "", err
		}
		if descriptorDirectoryPattern.MatchString(directory) {
			return "", fmt.Errorf("the destination %q is a file descriptor, expected the path of a regular file or a directory", location)
		}
		file = filepath.Join(directory, name)
		switch info, err := os.Lstat(file); {
		case errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode().IsRegular():
			return file, nil
		case err != nil:
			return "", err
		case info.Mode().Type() != fs.ModeSymlink:
			return "", fmt.Errorf("the destination %q has mode %s, expected a regular file or a directory", location, info.Mode())
		}
		if file, err = os.Readlink(file); err != nil {
			return "", err
		}
		if !filepath.IsAbs(file) {
			file = directory + "/" + file
		}
	}
	return "", fmt.Errorf("the destination %q: %w", location, syscall.ELOOP)
}

// localStore has paths as keys. Its Create replaces an existing file.
type localStore struct{}

func (localStore) Create(_ context.Context, key string, write func(io.Writer) error) error {
	key, err := resolveOutputFile(key)
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(key, renameio.WithTempDir(filepath.Dir(key)), renameio.WithPermissions(0o666), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(file); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return syncParentDirectory(key)
}

// syncParentDirectory ignores a directory that is unreadable, or whose file system cannot sync one.
func syncParentDirectory(key string) error {
	err := disk.SyncDirectory(filepath.Dir(key))
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

func (localStore) List(_ context.Context, prefix string) (keys []string, err error) {
	entries, err := os.ReadDir(prefix)
	for _, entry := range entries {
		if keys = append(keys, prefix+entry.Name()); entry.IsDir() {
			keys[len(keys)-1] += "/"
		}
	}
	return keys, err
}

func (localStore) Delete(_ context.Context, key string) error {
	if err := os.Remove(key); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return syncParentDirectory(key)
}
