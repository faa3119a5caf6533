package transfer

import (
	"compress/gzip"
	"encoding/binary"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	gzipencoding "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
)

const (
	// UnknownSize is the size of a compressed message. It equals the ContentLength of a chunked HTTP request.
	UnknownSize = -1
	// headerSize covers the compression flag and the big-endian payload size.
	headerSize = 5
	// A read shows progress only when it is complete, but a larger one opens a larger flow control window. At any
	// steady rate that meets the default Total timeout, 1/readsPerMessage of a message meets the Idle timeout.
	readsPerMessage = 16
	minReadSize     = 128 << 10
	// grpc-go extends the window by the size of a read, so each read can cost a round trip. The first rateSampleSize bytes, which
	// span several frames of the smallest window, show the sender's rate. Later reads take up to 1/readsPerMessage of the Idle timeout at that rate.
	rateSampleSize = 40 << 10
)

// OpenMessage waits for the call's next message, and returns its uncompressed content and its size or UnknownSize.
// It starts the timeouts once the message begins, and returns io.EOF after the last message.
func (t *Transfer) OpenMessage() (content io.Reader, size int64, err error) {
	message := &messageReader{transfer: t}
	if err := t.stream.ReadMessageHeader(message.header[:]); err != nil {
		return nil, 0, err
	}
	t.Start()
	message.remainingSize = int(binary.BigEndian.Uint32(message.header[1:]))
	message.readSize = max(message.remainingSize/readsPerMessage, minReadSize)
	if message.header[0] == 0 {
		return message, int64(message.remainingSize), nil
	}
	if encoding := t.stream.RecvCompress(); encoding != gzipencoding.Name {
		return nil, 0, status.Errorf(codes.InvalidArgument, "grpc-encoding of a compressed request is %.64q, expected %q", encoding, gzipencoding.Name)
	}
	if content, err = gzip.NewReader(message); err != nil {
		return nil, 0, status.Errorf(codes.InvalidArgument, "decompress request: %v", err)
	}
	return content, UnknownSize, nil
}

// messageReader reads the payload of one message.
type messageReader struct {
	transfer                              *Transfer
	header                                [headerSize]byte
	remainingSize, receivedSize, readSize int
}

func (r *messageReader) getReadSize() int {
	switch {
	case r.remainingSize <= r.readSize:
		return r.remainingSize
	case r.receivedSize < rateSampleSize:
		return rateSampleSize - r.receivedSize
	}
	readDuration, elapsed := r.transfer.timeouts.Idle/readsPerMessage, max(time.Since(r.transfer.startTime), time.Microsecond)
	return max(r.readSize, int(min(float64(r.receivedSize)*float64(readDuration)/float64(elapsed), float64(r.remainingSize))))
}

func (r *messageReader) Read(buffer []byte) (int, error) {
	if r.remainingSize == 0 {
		return 0, io.EOF
	}
	data, err := r.transfer.stream.Read(min(len(buffer), r.getReadSize()))
	if err != nil {
		return 0, r.transfer.describeFailure(err, r.remainingSize)
	}
	defer data.Free()
	r.receivedSize += data.Len()
	if r.remainingSize -= data.Len(); r.remainingSize > 0 {
		r.transfer.recordProgress()
	}
	return data.CopyTo(buffer), nil
}
