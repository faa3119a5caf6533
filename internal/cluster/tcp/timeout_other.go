//go:build !linux

package tcp

import "syscall"

func setUserTimeout(_, _ string, _ syscall.RawConn) error { return nil }
