package rowfile

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// StandardInput is the input that reads standard input.
const StandardInput = "-"

// fileSystem holds input files under slash-separated paths.
type fileSystem interface {
	// getEntry fails with fs.ErrNotExist if nothing is at path. A final slash selects a directory, beside which a bucket can have an object.
	getEntry(ctx context.Context, path string) (fileEntry, error)
	listDirectory(ctx context.Context, path string) ([]fileEntry, error)
	openFile(ctx context.Context, path string) (io.ReadCloser, error)
	// readRange fills buffer from a file that is no pipe.
	readRange(ctx context.Context, path string, buffer []byte, offset int64) error
	getAbsolutePath(path string) (string, error)
	// formatPath returns path as the user would write it.
	formatPath(path string) string
}

type fileEntry struct {
	path        string
	isDirectory bool
	size        int64
	// version changes with the content. It is empty for a pipe, which can be read only once.
	version string
	// isHidden is set for an entry whose name has hiddenPrefix, unless its input selects such names.
	isHidden bool
	// err is set if the entry is listed but cannot be examined, as for a dangling link.
	err error
}

func openFileSystem(input string) (files fileSystem, inputPath string, err error) {
	switch {
	case input == StandardInput:
		return standardInput{}, input, nil
	case objectstore.IsS3URL(input):
		bucket, key, err := objectstore.OpenS3Location(input)
		if inputPath = path.Clean("/" + key); inputPath != "/" && strings.HasSuffix(key, "/") {
			inputPath += "/"
		}
		return bucketFileSystem{bucket}, inputPath, err
	default:
		return localFileSystem{}, resolveParentElements(input), CheckLocalPath(input)
	}
}

// CheckLocalPath returns an error if location is a URL. The caller has already excluded an s3:// URL.
func CheckLocalPath(location string) error {
	if scheme, _, isURL := strings.Cut(location, "://"); isURL && !strings.Contains(scheme, "/") {
		return fmt.Errorf("the URL has the scheme %q, expected a local path or an s3:// URL", scheme)
	}
	return nil
}

// resolveParentElements replaces input up to its last "..", if that follows a symbolic link. Paths are otherwise joined
// lexically, which would select another directory than the kernel does.
func resolveParentElements(input string) string {
	index := strings.LastIndex("/"+input+"/", "/../")
	if index < 0 {
		return input
	}
	prefix, remainder := input[:index+len("..")], input[index+len(".."):]
	if workingDirectory, err := os.Getwd(); err == nil && !filepath.IsAbs(prefix) {
		prefix = workingDirectory + "/" + prefix
	}
	resolved, err := filepath.EvalSymlinks(prefix)
	if lexical, _ := filepath.EvalSymlinks(filepath.Clean(prefix)); err != nil || lexical == resolved {
		return input
	}
	return strings.TrimSuffix(resolved, "/") + cmp.Or(remainder, "/")
}

// resolveLinks returns the path of a local file without symbolic links, and any other path unchanged.
func resolveLinks(files fileSystem, filePath string) string {
	if _, isLocal := files.(localFileSystem); isLocal {
		if target, err := filepath.EvalSymlinks(filePath); err == nil {
			return target
		}
	}
	return filePath
}

// localFileSystem follows symbolic links.
type localFileSystem struct{}

func (localFileSystem) getEntry(_ context.Context, path string) (fileEntry, error) {
	info, err := os.Stat(path)
	if err != nil {
		return fileEntry{path: path, err: err}, err
	}
	entry := fileEntry{path: path, isDirectory: info.IsDir(), size: info.Size()}
	if info.Mode().IsRegular() {
		entry.version = fmt.Sprint(info.ModTime().UnixNano())
	}
	return entry, nil
}

