package encode

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// ConvertChanges is ConvertRows for changes. changes[i] belongs to shards[i].
func ConvertChanges(shards []uint32, changes [][]*querypb.Change, storedType vectortype.Type, usesStoredVectors bool) RowSequence {
	return func(yield func(rowMessage, []byte) bool) {
		message := &veclogv1.Change{}
		var values []float32
		for index, shardIndex := range shards {
			for _, change := range changes[index] {
				message.Key, message.Deleted, message.Version, message.Shard, message.Position = change.Key, change.Deleted, change.Version, shardIndex, change.Position
				if message.Vector = nil; usesStoredVectors {
					message.StoredVector = change.Vector
				} else if len(change.Vector) > 0 {
					message.Vector = storedType.Decode(change.Vector, &values)
				}
				if !yield(message, change.Attributes) {
					return
				}
			}
		}
	}
}

// ExtractChangedAttributesJSON is ExtractAttributesJSON for the changes of all shards.
func ExtractChangedAttributesJSON(changes [][]*querypb.Change) ([]byte, error) {
	return extractAttributesJSON(slices.Concat(changes...), func(change *querypb.Change) *[]byte { return &change.Attributes })
}
