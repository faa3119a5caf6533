package decode

import (
	"bytes"
	"fmt"
	"math"
	"strconv"

	"google.golang.org/protobuf/types/known/structpb"

	"github.com/gunnarsen-visual/veclog/internal/attributes"
)

// maxExactInteger is the magnitude below which a float64 holds every integer.
const maxExactInteger = 1 << 53

// readAttributes reads a flat attribute object. It stops as soon as the object is certain to exceed attributes.MaxSize.
func (d *jsonDecoder) readAttributes() (*structpb.Struct, error) {
	object := &structpb.Struct{Fields: map[string]*structpb.Value{}}
	minimumSize := 0
	addText := func(text string) error {
		if minimumSize += 1 + len(text); minimumSize > attributes.MaxSize {
			return attributes.ErrTooLarge
		}
		return nil
	}
	return object, d.readObject(func(name string) error {
		value, err := d.readAttributeValue(addText)
		if err != nil {
			return prependPath(err, "[%.64q]", name)
		}
		object.Fields[name] = value
		return addText(name)
	})
}

func (d *jsonDecoder) readAttributeValue(addText func(string) error) (*structpb.Value, error) {
	readText := func() (*structpb.Value, error) {
		text, err := d.readString("a string")
		if err != nil {
			return nil, err
		}
		return structpb.NewStringValue(text), addText(text)
	}
	switch kind := d.PeekKind(); kind {
	case '"':
		return readText()
	case 't', 'f':
		return structpb.NewBoolValue(kind == 't'), d.describeSyntaxError(d.SkipValue())
	case '0':
		number, err := d.readAttributeNumber()
		return structpb.NewNumberValue(number), err
	case '[':
		list := &structpb.ListValue{}
		return structpb.NewListValue(list), d.readArray(attributes.MaxSize, func() error {
			element, err := readText()
			list.Values = append(list.Values, element)
			return err
		})
	default:
		return nil, d.rejectValue("a string, number, boolean or list of strings")
	}
}

// readAttributeNumber rejects an integer that a read would return with other digits, such as most 64-bit IDs.
func (d *jsonDecoder) readAttributeNumber() (float64, error) {
	value, err := d.ReadValue()
	if err != nil {
		return 0, d.describeSyntaxError(err)
	}
	number, err := strconv.ParseFloat(string(value), 64)
	if err != nil {
		return 0, newValueError(value, "a finite float64 number")
	}
	if math.Abs(number) >= maxExactInteger && !bytes.ContainsAny(value, ".eE") {
		// gRPC returns the exact digits of the float64, and JSON its shortest digits.
		for _, precision := range []int{0, -1} {
			if stored := strconv.FormatFloat(number, 'f', precision, 64); stored != string(value) {
				return 0, fmt.Errorf("integer %.64s would be read back as %.64s, because numbers are float64; send it as a string", []byte(value), stored)
			}
		}
	}
	return number, nil
}
