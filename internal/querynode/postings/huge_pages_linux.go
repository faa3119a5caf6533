package postings

import "golang.org/x/sys/unix"

func requestHugePages(slab []byte) {
	_ = unix.Madvise(slab, unix.MADV_HUGEPAGE) // A failure costs only TLB misses.
}
