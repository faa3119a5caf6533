package decode

import (
	"errors"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// ExactIntegersFieldName is the field that completes the Struct field of its message. JSON has bare integers instead.
const ExactIntegersFieldName = "exact_integers"

// readAttributes reads an attribute object into field, and into the exact_integers field of message.
func (d *jsonDecoder) readAttributes(message protoreflect.Message, field protoreflect.FieldDescriptor) error {
	reader := attributeReader{jsonDecoder: d}
	values, err := reader.readFields(1)
	if err != nil {
		return err
	}
	if row, isUpdate := message.Interface().(*veclogv1.RowUpdate); isUpdate {
		row.Remove = append(row.Remove, reader.nullNames...)
	}
	object, err := attributes.FromMap(values)
	if err != nil {
		return err
	}
	if object.Values == nil {
		message.Mutable(field)
		return nil
	}
	message.Set(field, protoreflect.ValueOfMessage(object.Values.ProtoReflect()))
	if object.ExactIntegers != nil {
		message.Set(message.Descriptor().Fields().ByName(ExactIntegersFieldName), protoreflect.ValueOfMessage(object.ExactIntegers.ProtoReflect()))
	}
	return nil
}

// attributeReader reads one attribute object. It stops as soon as the object is certain to exceed attributes.MaxSize.
type attributeReader struct {
	*jsonDecoder
	minimumSize int
	// nullNames holds the top-level attributes of an update that are null.
	nullNames []string
}

func (r *attributeReader) addSize(size int) error {
	if r.minimumSize += size; r.minimumSize > attributes.MaxSize {
		return attributes.ErrTooLarge
	}
	return nil
}

func (r *attributeReader) readFields(depth int) (map[string]any, error) {
	fields := map[string]any{}
	return fields, r.readObject(func(name string) error {
		value, err := r.readValue(depth)
		if err != nil {
			return prependPath(err, "[%.64q]", name)
		}
		switch {
		case value != nil:
			fields[name] = value
		case depth == 1 && r.update != nil:
			r.nullNames = append(r.nullNames, name)
		default:
			return nil
		}
		return r.addSize(1 + len(name))
	})
}

func (r *attributeReader) readElements(depth int) (elements []any, err error) {
	err = r.readArray(attributes.MaxSize, func() error {
		element, err := r.readValue(depth)
		if element == nil && err == nil {
			err = r.addSize(1)
		}
		elements = append(elements, element)
		return err
	})
	return elements, err
}

// readValue returns nil for null.
func (r *attributeReader) readValue(depth int) (any, error) {
	kind := r.PeekKind()
	if kind == 'n' {
		return nil, r.describeSyntaxError(r.SkipValue())
	}
	if err := r.addSize(1); err != nil {
		return nil, err
	}
	switch {
	case kind == '"':
		text, err := r.readString("a string")
		return text, errors.Join(err, r.addSize(len(text)))
	case kind == 't' || kind == 'f':
		return kind == 't', r.describeSyntaxError(r.SkipValue())
	case kind != '[' && kind != '{':
		number, err := r.ReadValue()
		if err != nil {
			return nil, r.describeSyntaxError(err)
		}
		return attributes.ParseNumber(string(number))
	case depth == attributes.MaxDepth:
		return nil, attributes.ErrTooDeep
	case kind == '[':
		return r.readElements(depth + 1)
	default:
		return r.readFields(depth + 1)
	}
}
