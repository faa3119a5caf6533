package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// Ports come from below the ephemeral range (by default 32768 and up on Linux, 49152 on macOS). Otherwise any
// outgoing connection could take the port of a node that is restarting.
const (
	firstBlockPort = 10240
	portBlockSize  = 64
	portBlockCount = (32768 - firstBlockPort) / portBlockSize
)

// portAllocator owns blocks of consecutive ports for one cluster.
//
// A listener on a block's first port is its lock, which the kernel releases with the process. While the
// cluster is stopped, a symbolic link to its directory makes new clusters prefer other blocks.
type portAllocator struct {
	dataDirectory string
	locks         map[int]net.Listener // by first port
}

// lockPorts takes the blocks of ports that an earlier run allocated. It fails if a block or port is in use.
func (a *portAllocator) lockPorts(ports []int) error {
	for _, port := range ports {
		block := port - port%portBlockSize
		// A child process that was forked but has not yet executed can hold a closed listener briefly.
		deadline := time.Now().Add(lockTimeout)
		for a.locks[block] == nil && a.lockBlock(block) != nil || hasListener(port) {
			if time.Now().After(deadline) {
				if a.locks[block] == nil {
					return fmt.Errorf("port %d of %s is in the block of a running cluster, which holds port %d", port, a.dataDirectory, block)
				}
				return fmt.Errorf("port %d of %s is in use by another listener", port, a.dataDirectory)
			}
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}

// allocatePorts returns portCount free ports that are not among usedPorts.
func (a *portAllocator) allocatePorts(portCount int, usedPorts []int) ([]int, error) {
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

func (a *portAllocator) lockNewBlock() error {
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

func (a *portAllocator) lockBlock(block int) error {
	listener, err := net.Listen("tcp", formatAddress(block))
	if err != nil {
		return err
	}
	a.locks[block] = listener
	// The reservation is advisory, so a read-only temporary directory is not an error.
	path := getReservationPath(block)
	_ = os.MkdirAll(filepath.Dir(path), 0o700)
	_ = os.Remove(path)
	_ = os.Symlink(filepath.Join(a.dataDirectory, layoutFileName), path)
	return nil
}

func (a *portAllocator) releaseBlocks() {
	for _, listener := range a.locks {
		listener.Close()
	}
}

// isReserved reports whether the data directory that last used block still exists.
func isReserved(block int) bool {
	_, err := os.Stat(getReservationPath(block))
	return err == nil
}

func getReservationPath(block int) string {
	return filepath.Join(os.TempDir(), fmt.Sprintf("veclog-ports-%d", os.Getuid()), strconv.Itoa(block))
}

func hasListener(port int) bool {
	listener, err := net.Listen("tcp", formatAddress(port))
	if err == nil {
		listener.Close()
	}
	return err != nil
}

func formatAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

func (a *portAllocator) allocateNode(role string, index int, usedPorts []int) (nodeLayout, error) {
	portCount := 2
	if role == metapb.RoleMeta || role == metapb.RoleGateway {
		portCount += 2
	}
	ports, err := a.allocatePorts(portCount, usedPorts)
	if err != nil {
		return nodeLayout{}, err
	}
	return nodeLayout{Role: role, Index: index, InternalPort: ports[0], AdminPort: ports[1], RolePorts: ports[2:]}, nil
}
