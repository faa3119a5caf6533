//go:build !linux

package disk

import "os"

// StartWriteback is a hint that is implemented only for Linux.
func StartWriteback(*os.File) {}
