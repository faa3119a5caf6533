package httpapi

import (
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
)

// httpWriteSize is the progress that renews the write deadline.
const httpWriteSize = 128 << 10

// limitTransferTime applies timeouts to the body of every request and response. Setting a deadline fails only on a
// closed connection, which the read or write then reports.
func limitTransferTime(timeouts transfer.Timeouts, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		body := &timedBody{ReadCloser: request.Body, controller: controller, timeouts: timeouts, startTime: time.Now()}
		// This also covers the server's own reading of a body that next ignores.
		body.renewDeadline()
		timed := *request
		timed.Body = body
		next.ServeHTTP(&timedWriter{ResponseWriter: writer, controller: controller, timeouts: timeouts}, &timed)
	})
}

type timedBody struct {
	io.ReadCloser
	controller *http.ResponseController
	timeouts   transfer.Timeouts
	startTime  time.Time
}

func (b *timedBody) renewDeadline() {
	_ = b.controller.SetReadDeadline(time.Now().Add(b.timeouts.GetRemainingTime(b.startTime)))
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if err == nil {
		b.renewDeadline()
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		err = b.timeouts.NewError(b.startTime)
	}
	return byteCount, err
}

type timedWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
	timeouts   transfer.Timeouts
	// startTime is zero until the first write.
	startTime time.Time
}

// Unwrap serves http.ResponseController.
func (w *timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *timedWriter) Write(data []byte) (writtenCount int, _ error) {
	if w.startTime.IsZero() {
		w.startTime = time.Now()
	}
	for chunk := range slices.Chunk(data, httpWriteSize) {
		_ = w.controller.SetWriteDeadline(time.Now().Add(w.timeouts.GetRemainingTime(w.startTime)))
		byteCount, err := w.ResponseWriter.Write(chunk)
		if writtenCount += byteCount; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}
