package producer

import "google.golang.org/grpc/codes"

// GetPartialWriteCode returns the code for the error of a call that may have written rows and cannot list them.
// It replaces the codes that would mean that nothing was written, and keeps whether the error is retryable.
func GetPartialWriteCode(code codes.Code) codes.Code {
	switch code {
	case codes.InvalidArgument:
		return codes.FailedPrecondition
	case codes.ResourceExhausted:
		return codes.Unavailable
	default:
		return code
	}
}
