package objectstore

import (
	"errors"
	"io/fs"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	// CommandRetryTimeout outlasts throttling and the restart of a server, because a command that fails must be run again.
	CommandRetryTimeout = 2 * time.Minute
	// nodeRetryTimeout is short, because a node repeats its operations without end, and must report a lasting failure.
	nodeRetryTimeout = 500 * time.Millisecond
	// maxUnansweredCount ends a request to an endpoint that has never answered, so that a wrong URL is reported at once.
	maxUnansweredCount = 5
)

// errUnreadable is wrapped by the errors for an object that is too short for a read, or that changes during one.
var errUnreadable = errors.New("the object cannot be read")

// NewRetryPolicy returns the policy of every request to an object store.
func NewRetryPolicy(retryTimeout time.Duration, isPermanent func(error) bool) wait.RetryPolicy {
	return wait.RetryPolicy{Backoff: wait.Backoff{Initial: 20 * time.Millisecond, Max: 3 * time.Second}, RetryTimeout: retryTimeout, IsPermanent: isPermanent}
}

// isPermanentS3Error is false for every failure without an HTTP status, such as a broken connection, body or listing.
func isPermanentS3Error(err error) bool {
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrExists) || errors.Is(err, errUnreadable) || errors.Is(err, errCorruptSpool) || errors.Is(err, fs.ErrPermission) ||
		errors.Is(err, errMissingVersionID) {
		return true
	}
	response := minio.ToErrorResponse(err)
	switch response.Code {
	case "RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch", "ExpiredToken", "Throttling":
		return false
	}
	switch response.StatusCode {
	case 0, http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests:
		return false
	}
	return response.StatusCode < http.StatusInternalServerError || response.StatusCode == http.StatusNotImplemented
}
