package logclient

import (
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// BuildProducerClose returns the writes that close a producer, indexed by log group.
func BuildProducerClose(schema *metapb.Collection, id record.ProducerID) []Write {
	// Shard i is the first shard of log group i.
	writes := make([]Write, schema.LogGroupCount)
	for index := range writes {
		writes[index].Shard, writes[index].WriteHeader = uint32(index), record.NewProducerClose(id)
	}
	return writes
}
