// Package tcp opens the sockets between nodes.
package tcp

import (
	"context"
	"net"
	"time"
)

// UserTimeout is how long sent bytes may stay unacknowledged before Linux closes the connection.
//
// It bounds TCP's retransmission backoff, which otherwise keeps a connection silent after a partition for as long
// as the partition lasted. It must stay below the 3 s after which leadership returns to a log node, or clients wait
// for that leader on such connections (journal/separate-machine-faults.md).
const UserTimeout = 2 * time.Second

// Dial connects to host:port.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: setUserTimeout}
	return dialer.DialContext(ctx, "tcp", address)
}

// RestoreUserTimeout sets UserTimeout again. It ignores a connection that is not a bare TCP socket.
func RestoreUserTimeout(connection net.Conn) error {
	socket, isSocket := connection.(*net.TCPConn)
	if !isSocket {
		return nil
	}
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return setUserTimeout("", "", rawSocket)
}

// Listen returns a listener whose connections inherit UserTimeout.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: setUserTimeout}
	// Go's default, a Multipath TCP socket, does not support the option.
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address)
}
