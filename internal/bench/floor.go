package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	// floorRoundTripCount covers a probe's hops: client to gateway, gateway to log leader and leader to follower
	// for the insert, then client to gateway and gateway to query node for the search.
	floorRoundTripCount = 5
	floorSampleInterval = 10 * time.Millisecond
	floorSyncSize       = 4096
	// floorTimeout limits a dial, and the time by which the last sample may exceed the duration.
	floorTimeout = 10 * time.Second
)

// A request and its response are one of these bytes.
const (
	echoRequest byte = iota
	syncRequest
)

// FloorConfig configures the measurement of the latency that machines add to a probe without veclog.
type FloorConfig struct {
	ListenAddress, Directory string
	Peers, SyncPeers         []string
	Duration                 time.Duration
}

// RegisterFlags binds the fields of c to flags.
func (c *FloorConfig) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.ListenAddress, "listen-address", "", "answer other floor processes at this address, without authentication, until interrupted")
	flags.StringVar(&c.Directory, "data-dir", ".", "directory in which --listen-address syncs a temporary file; use the log's disk")
	flags.StringSliceVar(&c.Peers, "peers", nil, "measure round trips to these listening processes on other machines")
	flags.StringSliceVar(&c.SyncPeers, "sync-peers", nil, "listening processes on log machines, one of which syncs in each sample")
	flags.DurationVar(&c.Duration, "duration", time.Minute, "duration of the measurement")
}

// FloorReport describes samples of floorRoundTripCount consecutive round trips, one of which includes a sync.
type FloorReport struct {
	RoundTrip     Latency `json:"round_trip"`
	SyncRoundTrip Latency `json:"sync_round_trip"`
	Total         Latency `json:"total"`
}

// ServeFloor answers the requests of MeasureFloor until ctx ends, and closes listener.
func ServeFloor(ctx context.Context, listener net.Listener, directory string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	file, err := createSyncedFile(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	// The first write allocates the block, which the WAL also does in advance.
	for err = syncFloorBlock(file); err == nil; {
		var connection net.Conn
		if connection, err = listener.Accept(); err == nil {
			go answerFloorRequests(connection, file)
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return err
}

func answerFloorRequests(connection net.Conn, file *os.File) {
	defer connection.Close()
	request := make([]byte, 1)
	for err := error(nil); err == nil; {
		if _, err = io.ReadFull(connection, request); err == nil && request[0] == syncRequest {
			err = syncFloorBlock(file)
		}
		if err == nil {
			_, err = connection.Write(request)
		}
	}
}

// createSyncedFile returns an unlinked file, each write to which includes the fdatasync that the WAL uses.
func createSyncedFile(directory string) (*os.File, error) {
	path := filepath.Join(directory, fmt.Sprintf("veclog-floor-%x", rand.Uint64()))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL|syscall.O_DSYNC, 0o600)
	if err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	return file, os.Remove(path)
}

func syncFloorBlock(file *os.File) error {
	_, err := file.WriteAt(make([]byte, floorSyncSize), 0)
	return err
}

// MeasureFloor takes one sample at a time for config.Duration. Each round trip goes to a random peer.
func MeasureFloor(ctx context.Context, config FloorConfig) (*FloorReport, error) {
	ctx, cancel := context.WithTimeout(ctx, config.Duration+floorTimeout)
	defer cancel()
	var connections [syncRequest + 1][]net.Conn
	for request, addresses := range [][]string{echoRequest: config.Peers, syncRequest: config.SyncPeers} {
		if len(addresses) == 0 {
			return nil, fmt.Errorf("--peers is %q and --sync-peers is %q, expected an address in each", config.Peers, config.SyncPeers)
		}
		for _, address := range addresses {
			connection, err := (&net.Dialer{Timeout: floorTimeout}).DialContext(ctx, "tcp", address)
			if err != nil {
				return nil, err
			}
			context.AfterFunc(ctx, func() { connection.Close() })
			connections[request] = append(connections[request], connection)
		}
	}
	roundTrips, totals := [...]*latencyRecorder{echoRequest: newLatencyRecorder(), syncRequest: newLatencyRecorder()}, newLatencyRecorder()
	for startTime := time.Now(); time.Since(startTime) < config.Duration; {
		var total time.Duration
		for _, request := range [floorRoundTripCount]byte{2: syncRequest} {
			latency, err := timeRoundTrip(connections[request][rand.IntN(len(connections[request]))], request)
			if err != nil {
				return nil, err
			}
			roundTrips[request].recordLatency(latency)
			total += latency
		}
		totals.recordLatency(total)
		if err := wait.Sleep(ctx, floorSampleInterval-total); err != nil {
			return nil, err
		}
	}
	return &FloorReport{roundTrips[echoRequest].endInterval(), roundTrips[syncRequest].endInterval(), totals.endInterval()}, nil
}

func timeRoundTrip(connection net.Conn, request byte) (time.Duration, error) {
	message, startTime := []byte{request}, time.Now()
	_, err := connection.Write(message)
	if err == nil {
		_, err = io.ReadFull(connection, message)
	}
	if err != nil {
		return 0, fmt.Errorf("round trip to %s: %w", connection.RemoteAddr(), err)
	}
	return time.Since(startTime), nil
}
