package wal_test

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal/crashfs"
)

const (
	directory = "/wal"
	fileSize  = 4 * wal.BlockSize
	timeout   = 30 * time.Second
)

// testLog records what a log applies.
type testLog struct {
	*wal.Log
	applied []byte
	spans   []wal.Span
}

func tryOpenLog(t testing.TB, config wal.Config) (*testLog, error) {
	log := &testLog{}
	var err error
	log.Log, err = wal.Open(config, func(payload []byte, start wal.Location) error {
		if len(payload) > 0 {
			log.applied = append(log.applied, payload...)
			log.spans = append(log.spans, wal.Span{Location: start, Size: uint32(len(payload)), Checksum: wal.ComputeChecksum(payload)})
		}
		return nil
	})
	if err == nil {
		t.Cleanup(func() { _ = log.Close() })
	}
	return log, err
}

func newConfig(fileSystem wal.FileSystem) wal.Config {
	return wal.Config{Directory: directory, FileSystem: fileSystem, FileSize: fileSize}
}

func openLog(t testing.TB, config wal.Config) *testLog {
	t.Helper()
	log, err := tryOpenLog(t, config)
	require.NoError(t, err)
	return log
}

func (l *testLog) appendAndWait(data []byte) error {
	result := make(chan error, 1)
	l.Append(len(data), func(buffer []byte) []byte { return append(buffer, data...) }, func(err error) { result <- err })
	return <-result
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func generateBytes(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

// writeClosedLog writes ten one-block frames, which fill two files and a half.
func writeClosedLog(t testing.TB) (*crashfs.FileSystem, *testLog) {
	fileSystem, random := crashfs.New(), newRandom(1)
	log := openLog(t, newConfig(fileSystem))
	for range 10 {
		require.NoError(t, log.appendAndWait(generateBytes(random, 3000)))
	}
	require.NoError(t, log.Close())
	return fileSystem, log
}

func getFilePath(number uint32) string { return filepath.Join(directory, wal.FormatFileName(number)) }

func overwriteBytes(t testing.TB, fileSystem wal.FileSystem, path string, offset int64, data []byte) {
	file, err := fileSystem.OpenFile(path)
	require.NoError(t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(t, err)
}

func TestRealDirectoryKeepsPayloadsAndIdentity(t *testing.T) {
	config := wal.Config{Directory: filepath.Join(t.TempDir(), "new", "wal"), FileSize: fileSize}
	log := openLog(t, config)
	require.NoError(t, log.SetClusterID("first"))
	require.ErrorContains(t, log.SetClusterID("second"), `belongs to cluster "first"`)
	var payloads [][]byte
	for _, size := range []int{1, wal.BlockSize - 32, wal.BlockSize, 3 << 20, 100, fileSize} {
		payloads = append(payloads, generateBytes(newRandom(uint64(size)), size))
		require.NoError(t, log.appendAndWait(payloads[len(payloads)-1]))
	}
	require.NoError(t, log.Close())
	require.ErrorIs(t, log.appendAndWait([]byte("late")), wal.ErrClosed)

	reopened := openLog(t, config)
	require.Equal(t, bytes.Join(payloads, nil), reopened.applied)
	for index, span := range reopened.spans {
		data, err := reopened.Read(span)
		require.NoError(t, err)
		require.Equal(t, payloads[index], data)
	}
	require.Positive(t, reopened.GetUsage().FreeBytes)
	require.NoError(t, reopened.Close())
	require.Equal(t, log.GetIdentity(), reopened.GetIdentity(), "a restart must not advance the sync counter")
}

func TestCallbacksRunInLogOrderAfterApply(t *testing.T) {
	log := openLog(t, newConfig(crashfs.New()))
	var encodedCount, completedCount, violationCount int
	var appenders sync.WaitGroup
	for range 8 {
		appenders.Go(func() {
			for range 500 {
				var sequence int
				log.Append(1, func(buffer []byte) []byte {
					encodedCount++
					sequence = encodedCount
					return append(buffer, 1)
				}, func(err error) {
					if completedCount++; err != nil || completedCount != sequence || len(log.applied) < sequence {
						violationCount++
					}
				})
			}
		})
	}
	appenders.Wait()
	require.NoError(t, log.Close())
	require.Equal(t, 4000, completedCount)
	require.Zero(t, violationCount)
}

func TestRepeatedPowerLossKeepsAcknowledgedPayloads(t *testing.T) {
	var lostCount, survivedCount int
	for seed := range uint64(40) {
		random, fileSystem := newRandom(seed), crashfs.New()
		var acknowledged, unacknowledged []byte
		var syncCounter uint64
		for range 15 {
			fileSystem = fileSystem.Crash(random, []float64{0, 0.5, 0.9, 1}[random.IntN(4)])
			fileSystem.LosePowerAfter(random.IntN(40) + len(acknowledged)/(fileSize/2))
			log, err := tryOpenLog(t, newConfig(fileSystem))
			if err != nil {
				require.ErrorIs(t, err, crashfs.ErrPowerLoss, "seed %d", seed)
				continue
			}
			if len(log.applied) > len(acknowledged) {
				acknowledged = append(acknowledged, unacknowledged...)
				survivedCount++
			} else if unacknowledged != nil {
				lostCount++
			}
			require.True(t, bytes.Equal(acknowledged, log.applied), "seed %d", seed)
			require.GreaterOrEqual(t, log.GetIdentity().SyncCounter, syncCounter, "seed %d", seed)
			for err == nil {
				unacknowledged = generateBytes(random, 1+random.IntN(1+random.IntN(fileSize*3/2)))
				if err = log.appendAndWait(unacknowledged); err == nil {
					acknowledged = append(acknowledged, unacknowledged...)
				}
			}
			require.ErrorIs(t, log.Close(), crashfs.ErrPowerLoss)
			syncCounter = log.GetIdentity().SyncCounter
		}
	}
	require.Positive(t, lostCount)
	require.Positive(t, survivedCount)
}

func TestChangeToAnyFrameIsCorruption(t *testing.T) {
	fileSystem, log := writeClosedLog(t)
	for _, span := range log.spans {
		for _, offset := range []int64{-32, -24, -16, -8, 0, 2990} {
			corrupted := fileSystem.Crash(newRandom(0), 0)
			overwriteBytes(t, corrupted, getFilePath(span.File), int64(span.Offset)+offset, []byte("change"))
			_, err := tryOpenLog(t, newConfig(corrupted))
			require.ErrorIs(t, err, wal.ErrCorrupt, "span %v, offset %d", span, offset)
		}
	}
}

func TestMissingOrErasedFileIsCorruption(t *testing.T) {
	fileSystem, _ := writeClosedLog(t)
	for _, path := range []string{getFilePath(1), getFilePath(2), filepath.Join(directory, "identity")} {
		corrupted := fileSystem.Crash(newRandom(0), 0)
		overwriteBytes(t, corrupted, path, 0, make([]byte, fileSize))
		_, err := tryOpenLog(t, newConfig(corrupted))
		require.ErrorIs(t, err, wal.ErrCorrupt, "erased %s", path)
		require.NoError(t, corrupted.Remove(path))
		_, err = tryOpenLog(t, newConfig(corrupted))
		require.ErrorIs(t, err, wal.ErrCorrupt, "removed %s", path)
	}
}

func TestFailedSyncIsPermanentAndRecoveryRewritesTheFrame(t *testing.T) {
	fileSystem := crashfs.New()
	log := openLog(t, newConfig(fileSystem))
	require.NoError(t, log.appendAndWait([]byte("a")))
	require.Eventually(t, func() bool { return log.GetUsage().DiskBytes == (1+wal.SpareFileCount)*fileSize }, timeout, time.Millisecond)
	// The failure is armed on the writer goroutine, so that no other frame can receive it.
	require.ErrorIs(t, log.AppendExclusive(1, func(buffer []byte) []byte {
		fileSystem.FailNextSync()
		return append(buffer, 'b')
	}), syscall.EIO)
	require.ErrorIs(t, log.appendAndWait([]byte("x")), syscall.EIO)
	require.ErrorIs(t, log.Sync(), syscall.EIO)
	require.ErrorIs(t, log.Close(), syscall.EIO)
	require.Equal(t, "a", string(log.applied))

	// A restart without power loss reads "b" from the page cache, so it has to make it durable.
	log = openLog(t, newConfig(fileSystem))
	require.NoError(t, log.appendAndWait([]byte("c")))
	require.Equal(t, "abc", string(openLog(t, newConfig(fileSystem.Crash(newRandom(0), 0))).applied))
}

func TestFullDiskFailsAppendsAndAllowsRestart(t *testing.T) {
	fileSystem, payload := crashfs.New(), generateBytes(newRandom(0), 3000)
	fileSystem.SetCapacity(4 * fileSize)
	log := openLog(t, newConfig(fileSystem))
	var err error
	for err == nil {
		err = log.appendAndWait(payload)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorIs(t, log.Close(), syscall.ENOSPC)

	reopened := openLog(t, newConfig(fileSystem))
	require.Equal(t, log.applied, reopened.applied)
	fileSystem.SetCapacity(8 * fileSize)
	require.NoError(t, reopened.appendAndWait(payload))
}

func TestReleasedFilesAreNotReplayed(t *testing.T) {
	fileSystem, _ := writeClosedLog(t)
	log := openLog(t, newConfig(fileSystem))
	require.NoError(t, log.ReleaseFiles(3))
	var expected []wal.Span
	for _, span := range log.spans {
		if span.File >= 3 {
			expected = append(expected, span)
			continue
		}
		require.Eventually(t, func() bool { _, err := log.Read(span); return err != nil }, timeout, time.Millisecond)
	}
	require.NoError(t, log.Close())
	require.Equal(t, expected, openLog(t, newConfig(fileSystem)).spans)
}

func TestRecycledFileDoesNotReplayItsOldFrames(t *testing.T) {
	fileSystem, _ := writeClosedLog(t)
	names, err := fileSystem.ListDirectory(directory)
	require.NoError(t, err)
	fileSystem.SetCapacity(0) // Every further file has to be a recycled one.
	log := openLog(t, newConfig(fileSystem))
	for round := range 10 * len(names) {
		require.NoError(t, log.ReleaseFiles(log.GetUsage().ActiveFile))
		require.NoError(t, log.appendAndWait([]byte{byte(round)}))
	}
	require.NoError(t, log.Close())
	replayed := openLog(t, newConfig(fileSystem)).applied
	require.NotEmpty(t, replayed)
	require.True(t, bytes.HasSuffix(log.applied, replayed))
}

func TestCacheIsBoundedAndDiskReadsAreVerified(t *testing.T) {
	fileSystem := crashfs.New()
	config := wal.Config{Directory: directory, FileSystem: fileSystem, FileSize: 1 << 20, CacheBytes: 4 << 20}
	log, payload := openLog(t, config), generateBytes(newRandom(0), 200<<10)
	for index := range 60 {
		require.NoError(t, log.appendAndWait(payload[index:]))
		require.LessOrEqual(t, log.GetUsage().CacheBytes, config.CacheBytes)
	}
	for index, span := range log.spans {
		data, err := log.Read(span)
		require.NoError(t, err)
		require.True(t, bytes.Equal(payload[index:], data))
		overwriteBytes(t, fileSystem, getFilePath(span.File), int64(span.Offset), []byte("change"))
	}
	_, err := log.Read(log.spans[0])
	require.ErrorIs(t, err, wal.ErrCorrupt)
	_, err = log.Read(log.spans[59])
	require.NoError(t, err, "the newest frame must come from memory")
}

// FuzzRecovery checks that an arbitrary overwrite yields either every payload or ErrCorrupt. The overwrite
// stays within one block, because erasing a frame and all its successors produces a valid old disk.
func FuzzRecovery(f *testing.F) {
	f.Add(uint8(0), uint16(0), []byte{1})
	f.Add(uint8(1), uint16(wal.BlockSize+16), []byte{255, 255, 255, 255})
	f.Add(uint8(2), uint16(3*wal.BlockSize), []byte("after the last frame"))
	fileSystem, original := writeClosedLog(f)
	f.Fuzz(func(t *testing.T, file uint8, offset uint16, overwrite []byte) {
		corrupted := fileSystem.Crash(newRandom(0), 0)
		overwrite = overwrite[:min(len(overwrite), wal.BlockSize-int(offset%wal.BlockSize))]
		overwriteBytes(t, corrupted, getFilePath(1+uint32(file%3)), int64(offset%fileSize), overwrite)
		log, err := tryOpenLog(t, newConfig(corrupted))
		if err != nil {
			require.ErrorIs(t, err, wal.ErrCorrupt)
			return
		}
		require.Equal(t, original.applied, log.applied)
	})
}
