// Package decode parses public API requests from JSON and from the protobuf wire format. Unlike the
// stock decoders, it rejects unknown fields, enforces element counts before it allocates, and reports
// the path and value of an invalid field.
package decode

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

const (
	// maxTokenCount is the limit on the position tokens of one read.
	maxTokenCount = 100_000
	// maxStringCount is the limit on the strings in all lists of one request. Each takes 16 bytes, for as few as 2 on the wire.
	maxStringCount = 256 * limits.MaxRowCount

	structName   protoreflect.FullName = "google.protobuf.Struct"
	durationName protoreflect.FullName = "google.protobuf.Duration"
)

// getElementLimit returns the maximum length of a repeated field, or the number of times that another field may occur.
func getElementLimit(field protoreflect.FieldDescriptor) int {
	switch field.Name() {
	case "attributes", "set", ExactIntegersFieldName:
		if field.IsList() {
			return limits.MaxTextAttributeCount
		}
		// Occurrences would merge into one object beyond maxStructWireSize.
		return 1
	case "vector":
		return limits.MaxDimension
	case "searches":
		return limits.MaxBatchSearchCount
	case "output_attributes":
		return limits.MaxOutputAttributeCount
	case "facets":
		return limits.MaxFacetCount
	case "positions":
		return maxTokenCount
	default:
		return limits.MaxRowCount
	}
}

// stringCounter counts the strings in the lists of one request.
type stringCounter struct{ stringCount int }

// countValue must be called before each value of field is decoded.
func (c *stringCounter) countValue(field protoreflect.FieldDescriptor) error {
	if field.Kind() == protoreflect.StringKind && field.IsList() {
		if c.stringCount++; c.stringCount > maxStringCount {
			return fmt.Errorf("the lists of the request exceed the limit of %d strings in all", maxStringCount)
		}
	}
	return nil
}

func newElementCountError(elementCount, limit int) error {
	return fmt.Errorf("%d elements exceed the limit of %d", elementCount, limit)
}

// fieldError is an error in the field at a path such as rows[3].vector[7].
type fieldError struct {
	path  string
	cause error
}

func (e *fieldError) Error() string { return strings.TrimPrefix(e.path, ".") + ": " + e.cause.Error() }

// prependPath adds a formatted segment to the front of the path of err.
func prependPath(err error, format string, arguments ...any) error {
	segment := fmt.Sprintf(format, arguments...)
	if nested, ok := errors.AsType[*fieldError](err); ok {
		return &fieldError{segment + nested.path, nested.cause}
	}
	return &fieldError{segment, err}
}
