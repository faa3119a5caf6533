package node

import "github.com/spf13/pflag"

// DiskTrust is the switch --trust-disk of a log or meta node, which declares that its disk never loses an fsynced write.
//
// With it, a restarted node waits for no silent peer: it votes as soon as a majority answers, as in standard Raft. Two zones of
// three then serve without an operator after a power loss, a clean stop or two nearly simultaneous crashes. An empty or corrupt
// disk, and one that the metadata or an answering peer shows to be old, is still rebuilt. The exception is a corrupt last write before a crash, which
// looks like a torn one and is discarded.
//
// It is off by default, because a disk that has lost writes then loses acknowledged ones if their only other holder is silent. Turn it on if
// no volume is ever restored from a snapshot or copy, and every disk honors fsync. journal/two-intact-zones.md has the measurements.
type DiskTrust bool

// RegisterFlag binds t to its flag.
func (t *DiskTrust) RegisterFlag(flags *pflag.FlagSet) {
	flags.BoolVar((*bool)(t), "trust-disk", bool(*t), "restart without waiting for a silent peer; unsafe if this node's disk can lose or corrupt fsynced writes, or be restored from a snapshot")
}
