package objectstore

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
)

// writerRootVariable makes the test binary a writer process: it starts an object, prints one byte,
// copies its standard input into the object, and prints the result of Create.
const writerRootVariable = "OBJECTSTORE_TEST_WRITER_ROOT"

func TestMain(m *testing.M) {
	root := os.Getenv(writerRootVariable)
	if root == "" {
		os.Exit(m.Run())
	}
	fmt.Print(newDirectoryStore(root, osFileSystem{}).Create(context.Background(), "key", func(output io.Writer) error {
		fmt.Print(">")
		_, err := io.Copy(output, os.Stdin)
		return err
	}))
}

type writerProcess struct {
	*exec.Cmd
	input  io.WriteCloser
	output io.Reader
}

// startWriter returns once the process is inside Create.
func startWriter(t *testing.T, root string) writerProcess {
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), writerRootVariable+"="+root)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = io.ReadFull(output, make([]byte, 1))
	require.NoError(t, err)
	return writerProcess{command, input, output}
}

func openTestDirectory(t *testing.T, root string, injector *faults.Injector) Store {
	store, err := Open((&url.URL{Scheme: "file", Path: root}).String(), injector)
	require.NoError(t, err)
	return store
}

func requireTemporaryFileCount(t *testing.T, root string, expected int) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(root, temporaryDirectoryName, "*", "*"))
	require.NoError(t, err)
	require.Len(t, paths, expected)
}

func TestDirectoryConformance(t *testing.T) {
	runConformanceSuite(t, func(t *testing.T) Store {
		root := filepath.Join(t.TempDir(), "new #1?", "objects")
		t.Cleanup(func() { requireTemporaryFileCount(t, root, 0) })
		return openTestDirectory(t, root, nil)
	})
}

func TestExactlyOneProcessCreatesAnObject(t *testing.T) {
	root := t.TempDir()
	writers := make([]writerProcess, 4)
	for index := range writers {
		writers[index] = startWriter(t, root)
		_, err := writers[index].input.Write([]byte{byte(index)})
		require.NoError(t, err)
	}
	for _, writer := range writers {
		require.NoError(t, writer.input.Close())
	}
	var winners []byte
	for index, writer := range writers {
		result, err := io.ReadAll(writer.output)
		require.NoError(t, err)
		require.NoError(t, writer.Wait())
		if string(result) != ErrExists.Error() {
			require.Equal(t, "<nil>", string(result))
			winners = append(winners, byte(index))
		}
	}
	data, err := ReadAll(t.Context(), openTestDirectory(t, root, nil), "key")
	require.NoError(t, err)
	require.Equal(t, data, winners)
}

func TestOnlyTemporaryFilesOfDeadWritersAreRemoved(t *testing.T) {
	root := t.TempDir()
	writer := startWriter(t, root)
	store := openTestDirectory(t, root, nil)
	require.NoError(t, CreateFromBytes(t.Context(), store, "a", nil))
	requireListing(t, store, "", "a")
	requireTemporaryFileCount(t, root, 1)

	require.NoError(t, writer.Process.Kill())
	require.Error(t, writer.Wait())
	requireListing(t, openTestDirectory(t, root, nil), "", "a")
	requireTemporaryFileCount(t, root, 1) // A store that only reads changes nothing.
	time.Sleep(cleanupInterval)
	requireListing(t, store, "", "a")
	requireTemporaryFileCount(t, root, 0)
}

func TestFaultPoints(t *testing.T) {
	injector := new(faults.Injector)
	store := openTestDirectory(t, t.TempDir(), injector)

	injector.SetRules(faults.Rule{Point: FaultPut, Action: faults.Hang})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, CreateFromBytes(ctx, store, "hung", nil), context.DeadlineExceeded)

	injector.SetRules(faults.Rule{Point: FaultAfterPut, Action: faults.Fail})
	require.ErrorIs(t, CreateFromBytes(t.Context(), store, "stored", nil), faults.ErrInjected)
	requireListing(t, store, "", "stored")
}

func TestOpenRejectsAmbiguousURLs(t *testing.T) {
	for _, storeURL := range []string{"", "objects", "file://objects", "file:objects", "file:///a?b", "gs://bucket", "::"} {
		_, err := Open(storeURL, nil)
		require.ErrorContains(t, err, "object store URL", storeURL)
	}
}

// An object that went to an empty mount point would be committed, and be hidden by the next mount.
func TestCreateFailsWhileTheRootIsUnmounted(t *testing.T) {
	root := filepath.Join(t.TempDir(), "objects")
	store := openTestDirectory(t, root, nil)
	require.NoError(t, CreateFromBytes(t.Context(), store, "identity", nil))
	require.NoError(t, os.Rename(root, root+".unmounted"))
	require.ErrorContains(t, CreateFromBytes(t.Context(), store, "a/1", nil), "unmounted")
	require.NoError(t, os.Mkdir(root, 0o700))
	require.ErrorContains(t, CreateFromBytes(t.Context(), store, "a/1", nil), "unmounted")

	require.NoError(t, os.Remove(root))
	require.NoError(t, os.Rename(root+".unmounted", root))
	require.NoError(t, CreateFromBytes(t.Context(), store, "a/1", nil))
}

func TestUnmountedRootIsNotReportedAsEmpty(t *testing.T) {
	root := filepath.Join(t.TempDir(), "objects")
	store, ctx := openTestDirectory(t, root, nil), t.Context()
	require.NoError(t, CreateFromBytes(ctx, store, "identity", nil))
	require.NoError(t, CreateFromBytes(ctx, store, "a/1", []byte{1}))
	require.NoError(t, os.Rename(root, root+".unmounted"))
	_, getErr := store.Get(ctx, "a/1")
	_, sizeErr := store.GetSize(ctx, "a/1")
	_, listErr := store.List(ctx, "a/")
	for operation, err := range map[string]error{
		"Get": getErr, "GetSize": sizeErr, "List": listErr, "ReadAt": store.ReadAt(ctx, "a/1", []byte{0}, 0),
		"Delete": store.Delete(ctx, "a/1"), "DeleteAll": store.DeleteAll(ctx, "a/"),
	} {
		require.ErrorContains(t, err, "was unmounted", operation)
		require.NotErrorIs(t, err, ErrNotFound, operation)
	}
}

func TestUnmountedDirectoryIsNotEmptyForAReader(t *testing.T) {
	ctx, root := t.Context(), filepath.Join(t.TempDir(), "store")
	writer, reader := newDirectoryStore(root, osFileSystem{}), newDirectoryStore(root, osFileSystem{})
	for _, key := range []string{"cluster.json", "shard/segment"} {
		require.NoError(t, CreateFromBytes(ctx, writer, key, nil))
		_, err := reader.GetSize(ctx, key)
		require.NoError(t, err)
	}
	require.NoError(t, os.Rename(root, root+".unmounted"))
	require.NoError(t, os.Mkdir(root, 0o700))
	for _, store := range []Store{writer, reader} {
		_, err := store.List(ctx, "")
		require.ErrorContains(t, err, "was unmounted")
		_, err = store.Get(ctx, "shard/segment")
		require.ErrorContains(t, err, "was unmounted")
	}
}
