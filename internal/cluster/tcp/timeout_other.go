//go:build !linux

package tcp

import (
	"syscall"
	"time"
)

func setUserTimeout(_, _ string, _ syscall.RawConn) error { return nil }

// SetSilenceTimeout has an effect only on Linux.
func SetSilenceTimeout([]int, time.Duration) error { return nil }
