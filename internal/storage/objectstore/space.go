package objectstore

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"syscall"

	"github.com/minio/minio-go/v7"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// The reserve is the volume's capacity divided by reserveDivisor, up to maxReservedBytes.
const (
	reserveDivisor   = 32
	maxReservedBytes = 256 << 20
)

// spaceReserve keeps room in a directory store for the small documents that must be written before anything is deleted.
type spaceReserve struct {
	// isBulkKey is nil if there is no reserve.
	isBulkKey func(key string) bool
	getSpace  func() (disk.Space, error)
}

func (r spaceReserve) checkUpload(key string) error {
	if r.isBulkKey == nil || !r.isBulkKey(key) {
		return nil
	}
	space, _ := r.getSpace() // A volume of unknown size has no reserve.
	if reservedBytes := min(space.CapacityBytes/reserveDivisor, maxReservedBytes); space.FreeBytes < reservedBytes {
		return fmt.Errorf("%w: the store has %d free bytes, and reserves %d for metadata", syscall.ENOSPC, space.FreeBytes, reservedBytes)
	}
	return nil
}

// IsFull reports whether err means that the store has no space or quota left.
func IsFull(err error) bool {
	// Amazon S3 has no quota. Other servers use codes such as QuotaExceeded and XMinioAdminBucketQuotaExceeded.
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		return response.StatusCode == http.StatusInsufficientStorage || strings.HasSuffix(response.Code, "QuotaExceeded")
	}
	_, isSpoolError := errors.AsType[*SpoolError](err)
	return !isSpoolError && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
}
