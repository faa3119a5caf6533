package decode

import (
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// The functions of this file take the ascending row indexes of a valid request. Their result shares memory with that request.

// selectElements ignores the indexes beyond elements.
func selectElements[Element any](elements []Element, indexes []uint32) (selected []Element) {
	for _, index := range indexes {
		if int(index) < len(elements) {
			selected = append(selected, elements[index])
		}
	}
	return selected
}

// SelectRows returns the insert of the rows at indexes.
func (i *Insert) SelectRows(indexes []uint32) *Insert {
	selected := &Insert{storedAttributes: selectElements(i.storedAttributes, indexes), storedSize: i.storedSize}
	copyFields(&selected.InsertRequest, &i.InsertRequest)
	selected.Rows, selected.PackedVectors = selectElements(i.Rows, indexes), nil
	vectorSize := len(i.PackedVectors) / len(i.Rows)
	for _, index := range indexes {
		selected.PackedVectors = append(selected.PackedVectors, i.PackedVectors[int(index)*vectorSize:][:vectorSize]...)
	}
	return selected
}

// SelectRows returns the update of the rows at indexes.
func (u *Update) SelectRows(indexes []uint32) *Update {
	selected := &Update{encodedSets: selectElements(u.encodedSets, indexes), encodedSize: u.encodedSize}
	copyFields(&selected.UpdateRequest, &u.UpdateRequest)
	selected.Rows = selectElements(u.Rows, indexes)
	return selected
}

// SelectKeys returns the delete of the keys at indexes.
func SelectKeys(request *veclogv1.DeleteRequest, indexes []uint32) *veclogv1.DeleteRequest {
	selected := &veclogv1.DeleteRequest{}
	copyFields(selected, request)
	selected.Keys, selected.Versions = selectElements(request.Keys, indexes), selectElements(request.Versions, indexes)
	return selected
}

// copyFields makes a shallow copy.
func copyFields(destination, source proto.Message) {
	for field, value := range source.ProtoReflect().Range {
		destination.ProtoReflect().Set(field, value)
	}
}
