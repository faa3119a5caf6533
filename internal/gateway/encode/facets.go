package encode

import (
	"math"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/facet"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// NewFacet returns the public form of the values of the attribute with name.
func NewFacet(name string, values []facet.Value) *veclogv1.Facet {
	message := &veclogv1.Facet{Attribute: name, Values: make([]*veclogv1.FacetValue, len(values))}
	for index, value := range values {
		converted := &veclogv1.FacetValue{RowCount: value.RowCount}
		switch scalar := termquery.DecodeScalar(value.Term).(type) {
		case bool:
			converted.Value = structpb.NewBoolValue(scalar)
		case string:
			converted.Value = structpb.NewStringValue(scalar)
		case attributes.Number:
			converted.Value, converted.ExactInteger = structpb.NewNumberValue(scalar.Rounded), formatExactInteger(scalar)
		}
		message.Values[index] = converted
	}
	return message
}

// formatExactInteger returns "" unless number is a 64-bit integer beyond attributes.MaxSafeInteger.
func formatExactInteger(number attributes.Number) string {
	switch {
	case math.Abs(number.Rounded) <= attributes.MaxSafeInteger && number.Remainder == 0:
		return ""
	case number.Compare(attributes.NewInt64(math.MinInt64)) < 0 || number.Compare(attributes.NewUint64(math.MaxUint64)) > 0:
		return ""
	case number.Rounded < 0:
		return strconv.FormatInt(int64(number.Rounded)+int64(number.Remainder), 10)
	default:
		// Rounded is even, and can be 2^64, which no uint64 holds. The sum wraps around to the exact value.
		return strconv.FormatUint(2*uint64(number.Rounded/2)+uint64(int64(number.Remainder)), 10)
	}
}

// encodeCountResponse writes the value of a facet as the attributes of a row would have it. It omits facets if there are none.
func encodeCountResponse(response *veclogv1.CountResponse) (data []byte, err error) {
	if data, err = appendFields([]byte{'{'}, response.ProtoReflect(), "facets"); err != nil || len(response.Facets) == 0 {
		return append(data, '}'), err
	}
	data = append(data, `,"facets":[`...)
	for facetIndex, counted := range response.Facets {
		if data, err = jsontext.AppendQuote(append(appendSeparator(data, facetIndex), `{"attribute":`...), counted.Attribute); err != nil {
			return nil, err
		}
		data = append(data, `,"values":[`...)
		for index, value := range counted.Values {
			if data, err = appendFacetValue(append(appendSeparator(data, index), `{"value":`...), value); err != nil {
				return nil, err
			}
			data = append(strconv.AppendUint(append(data, `,"row_count":"`...), value.RowCount, 10), `"}`...)
		}
		data = append(data, "]}"...)
	}
	return append(data, "]}"...), nil
}

func appendFacetValue(data []byte, value *veclogv1.FacetValue) ([]byte, error) {
	if value.ExactInteger != "" {
		return append(data, value.ExactInteger...), nil
	}
	switch kind := value.Value.GetKind().(type) {
	case *structpb.Value_NumberValue:
		return attributes.AppendJSONDouble(data, kind.NumberValue), nil
	case *structpb.Value_BoolValue:
		return strconv.AppendBool(data, kind.BoolValue), nil
	default:
		return jsontext.AppendQuote(data, value.Value.GetStringValue())
	}
}
