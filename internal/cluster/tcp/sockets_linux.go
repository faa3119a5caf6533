package tcp

import (
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// ListSockets returns the descriptors of this process's connections to one of remotePorts. Their owners can close them at any time.
func ListSockets(remotePorts []int) (descriptors []int, err error) {
	entries, err := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name()) // Every name is a number.
		remotePort := -1
		// An error means that the descriptor is not a connected socket.
		switch address, _ := unix.Getpeername(descriptor); address := address.(type) {
		case *unix.SockaddrInet4:
			remotePort = address.Port
		case *unix.SockaddrInet6:
			remotePort = address.Port
		}
		if slices.Contains(remotePorts, remotePort) {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors, err
}

// SetSilenceTimeout makes Linux close this process's current connections to remotePorts once their remote host has acknowledged
// nothing for timeout, whether or not they have data to send. It serves libraries that dial without a hook for socket options.
func SetSilenceTimeout(remotePorts []int, timeout time.Duration) error {
	const probeIntervalS = 1
	descriptors, err := ListSockets(remotePorts)
	for _, descriptor := range descriptors {
		// These fail only if the socket has been closed since the listing.
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, probeIntervalS)
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, probeIntervalS)
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
	}
	return err
}
