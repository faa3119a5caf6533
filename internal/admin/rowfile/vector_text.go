package rowfile

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// parseVectorText accepts the text of a JSON array or pgvector, [1,2]; of a PostgreSQL array, {1,2}; of a Python tuple,
// (1, 2); and of a NumPy array, [1. 2.].
func parseVectorText(text string) (vector []float32, err error) {
	text = strings.TrimSpace(text)
	if len(text) < 2 || !slices.Contains([]string{"[]", "{}", "()"}, text[:1]+text[len(text)-1:]) {
		return nil, fmt.Errorf("value is %.32q, expected a list of numbers or its text, such as [1, 2]", text)
	}
	text = text[1 : len(text)-1]
	fields := strings.FieldsSeq(text)
	if strings.Contains(text, ",") {
		fields = strings.SplitSeq(text, ",")
	}
	for field := range fields {
		if vector, err = appendComponent(vector, strings.TrimSpace(field)); err != nil {
			return nil, err
		}
	}
	return vector, nil
}

func appendComponent(vector []float32, text string) ([]float32, error) {
	if text == "null" {
		return vector, newNullComponentError(len(vector))
	}
	component, err := strconv.ParseFloat(text, 32)
	if err != nil {
		return vector, fmt.Errorf("component %d is %.32s, expected a number in the float32 range", len(vector), text)
	}
	return append(vector, float32(component)), nil
}

func newNullComponentError(index int) error {
	return fmt.Errorf("component %d is null or NaN, expected a number", index)
}
