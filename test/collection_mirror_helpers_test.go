package test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/bench/scrape"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// mirrorProcess is a running `veclog mirror`.
type mirrorProcess struct {
	t       *testing.T
	command *exec.Cmd
	logPath string
	// err is valid once exited is closed.
	exited chan struct{}
	err    error
}

func joinAddresses(cluster *harness.Cluster) string {
	return strings.Join(cluster.GetGRPCAddresses(), ",")
}

func startMirror(t *testing.T, source *harness.Cluster, arguments ...string) *mirrorProcess {
	return startMirrorAt(t, joinAddresses(source), arguments...)
}

func startMirrorAt(t *testing.T, address string, arguments ...string) *mirrorProcess {
	p := &mirrorProcess{t: t, logPath: filepath.Join(t.TempDir(), "mirror.log"), exited: make(chan struct{})}
	output, err := os.Create(p.logPath)
	require.NoError(t, err)
	defer output.Close()
	common := []string{"mirror", "--address", address, "--metrics-address", "127.0.0.1:0"}
	if !slices.Contains(arguments, "--fence-timeout") {
		common = append(common, "--fence-timeout", harness.Timeout.String())
	}
	p.command = exec.CommandContext(t.Context(), harness.GetBinary(t), append(common, arguments...)...)
	p.command.Stdout, p.command.Stderr = output, output
	require.NoError(t, p.command.Start())
	go func() {
		p.err = p.command.Wait()
		close(p.exited)
	}()
	t.Cleanup(func() {
		if <-p.exited; t.Failed() {
			t.Logf("output of mirror %q:\n%s", arguments, p.readOutput())
		}
	})
	return p
}

func (p *mirrorProcess) readOutput() string {
	output, err := os.ReadFile(p.logPath)
	require.NoError(p.t, err)
	return string(output)
}

func (p *mirrorProcess) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *mirrorProcess) waitForOutput(text string) {
	p.t.Helper()
	harness.WaitUntil(p.t, "the mirror prints "+text, func() bool {
		hasExited, isPrinted := p.hasExited(), strings.Contains(p.readOutput(), text)
		require.True(p.t, isPrinted || !hasExited, "the mirror has exited without printing %q", text)
		return isPrinted
	})
}

// waitForExit returns an error with the output, unless the exit status is 0.
func (p *mirrorProcess) waitForExit() error {
	p.t.Helper()
	if harness.WaitUntil(p.t, "the mirror exits", p.hasExited); p.err != nil {
		return fmt.Errorf("%w: %s", p.err, p.readOutput())
	}
	return nil
}

func (p *mirrorProcess) sendSignal(signal syscall.Signal) {
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		require.NoError(p.t, err)
	}
}

func (p *mirrorProcess) kill() {
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}

// readCopiedTime returns a time before which, according to the lag metric, every acknowledged write is in the target.
func (p *mirrorProcess) readCopiedTime() time.Time {
	p.waitForOutput("serving metrics")
	requestTime := time.Now()
	response, err := http.Get("http://" + regexp.MustCompile(`"serving metrics" address=(\S+)`).FindStringSubmatch(p.readOutput())[1] + "/metrics")
	require.NoError(p.t, err)
	defer response.Body.Close()
	families, err := scrape.ParseFamilies(response.Body)
	require.NoError(p.t, err)
	lagSeconds := min(families["veclog_mirror_lag_seconds"].Metric[0].Gauge.GetValue(), time.Hour.Seconds())
	return requestTime.Add(-time.Duration(lagSeconds * float64(time.Second)))
}

func (p *mirrorProcess) waitUntilCaughtUp() {
	p.t.Helper()
	startTime := time.Now()
	harness.WaitUntil(p.t, "the mirror catches up", func() bool { return p.readCopiedTime().After(startTime) })
}

func createMirrorSource(t *testing.T, c *client.Client, name string) client.Collection {
	schema := client.Collection{Name: name, Dimension: 2, Metric: client.L2, ShardCount: 8, SealInterval: time.Second, TombstoneRetention: time.Hour}
	collection, err := c.CreateCollection(harness.NewContext(t), schema)
	require.NoError(t, err)
	return collection
}

func describeCollection(t *testing.T, c *client.Client, name string) client.Collection {
	collection, err := c.DescribeCollection(harness.NewContext(t), name)
	require.NoError(t, err)
	return collection
}

// scanRowsByKey returns every live row with its vector and version.
func scanRowsByKey(t *testing.T, c *client.Client, name string) map[string]client.Row {
	rows := map[string]client.Row{}
	for page, err := range c.ScanPages(harness.NewContext(t), name, client.ScanQuery{IncludeVector: true}, client.WithStrongConsistency(), client.WithoutSessionPositions()) {
		require.NoError(t, err)
		for _, row := range page.Rows {
			rows[row.Key] = row
		}
	}
	return rows
}

const (
	revisionWriterCount = 4
	keysPerWriter       = 100
)

// keyRevision is one write of a key.
type keyRevision struct {
	// row is nil for a delete.
	row *client.Row
	// acknowledgedTime is zero if the write has not succeeded.
	acknowledgedTime time.Time
}

// revisionLoad inserts and deletes keys, each of which has one writer. Every vector begins with a revision that increases with
// each write, and half of the writers also send that as the version. A failed write is repeated until it succeeds.
type revisionLoad struct {
	t                         *testing.T
	tasks                     errgroup.Group
	isStopping                atomic.Bool
	cancel                    context.CancelFunc
	successCount, repeatCount atomic.Int64

	mutex     sync.Mutex
	histories map[string][]*keyRevision
}