func (l localFileSystem) listDirectory(ctx context.Context, directory string) ([]fileEntry, error) {
	children, err := os.ReadDir(directory)
	entries := make([]fileEntry, len(children))
	for index, child := range children {
		entries[index], _ = l.getEntry(ctx, path.Join(directory, child.Name()))
	}
	return entries, err
}

func (localFileSystem) openFile(_ context.Context, path string) (io.ReadCloser, error) {
	return os.Open(path)
}

func (localFileSystem) readRange(_ context.Context, path string, buffer []byte, offset int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(buffer, offset)
	return err
}

func (localFileSystem) getAbsolutePath(path string) (string, error) { return filepath.Abs(path) }

func (localFileSystem) formatPath(path string) string { return path }

// standardInput has one pipe, and no partition directory above it.
type standardInput struct{ localFileSystem }

func (standardInput) getEntry(_ context.Context, path string) (fileEntry, error) {
	return fileEntry{path: path}, nil
}

func (standardInput) openFile(context.Context, string) (io.ReadCloser, error) {
	return os.Stdin, nil
}

func (standardInput) getAbsolutePath(string) (string, error) { return "/", nil }

func (standardInput) formatPath(string) string { return "standard input" }

// bucketFileSystem has paths that are a slash and a key.
type bucketFileSystem struct{ bucket *objectstore.S3Bucket }

func (b bucketFileSystem) listEntries(ctx context.Context, prefix string) (entries []fileEntry, err error) {
	objects, err := b.bucket.ListObjects(ctx, prefix[1:])
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", b.formatPath(prefix), err)
	}
	for _, object := range objects {
		key, isDirectory := strings.CutSuffix(object.Key, "/")
		// Consoles store a directory marker under the prefix itself.
		if !isDirectory || object.Key != prefix[1:] {
			entries = append(entries, fileEntry{path: "/" + key, isDirectory: isDirectory, size: object.Size, version: "ETag " + object.ETag})
		}
	}
	return entries, nil
}

func (b bucketFileSystem) getEntry(ctx context.Context, path string) (fileEntry, error) {
	if path == "/" {
		return fileEntry{path: path, isDirectory: true}, nil
	}
	path, requiresDirectory := strings.CutSuffix(path, "/")
	entries, err := b.listEntries(ctx, path)
	if err != nil {
		return fileEntry{}, err
	}
	for _, entry := range entries {
		if entry.path == path && (entry.isDirectory || !requiresDirectory) {
			return entry, nil
		}
	}
	return fileEntry{}, fs.ErrNotExist
}

func (b bucketFileSystem) listDirectory(ctx context.Context, directory string) ([]fileEntry, error) {
	// Any other path that ends in a slash has an empty last element, as in the key "a//b".
	if directory != "/" {
		directory += "/"
	}
	return b.listEntries(ctx, directory)
}

func (b bucketFileSystem) openFile(ctx context.Context, path string) (io.ReadCloser, error) {
	return b.bucket.Get(ctx, path[1:])
}

func (b bucketFileSystem) readRange(ctx context.Context, path string, buffer []byte, offset int64) error {
	return b.bucket.ReadAt(ctx, path[1:], buffer, offset)
}

func (bucketFileSystem) getAbsolutePath(name string) (string, error) { return path.Clean(name), nil }

func (b bucketFileSystem) formatPath(path string) string { return b.bucket.URL + path }

// copyToTemporaryFile gives random access to a stream. It also keeps a download from idling while its rows wait.
func copyToTemporaryFile(content io.Reader) (inputFile, error) {
	file, err := disk.CreateUnlinkedFile(os.TempDir())
	if err != nil {
		return inputFile{}, err
	}
	digest := xxhash.New()
	size, err := io.Copy(io.MultiWriter(io.NewOffsetWriter(file, 0), digest), content)
	if err != nil {
		file.Close()
		return inputFile{}, fmt.Errorf("copy the input to %s: %w", os.TempDir(), err)
	}
	return inputFile{File: file, size: size, copyDigest: digest}, nil
}
