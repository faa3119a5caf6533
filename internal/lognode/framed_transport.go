package lognode

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strconv"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/rpc"
	"github.com/gunnarsen-visual/veclog/internal/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/rpc/peerpb"
)

// The framed transport replaces the Replicate call with a plain connection on a second port. A frame is a
// 4-byte little-endian size and a MessageBatch.
const frameReadBufferSize = 64 << 10

// listenForFrames accepts framed connections until the node stops, and returns their port.
func (n *logNode) listenForFrames() (uint32, error) {
	host, _, err := net.SplitHostPort(n.runtime.ListenAddress)
	if err != nil {
		return 0, err
	}
	listener, err := n.runtime.Security.ListenInternal(net.JoinHostPort(host, "0"))
	if err != nil {
		return 0, err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	go func() {
		for n.ctx.Err() == nil {
			connection, err := listener.Accept()
			if err != nil {
				time.Sleep(reconnectDelay)
				continue
			}
			go func() { n.logger.Debug("framed connection ended", "error", n.receiveFrames(connection)) }()
		}
	}()
	return uint32(listener.Addr().(*net.TCPAddr).Port), nil
}

func (n *logNode) receiveFrames(connection net.Conn) error {
	defer connection.Close()
	defer context.AfterFunc(n.ctx, func() { connection.Close() })()
	receiver, reader := newMessageReceiver(n), bufio.NewReaderSize(connection, frameReadBufferSize)
	var prefix [4]byte
	for {
		if _, err := io.ReadFull(reader, prefix[:]); err != nil {
			return err
		}
		size := binary.LittleEndian.Uint32(prefix[:])
		if size > rpc.MaxMessageSize {
			return fmt.Errorf("frame has %d bytes; the limit is %d", size, rpc.MaxMessageSize)
		}
		data, batch := make([]byte, size), &peerpb.MessageBatch{}
		if _, err := io.ReadFull(reader, data); err != nil {
			return err
		}
		if err := batch.UnmarshalVTUnsafe(data); err != nil {
			return err
		}
		if err := receiver.dispatchBatch(n.ctx, batch); err != nil {
			return err
		}
	}
}

// GetFramePort implements peerpb.PeerServer.
func (s *peerServer) GetFramePort(ctx context.Context, _ *peerpb.GetFramePortRequest) (*peerpb.GetFramePortResponse, error) {
	if err := s.node.waitUntilStarted(ctx); err != nil {
		return nil, err
	}
	return &peerpb.GetFramePortResponse{Port: s.node.framePort}, nil
}

// openFramedStream has the contract of openGRPCStream, which it uses for a peer without a frame port.
func (p *peer) openFramedStream(ctx context.Context, client peerpb.PeerClient, ended chan<- error) (frameSender, error) {
	response, err := client.GetFramePort(ctx, &peerpb.GetFramePortRequest{})
	if err != nil {
		return nil, err
	}
	if response.Port == 0 {
		return openGRPCStream(ctx, client, ended)
	}
	host, _, err := net.SplitHostPort(p.node.runtime.Catalog.Snapshot().Nodes[p.name].GetAddress())
	if err != nil {
		return nil, err
	}
	connection, err := p.node.runtime.Security.DialNode(ctx, net.JoinHostPort(host, strconv.Itoa(int(response.Port))))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	go func() {
		_, err := connection.Read(make([]byte, 1))
		ended <- err
	}()
	return func(frame *codec.PayloadMessage) error { return writeFrame(connection, frame) }, nil
}

func writeFrame(connection net.Conn, frame *codec.PayloadMessage) error {
	parts, err := frame.MarshalBuffers()
	if err != nil {
		return err
	}
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	buffers := append(net.Buffers{binary.LittleEndian.AppendUint32(nil, uint32(size))}, parts...)
	_, err = buffers.WriteTo(connection)
	return err
}
