package wal_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
)

const (
	benchmarkFileSize = 16 << 20
	// benchmarkEntrySize is about one row of 768 dimensions.
	benchmarkEntrySize = 3100
)

var benchmarkVariants = []struct {
	name   string
	config wal.Config
}{
	{"buffered", wal.Config{BufferedWrites: true}},
	{"direct", wal.Config{}},
	{"direct-paced", wal.Config{CommitInterval: 2 * time.Millisecond}},
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// appendAtRate appends entries open-loop, and returns the time from each Append to its callback.
func appendAtRate(log *wal.Log, bytesPerSecond, entryCount int) ([]time.Duration, error) {
	entry := generateBytes(newRandom(0), benchmarkEntrySize)
	interval := time.Second * benchmarkEntrySize / time.Duration(bytesPerSecond)
	latencies, start := make([]time.Duration, entryCount), time.Now()
	for index := range latencies {
		time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
		appendTime := time.Now()
		log.Append(len(entry), func(buffer []byte) []byte { return append(buffer, entry...) },
			func(error) { latencies[index] = time.Since(appendTime) })
	}
	return latencies, log.Sync()
}

// openReleasingLog returns a log that releases its full files and has already done so several times.
func openReleasingLog(b *testing.B, config wal.Config) *wal.Log {
	config.Directory, config.FileSize = b.TempDir(), benchmarkFileSize
	log, err := wal.Open(config, func([]byte, wal.Location) error { return nil })
	require.NoError(b, err)
	var releaser sync.WaitGroup
	b.Cleanup(func() { require.NoError(b, log.Close()); releaser.Wait() })
	_, err = appendAtRate(log, 1e9, 4*benchmarkFileSize/benchmarkEntrySize)
	require.NoError(b, err)
	releaser.Go(func() {
		for ; log.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if usage := log.GetUsage(); usage.FirstFile < usage.ActiveFile {
				_ = log.ReleaseFiles(usage.ActiveFile) // Close reports the error.
			}
		}
	})
	_, err = appendAtRate(log, 300e6, 3*benchmarkFileSize/benchmarkEntrySize)
	require.NoError(b, err)
	return log
}

// BenchmarkAppendLatency runs three logs on one disk for two seconds, as a local cluster does.
// Run it with -benchtime 1x.
func BenchmarkAppendLatency(b *testing.B) {
	for _, megabytesPerSecond := range []int{12, 123} {
		for _, variant := range benchmarkVariants {
			b.Run(fmt.Sprintf("%dMBps/%s", megabytesPerSecond, variant.name), func(b *testing.B) {
				logs := []*wal.Log{openReleasingLog(b, variant.config), openReleasingLog(b, variant.config), openReleasingLog(b, variant.config)}
				startTime, startCPUTime, startCounter := time.Now(), getProcessCPUTime(b), logs[0].GetIdentity().SyncCounter
				results := make([][]time.Duration, len(logs))
				var appenders errgroup.Group
				for index, log := range logs {
					appenders.Go(func() (err error) {
						results[index], err = appendAtRate(log, megabytesPerSecond*1e6, megabytesPerSecond*2e6/benchmarkEntrySize)
						return err
					})
				}
				require.NoError(b, appenders.Wait())
				seconds := time.Since(startTime).Seconds()
				b.ReportMetric((getProcessCPUTime(b)-startCPUTime).Seconds()/seconds, "cores")
				b.ReportMetric(float64(logs[0].GetIdentity().SyncCounter-startCounter)/seconds, "syncs/s")
				reportLatencies(b, slices.Concat(results...))
			})
		}
	}
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
}

// BenchmarkBacklogRead reads 512 MiB of 256 interleaved groups from disk, one group after another,
// and reports the latency of the appends during the first second. Run it with -benchtime 1x.
func BenchmarkBacklogRead(b *testing.B) {
	const groupCount, entryCount = 256, 512 << 20 / benchmarkEntrySize
	var spans []wal.Span
	logDirectory := b.TempDir()
	log, err := wal.Open(wal.Config{Directory: logDirectory, CacheBytes: 1}, func(payload []byte, start wal.Location) error {
		for offset := 0; offset < len(payload) && len(spans) < entryCount; offset += benchmarkEntrySize {
			checksum := wal.ComputeChecksum(payload[offset:][:benchmarkEntrySize])
			spans = append(spans, wal.Span{Location: start.Add(offset), Size: benchmarkEntrySize, Checksum: checksum})
		}
		return nil
	})
	require.NoError(b, err)
	defer log.Close()
	_, err = appendAtRate(log, 500e6, entryCount)
	require.NoError(b, err)
	for number := range log.GetUsage().ActiveFile {
		file, err := wal.OSFileSystem{}.OpenFile(filepath.Join(logDirectory, wal.FormatFileName(number+1)))
		require.NoError(b, err)
		file.DropCache()
		require.NoError(b, file.Close())
	}

	var latencies []time.Duration
	var appender errgroup.Group
	appender.Go(func() (err error) {
		latencies, err = appendAtRate(log, 123e6, int(123e6)/benchmarkEntrySize)
		return err
	})
	startTime := time.Now()
	for group := range groupCount {
		log.Prefetch(entryCount/groupCount, func(index int) wal.Span { return spans[index*groupCount+group] })
		for index := group; index < entryCount; index += groupCount {
			if _, err := log.Read(spans[index]); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.ReportMetric(entryCount*benchmarkEntrySize/1e6/time.Since(startTime).Seconds(), "read-MB/s")
	require.NoError(b, appender.Wait())
	reportLatencies(b, latencies)
}
