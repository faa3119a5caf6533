package sidesocket

import (
	"cmp"
	"errors"
	"io"
	"net"

	"golang.org/x/sys/unix"
)

// peekByte returns the first byte of connection, and a connection that still reads that byte. A bare TCP socket is not
// wrapped, because gRPC sets its options and reads it without a buffer of its own.
func peekByte(connection net.Conn) (firstByte byte, unread net.Conn, err error) {
	prefix := make([]byte, 1)
	bare, isBare := connection.(*net.TCPConn)
	if !isBare {
		_, err := io.ReadFull(connection, prefix)
		return prefix[0], &prefixedConnection{connection, prefix}, err
	}
	raw, err := bare.SyscallConn()
	if err != nil {
		return 0, nil, err
	}
	var size int
	var peekErr error
	err = raw.Read(func(descriptor uintptr) bool {
		for peekErr = unix.EINTR; errors.Is(peekErr, unix.EINTR); {
			size, _, peekErr = unix.Recvfrom(int(descriptor), prefix, unix.MSG_PEEK)
		}
		return !errors.Is(peekErr, unix.EAGAIN)
	})
	if err = cmp.Or(err, peekErr); err == nil && size == 0 {
		err = io.EOF
	}
	return prefix[0], connection, err
}

// prefixedConnection reads prefix before the bytes of Conn.
type prefixedConnection struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConnection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	size := copy(buffer, c.prefix)
	c.prefix = c.prefix[size:]
	return size, nil
}
