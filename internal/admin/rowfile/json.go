package rowfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/jsonvector"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// jsonParser rejects invalid UTF-8 and repeated names, which encoding/json would accept and alter.
type jsonParser struct {
	decoder jsontext.Decoder
	// These buffers are reused between rows.
	components []float32
	columns    []string
}

// ParseAttributes decodes a JSON object. Numbers stay json.Number, so that large integers keep their digits.
func ParseAttributes(text []byte) (map[string]any, error) {
	var p jsonParser
	p.decoder.Reset(bytes.NewBuffer(text))
	members, err := p.readObject()
	if err != nil {
		return nil, err
	}
	return members, p.checkEnd()
}

// parseValue decodes the JSON text in a column. Blank text is null.
func parseValue(text string) (any, error) {
	if strings.TrimSpace(text) == "" {
		return nil, nil
	}
	var p jsonParser
	p.decoder.Reset(bytes.NewBuffer(replaceNaN([]byte(text))))
	value, err := p.readValue()
	if err != nil {
		return nil, fmt.Errorf("value is %.64q, expected JSON text: %w", text, err)
	}
	return value, p.checkEnd()
}

func (p *jsonParser) parseRow(line []byte, options ReadOptions) (row client.Row, err error) {
	p.decoder.Reset(bytes.NewBuffer(replaceNaN(line)))
	p.columns = p.columns[:0]
	// The meaning of this column depends on the others.
	var version any
	err = p.readMembers(func(column string) (err error) {
		if options.isIgnored(column) {
			return p.decoder.SkipValue()
		}
		p.columns = append(p.columns, column)
		if options.isVector(column) {
			row.Vector, err = p.readVector()
			return err
		}
		value, err := p.readValue()
		if err != nil {
			return err
		}
		if column == versionColumn {
			version = value
			return nil
		}
		return options.setColumn(&row, column, value)
	})
	if err != nil {
		return row, err
	}
	if err := p.checkEnd(); err != nil {
		return row, fmt.Errorf("%w; expected LF or CRLF after each object", err)
	}
	if slices.Contains(p.columns, versionColumn) && !options.isVector(versionColumn) {
		if options, err = options.selectVersionColumn(p.columns); err != nil {
			return row, err
		}
		if err := options.setColumn(&row, versionColumn, version); err != nil {
			return row, fmt.Errorf("%q: %w", versionColumn, err)
		}
	}
	if err := options.checkColumns(p.columns, nil); err != nil || len(options.partitionValues) == 0 {
		return row, err
	}
	err = options.setPartitionColumns(&row, options.selectPartitionValues(p.columns))
	return row, err
}

func (p *jsonParser) checkEnd() error {
	offset := p.decoder.InputOffset()
	if _, err := p.decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("unexpected text after the JSON value, which ends at byte %d", offset)
	}
	return nil
}

// readContainer calls readElement until the array or object that begins with opening ends.
func (p *jsonParser) readContainer(opening, closing jsontext.Kind, description string, readElement func() error) error {
	if token, err := p.decoder.ReadToken(); err != nil {
		return err
	} else if token.Kind() != opening {
		return fmt.Errorf("value starts with %.32q, expected %s", token.String(), description)
	}
	for p.decoder.PeekKind() != closing {
		if err := readElement(); err != nil {
			return err
		}
	}
	_, err := p.decoder.ReadToken()
	return err
}

func (p *jsonParser) readMembers(readMember func(name string) error) error {
	return p.readContainer('{', '}', "a JSON object", func() error {
		token, err := p.decoder.ReadToken()
		if err != nil {
			return err
		}
		name := token.String()
		if err := readMember(name); err != nil {
			return fmt.Errorf("%.64q: %w", name, err)
		}
		return nil
	})
}

func (p *jsonParser) readObject() (map[string]any, error) {
	members := map[string]any{}
	return members, p.readMembers(func(name string) (err error) {
		members[name], err = p.readValue()
		return err
	})
}

func (p *jsonParser) readVector() ([]float32, error) {
	if p.decoder.PeekKind() == '"' {
		token, err := p.decoder.ReadToken()
		if err != nil {
			return nil, err
		}
		return parseVectorText(token.String())
	}
	if components, isParsed := jsonvector.ParseArray(p.decoder.UnreadBuffer()); isParsed {
		_, err := p.decoder.ReadValue() // Checks the syntax.
		return components, err
	}
	p.components = p.components[:0]
	err := p.readContainer('[', ']', "a list of numbers", func() error {
		text, err := p.decoder.ReadValue()
		if err != nil {
			return err
		}
		p.components, err = appendComponent(p.components, string(text))
		return err
	})
	return slices.Clone(p.components), err
}

func (p *jsonParser) readValue() (any, error) {
	switch p.decoder.PeekKind() {
	case '{':
		return p.readObject()
	case '[':
		elements := []any{}
		err := p.readContainer('[', ']', "a list", func() error {
			element, err := p.readValue()
			elements = append(elements, element)
			return err
		})
		return elements, err
	}
	token, err := p.decoder.ReadToken()
	switch token.Kind() {
	case '"':
		return token.String(), nil
	case '0':
		return json.Number(token.String()), nil
	case 't', 'f':
		return token.Bool(), nil
	default:
		return nil, err
	}
}

// formatAttribute returns a value in a form that survives an import. encoding/json would write a large double as an
// integer, which is imported as an exact one, and a nil list as null.
func formatAttribute(value any) any {
	switch typed := value.(type) {
	case float64:
		if math.Abs(typed) > attributes.MaxSafeInteger {
			return json.Number(strconv.FormatFloat(typed, 'e', -1, 64))
		}
	case []string:
		if typed == nil {
			return []string{}
		}
	case []any:
		formatted := make([]any, len(typed))
		for index, element := range typed {
			formatted[index] = formatAttribute(element)
		}
		return formatted
	case map[string]any:
		return formatAttributes(typed)
	}
	return value
}

func formatAttributes(values map[string]any) map[string]any {
	formatted := make(map[string]any, len(values))
	for name, value := range values {
		formatted[name] = formatAttribute(value)
	}
	return formatted
}
