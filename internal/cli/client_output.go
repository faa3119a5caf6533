package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// jsonOptions are those of encoding/json, except that a large double cannot be read back as another integer.
var jsonOptions = json.JoinOptions(jsonv1.DefaultOptionsV1(), jsontext.EscapeForHTML(false),
	json.WithMarshalers(json.MarshalToFunc(func(encoder *jsontext.Encoder, number float64) error {
		return encoder.WriteValue(attributes.AppendJSONDouble(encoder.AvailableBuffer(), number))
	})))

// printer writes the result of a client command as a table or as JSON.
type printer struct {
	writer  io.Writer
	useJSON bool
}

// printResult writes result as JSON, or else the rows of table with aligned columns.
func (p *printer) printResult(result any, table ...[]any) error {
	if p.useJSON {
		return encodeJSON(p.writer, result)
	}
	// A tabwriter writes each cell separately.
	buffered := bufio.NewWriter(p.writer)
	writer := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	for _, row := range table {
		cells := make([]string, len(row))
		for index, value := range row {
			cells[index] = formatCell(value)
		}
		if _, err := fmt.Fprintln(writer, strings.Join(cells, "\t")); err != nil {
			return err
		}
	}
	return errors.Join(writer.Flush(), buffered.Flush())
}

// printMessage writes result as JSON, or else one formatted line.
func (p *printer) printMessage(result any, format string, arguments ...any) error {
	return p.printResult(result, []any{fmt.Sprintf(format, arguments...)})
}

// formatCell quotes text with control characters, which would break the table or drive the terminal.
func formatCell(value any) string {
	text := fmt.Sprint(value)
	if strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsGraphic(character) }) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}

// formatJSON returns the compact JSON of a vector or of attributes, and "-" for nil.
func formatJSON(value any) string {
	encoded, err := json.Marshal(value, jsonOptions)
	if err != nil {
		return fmt.Sprint(value)
	}
	if text := string(encoded); text != "null" {
		return text
	}
	return "-"
}

func formatJSONDuration(duration time.Duration) string { return formatJSON(duration.Seconds()) + "s" }

func encodeJSON(writer io.Writer, value any) error {
	return json.MarshalEncode(jsontext.NewEncoder(writer, jsonOptions), value, jsonOptions)
}
