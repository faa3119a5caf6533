package decode

import (
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// Update is a decoded update. Like a large Insert, it holds each row's set in its stored encoding. A null in set has
// become an element of remove.
type Update struct {
	veclogv1.UpdateRequest
	encodedSets [][]byte
	encodedSize int
}

// SizeVT includes the attributes that have been removed from the rows.
func (u *Update) SizeVT() int { return u.UpdateRequest.SizeVT() + u.encodedSize }

// GetEncodedSet returns the attributes that a row sets.
func (u *Update) GetEncodedSet(rowIndex int) []byte { return u.encodedSets[rowIndex] }

// encodeSet must be called once for each row, in order.
func (u *Update) encodeSet(row *veclogv1.RowUpdate) error {
	encoded, err := attributes.Encode(attributes.Object{Values: row.Set, ExactIntegers: row.ExactIntegers})
	if err != nil {
		return convertAttributeError(err, "set")
	}
	for name, value := range row.Set.GetFields() {
		switch value.GetKind().(type) {
		case nil, *structpb.Value_NullValue:
			row.Remove = append(row.Remove, name)
		}
	}
	row.Set, row.ExactIntegers = nil, nil
	u.encodedSets, u.encodedSize = append(u.encodedSets, encoded), u.encodedSize+len(encoded)
	return nil
}

func (u *Update) encodeNewRow() error {
	if index := len(u.encodedSets); index < len(u.Rows) {
		if err := u.encodeSet(u.Rows[index]); err != nil {
			return prependPath(err, "rows[%d]", index)
		}
	}
	return nil
}
