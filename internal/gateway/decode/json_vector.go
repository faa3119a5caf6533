package decode

import (
	"github.com/gunnarsen-visual/veclog/internal/base/jsonvector"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

// readVector reads an array of numbers. Vectors are most of the bytes of a request, so it first tries to
// parse the array in one pass. Reading element by element takes over to locate an error.
func (d *jsonDecoder) readVector() ([]float32, error) {
	if components, isParsed := jsonvector.ParseArray(d.UnreadBuffer()); isParsed {
		// This checks the syntax, and does not advance if it fails.
		if _, err := d.ReadValue(); err == nil {
			return components, nil
		}
	}
	var components []float32
	err := d.readArray(limits.MaxDimension, func() error {
		component, err := d.readFloat32()
		components = append(components, component)
		return err
	})
	return components, err
}
