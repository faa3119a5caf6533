package logclient

import (
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// BuildProducerClose returns the writes that close a producer, indexed by log group.
func BuildProducerClose(schema *metapb.Collection, id record.ProducerID) []Write {
	return BuildGroupWrites(schema, record.NewProducerClose(id), clock.Instant{})
}

// BuildGroupWrites returns a control write with header and ageTime for the first shard of each log group, indexed by log group.
func BuildGroupWrites(schema *metapb.Collection, header record.WriteHeader, ageTime clock.Instant) []Write {
	// Shard i is the first shard of log group i.
	writes := make([]Write, schema.LogGroupCount)
	for index := range writes {
		writes[index] = Write{Shard: uint32(index), Write: record.Write{WriteHeader: header}, AgeTime: ageTime}
	}
	return writes
}
