// Package ports allocates loopback ports that stay free while their server is stopped.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

// Ports come from below the ephemeral range (by default 32768 and up on Linux, 49152 on macOS). Otherwise any
// outgoing connection could take the port of a node that is restarting.
const (
	firstBlockPort = 10240
	portBlockSize  = 64
	portBlockCount = (32768 - firstBlockPort) / portBlockSize
)

const lockTimeout = time.Second

// Allocator owns blocks of consecutive ports for one cluster.
//
// A listener on a block's first port is its lock, which the kernel releases with the process. While the
// cluster is stopped, a symbolic link to its file at ownerPath makes new clusters prefer other blocks.
type Allocator struct {
	ownerPath string
	locks     map[int]net.Listener // by first port
}

// NewAllocator returns an allocator whose blocks stay reserved while ownerPath exists.
func NewAllocator(ownerPath string) *Allocator {
	return &Allocator{ownerPath: ownerPath, locks: map[int]net.Listener{}}
}

// LockPorts takes the blocks of ports that an earlier run allocated. It fails if a block or port is in use.
func (a *Allocator) LockPorts(ports []int) error {
	for _, port := range ports {
		block := port - port%portBlockSize
		// A child process that was forked but has not yet executed can hold a closed listener briefly.
		deadline := time.Now().Add(lockTimeout)
		for a.locks[block] == nil && a.lockBlock(block) != nil || hasListener(port) {
			if time.Now().After(deadline) {
				if a.locks[block] == nil {
					return fmt.Errorf("port %d of %s is in the block of a running cluster, which holds port %d", port, filepath.Dir(a.ownerPath), block)
				}
				return fmt.Errorf("port %d of %s is in use by another listener", port, filepath.Dir(a.ownerPath))
			}
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}

// AllocatePorts returns portCount free ports that are not among usedPorts.
func (a *Allocator) AllocatePorts(portCount int, usedPorts []int) ([]int, error) {
	for {
		var ports []int
		for block := range a.locks {
			for port := block + 1; port < block+portBlockSize && len(ports) < portCount; port++ {
				if !slices.Contains(usedPorts, port) && !hasListener(port) {
					ports = append(ports, port)
				}
			}
		}
		if len(ports) == portCount {
			return ports, nil
		}
		if err := a.lockNewBlock(); err != nil {
			return nil, err
		}
	}
}

func (a *Allocator) lockNewBlock() error {
	// Other systems have no such file.
	ephemeralRange, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	blocks := listPortBlocks(string(ephemeralRange))
	for _, allowReserved := range []bool{false, true} {
		for _, block := range blocks {
			if (allowReserved || !isReserved(block)) && a.lockBlock(block) == nil {
				return nil
			}
		}
	}
	return fmt.Errorf("none of the %d port blocks from port %d is free", portBlockCount, firstBlockPort)
}

// listPortBlocks returns each block's first port in random order, but the blocks that overlap
// ephemeralRange ("FIRST LAST", or empty) after the others.
func listPortBlocks(ephemeralRange string) []int {
	var firstPort, lastPort int
	_, _ = fmt.Sscan(ephemeralRange, &firstPort, &lastPort)
	var disjoint, overlapping []int
	for _, index := range rand.Perm(portBlockCount) {
		if block := firstBlockPort + index*portBlockSize; block+portBlockSize <= firstPort || block > lastPort {
			disjoint = append(disjoint, block)
		} else {
			overlapping = append(overlapping, block)
		}
	}
	return append(disjoint, overlapping...)
}

func (a *Allocator) lockBlock(block int) error {
	listener, err := net.Listen("tcp", FormatAddress(block))
	if err != nil {
		return err
	}
	a.locks[block] = listener
	// The reservation is advisory, so a read-only temporary directory is not an error.
	path := getReservationPath(block)
	_ = os.MkdirAll(filepath.Dir(path), 0o700)
	_ = os.Remove(path)
	_ = os.Symlink(a.ownerPath, path)
	return nil
}

// ReleaseBlocks lets other allocators take the ports.
func (a *Allocator) ReleaseBlocks() {
	for _, listener := range a.locks {
		listener.Close()
	}
}

// isReserved reports whether the owner that last used block still exists.
func isReserved(block int) bool {
	_, err := os.Stat(getReservationPath(block))
	return err == nil
}

func getReservationPath(block int) string {
	return filepath.Join(os.TempDir(), fmt.Sprintf("veclog-ports-%d", os.Getuid()), strconv.Itoa(block))
}

func hasListener(port int) bool {
	listener, err := net.Listen("tcp", FormatAddress(port))
	if err == nil {
		listener.Close()
	}
	return err != nil
}

// FormatAddress returns the loopback address of port.
func FormatAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}