func startRevisionLoad(t *testing.T, c *client.Client, name string) *revisionLoad {
	l := &revisionLoad{t: t, histories: map[string][]*keyRevision{}}
	ctx, cancel := context.WithCancel(t.Context())
	l.cancel = cancel
	t.Cleanup(l.abort)
	for writer := range revisionWriterCount {
		l.tasks.Go(func() error {
			for revision := uint64(1); !l.isStopping.Load() && wait.Sleep(ctx, 20*time.Millisecond) == nil; revision++ {
				l.writeRevision(ctx, c, name, writer, revision)
			}
			return nil
		})
	}
	return l
}

func formatRevisionKey(writer, index int) string { return fmt.Sprintf("key-%d-%d", writer, index) }

func (l *revisionLoad) writeRevision(ctx context.Context, c *client.Client, name string, writer int, revision uint64) {
	isDelete, version := rand.IntN(4) == 0, revision*uint64(writer%2)
	var rows []client.Row
	var keys []string
	var written []*keyRevision
	l.mutex.Lock()
	// The last key is written only once, so that no later write can hide its loss.
	for _, index := range append(rand.Perm(keysPerWriter)[:1+rand.IntN(12)], keysPerWriter+int(revision)) {
		row := client.Row{Key: formatRevisionKey(writer, index), Vector: []float32{float32(revision), float32(index)}, Attributes: map[string]any{"revision": float64(revision)}, Version: version}
		entry := &keyRevision{row: &row}
		if isDelete {
			entry.row = nil
		}
		rows, keys, written, l.histories[row.Key] = append(rows, row), append(keys, row.Key), append(written, entry), append(l.histories[row.Key], entry)
	}
	l.mutex.Unlock()
	for err := errors.ErrUnsupported; err != nil; {
		switch {
		case !isDelete:
			_, err = c.Insert(ctx, name, rows)
		case version != 0:
			_, err = c.Delete(ctx, name, keys, client.WithVersions(slices.Repeat([]uint64{version}, len(keys))...))
		default:
			_, err = c.Delete(ctx, name, keys)
		}
		if err != nil {
			if wait.Sleep(ctx, 20*time.Millisecond) != nil {
				return
			}
			l.repeatCount.Add(1)
			l.t.Logf("repeating a write after: %v", err)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range written {
		entry.acknowledgedTime = time.Now()
	}
	l.successCount.Add(1)
}

func (l *revisionLoad) waitForWrites() {
	l.t.Helper()
	expected := l.successCount.Load() + 10*revisionWriterCount
	harness.WaitUntil(l.t, "writes succeed", func() bool { return l.successCount.Load() >= expected })
}

// abort ends the load without waiting for the outcome of its last writes.
func (l *revisionLoad) abort() {
	l.cancel()
	_ = l.tasks.Wait() // The writers return no error.
}

// stop returns the live rows once every write has succeeded.
func (l *revisionLoad) stop() map[string]client.Row {
	l.isStopping.Store(true)
	defer time.AfterFunc(harness.Timeout, l.cancel).Stop()
	require.NoError(l.t, l.tasks.Wait())
	l.t.Logf("%d writes succeeded, and %d calls failed", l.successCount.Load(), l.repeatCount.Load())
	rows := map[string]client.Row{}
	for key, history := range l.histories {
		last := history[len(history)-1]
		require.NotZero(l.t, last.acknowledgedTime, "the last write of %s has not succeeded", key)
		if last.row != nil {
			rows[key] = *last.row
		}
	}
	return rows
}

// requireRecentRows requires that each key has the state of its last write that was acknowledged before copiedTime, or of a later write.
func (l *revisionLoad) requireRecentRows(rows map[string]client.Row, copiedTime time.Time) {
	require.Subset(l.t, slices.Collect(maps.Keys(l.histories)), slices.Collect(maps.Keys(rows)))
	for key, history := range l.histories {
		permitted := []*keyRevision{{}}
		for _, entry := range history {
			if !entry.acknowledgedTime.IsZero() && entry.acknowledgedTime.Before(copiedTime) {
				permitted = nil
			}
			permitted = append(permitted, entry)
		}
		row, isLive := rows[key]
		require.True(l.t, slices.ContainsFunc(permitted, func(entry *keyRevision) bool {
			return entry.row == nil && !isLive || entry.row != nil && isLive && slices.Equal(entry.row.Vector, row.Vector) && entry.row.Version == row.Version
		}), "key %s has the outdated state %v", key, row)
	}
}

// watchRevisions reads every key of a revisionLoad in the named collection until stop is called, and then requires that none has returned to an earlier state.
func watchRevisions(t *testing.T, c *client.Client, name string) (stop func()) {
	var keys []string
	for index := range revisionWriterCount * keysPerWriter {
		keys = append(keys, formatRevisionKey(index/keysPerWriter, index%keysPerWriter))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var task errgroup.Group
	task.Go(func() error {
		// A delete counts as half a revision after the last row that was seen.
		seen := map[string]float32{}
		for wait.Sleep(ctx, 20*time.Millisecond) == nil {
			result, err := c.Get(ctx, name, keys)
			if err != nil {
				continue
			}
			current := map[string]float32{}
			for key, revision := range seen {
				current[key] = float32(int(revision)) + 0.5
			}
			for _, row := range result.Rows {
				if current[row.Key] = row.Vector[0]; row.Vector[0] < seen[row.Key] {
					return fmt.Errorf("key %s has returned from revision %v to %v", row.Key, seen[row.Key], row.Vector[0])
				}
			}
			seen = current
		}
		if len(seen) == 0 {
			return errors.New("no read has returned a row")
		}
		return nil
	})
	return func() {
		cancel()
		require.NoError(t, task.Wait())
	}
}
