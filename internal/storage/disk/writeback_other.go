//go:build !linux

package disk

import (
	"errors"
	"os"
	"time"
)

// syncFileRange leaves the pages to the kernel, because only Linux can write back a part of a file.
func syncFileRange(*os.File, int64, int64) error { return nil }

func acquireExclusiveLease(*os.File) error { return errors.ErrUnsupported }

func readRunQueueDelay() time.Duration { return 0 }
