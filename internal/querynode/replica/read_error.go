package replica

import (
	"fmt"
	"iter"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/pagefault"
)

// Any access to the rows of a view can meet a page that the disk cannot read, and so must be inside a guard. That reports
// the read error like a checksum mismatch. journal/bugs/mapped-read-error.md lists the readers.

var errUnreadablePage = fmt.Errorf("%w: a page is unreadable", ErrCorrupt)

// GuardReads returns the result of read, or ErrCorrupt if a read error in one of views has ended it. read has the contract of pagefault.Catch.
func GuardReads(views iter.Seq[*View], read func() error) (err error) {
	if fault := pagefault.Catch(func() { err = read() }); fault != nil {
		return reportFault(views, fault)
	}
	return err
}

func reportFault(views iter.Seq[*View], fault *pagefault.Fault) error {
	for view := range views {
		if view.layout.containsFault(fault) {
			view.reportCorruption(errUnreadablePage)
			return errUnreadablePage
		}
	}
	panic(fault)
}

// GuardRead is GuardReads for one view.
func (v *View) GuardRead(read func() error) error {
	return GuardReads(func(yield func(*View) bool) { yield(v) }, read)
}

func (l *layout) containsFault(fault *pagefault.Fault) bool {
	return slices.ContainsFunc(l.segments, func(s *Segment) bool { return fault.IsIn(s.data) || fault.IsIn(s.codes) }) ||
		slices.ContainsFunc(l.chunks, func(c *Chunk) bool { return fault.IsIn(c.data) })
}

// guardReplicaRead is GuardRead for one step of a change of the replica. The change then continues as after a checksum mismatch.
func guardReplicaRead(reportCorruption func(error), read func()) error {
	if pagefault.Catch(read) == nil {
		return nil
	}
	reportCorruption(errUnreadablePage)
	return errUnreadablePage
}
