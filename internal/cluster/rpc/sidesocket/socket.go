// Package sidesocket carries the messages of a long gRPC stream on a socket of their own.
//
// gRPC passes each message through a writer and a reader goroutine, and copies it three times. For the log's streams,
// that costs more than the messages' own work (journal/write-path-cpu.md). A side socket is written and read by the
// callers of SendMsg and RecvMsg. The gRPC call stays open, and provides the check of the node's identity, the cancellation,
// the final status, and the polls that detect a stalled socket. After a stall, a Fallback moves the streams to plain gRPC.
//
// The client sends a random token in the call's metadata, dials the same address, and writes a marker byte and that token.
// Each message is then its size as four little-endian bytes, and its protobuf encoding.
//
// Invariant: the call and its socket end together, and each side receives a prefix of the other's messages. Unlike with
// gRPC, the client can lose the messages that precede the status:
//
//  1. The handler sends a response and returns an error.
//  2. The status arrives first, on the other connection, and closes the socket.
//  3. RecvMsg returns the status without the response.
//
// A protocol must therefore treat every end of its stream like a broken connection.
package sidesocket

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
)

const (
	tokenHeader = "veclog-side-socket-bin"
	// marker differs from the first byte of HTTP/2's connection preface.
	marker      = 0
	prefaceSize = 1 + uint64(len(token{}))
	// pairingTimeout limits the client's dial, and how long the server holds a call or a socket without the other.
	pairingTimeout = 3 * time.Second
	// A bare TCP socket copies a large message straight from and to its own buffers, and only needs to read a header and a
	// small message together. With TLS, each write is at least one system call, so the parts of a message are joined first.
	bareBufferSize    = 4 << 10
	wrappedBufferSize = 256 << 10
)

type token [16]byte

// socket sends and receives messages. One goroutine may send while another receives.
type socket struct {
	connection     net.Conn
	maxMessageSize int
	progress       *progress
	reader         *bufio.Reader
	// writer is nil for a bare TCP socket.
	writer                    *bufio.Writer
	parts                     net.Buffers
	sendHeader, receiveHeader [4]byte
}

func newSocket(connection net.Conn, maxMessageSize int, counts *progress) *socket {
	s := &socket{connection: connection, maxMessageSize: maxMessageSize, progress: counts}
	reader := countingReader{connection, counts}
	if _, isBare := connection.(*net.TCPConn); isBare {
		s.reader = bufio.NewReaderSize(reader, bareBufferSize)
	} else {
		s.reader, s.writer = bufio.NewReaderSize(reader, wrappedBufferSize), bufio.NewWriterSize(connection, wrappedBufferSize)
	}
	return s
}

// sendMessage returns once the kernel has the whole message.
func (s *socket) sendMessage(message any) error {
	buffers, err := codec.Codec{}.Marshal(message)
	if err != nil {
		return s.closeWithError(err)
	}
	defer buffers.Free()
	binary.LittleEndian.PutUint32(s.sendHeader[:], uint32(buffers.Len()))
	s.parts = append(s.parts[:0], s.sendHeader[:])
	for _, buffer := range buffers {
		s.parts = append(s.parts, buffer.ReadOnlyData())
	}
	defer clear(s.parts)
	s.progress.sentBytes.Add(uint64(len(s.sendHeader) + buffers.Len()))
	// WriteTo advances its receiver, which must not cost s.parts its capacity.
	if parts := s.parts; s.writer == nil {
		_, err = parts.WriteTo(s.connection)
	} else if _, err = parts.WriteTo(s.writer); err == nil {
		err = s.writer.Flush()
	}
	return s.closeWithError(err)
}

func (s *socket) receiveMessage(message any) error {
	if _, err := io.ReadFull(s.reader, s.receiveHeader[:]); err != nil {
		return s.closeWithError(err)
	}
	size := int(binary.LittleEndian.Uint32(s.receiveHeader[:]))
	if size > s.maxMessageSize {
		return s.closeWithError(fmt.Errorf("message has %d bytes, expected at most %d", size, s.maxMessageSize))
	}
	return s.closeWithError(codec.ReadMessage(s.reader, size, message))
}

// closeWithError does nothing for a nil error. After any other, the socket may be in the middle of a message.
func (s *socket) closeWithError(err error) error {
	if err == nil {
		return nil
	}
	closeConnection(s.connection)
	return status.Errorf(codes.Unavailable, "side socket: %v", err)
}

// closeConnection does not block, although TLS waits for up to 5 s to send its closing alert.
func closeConnection(connection net.Conn) {
	_ = connection.SetDeadline(time.Unix(1, 0)) // It fails only for a closed connection.
	go connection.Close()
}
