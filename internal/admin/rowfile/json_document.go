package rowfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/transform"
)

// maxLayoutPrefixSize bounds the bytes that are read to tell JSON Lines from a document.
const maxLayoutPrefixSize = 4 << 20

// jsonLayout says where JSON text has its rows. The zero value stands for text in which none was found.
type jsonLayout struct {
	// isRow is set if the outermost object has the vector column, as in JSON Lines.
	isRow bool
	// listDepth is positive for a document, whose rows are the elements of the list at listPointer.
	listDepth   int
	listPointer jsontext.Pointer
}

func newDocumentDecoder(text io.Reader) *jsontext.Decoder {
	// The row parser rejects these, unless they are in an ignored member.
	return jsontext.NewDecoder(transform.NewReader(text, &nanReplacer{}), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

// findLayout reads to the end of the outermost value, or to its vector column. Of several lists of objects with that
// column, it selects the first of the outermost ones.
func findLayout(decoder *jsontext.Decoder, options ReadOptions) (layout jsonLayout, err error) {
	for {
		token, err := decoder.ReadToken()
		depth := decoder.StackDepth()
		if err != nil || depth == 0 {
			return layout, err
		}
		if found := getTokenLayout(decoder, token, options); found.isRow {
			return found, nil
		} else if found.listDepth > 0 && (layout.listDepth == 0 || found.listDepth < layout.listDepth) {
			layout = found
		}
	}
}

// getTokenLayout returns the zero value unless token, the decoder's last, names the vector column of the outermost
// object or of an element of a list.
func getTokenLayout(decoder *jsontext.Decoder, token jsontext.Token, options ReadOptions) jsonLayout {
	depth := decoder.StackDepth()
	if kind, tokenCount := decoder.StackIndex(depth); kind != '{' || tokenCount%2 == 0 || !options.isVector(token.String()) {
		return jsonLayout{}
	}
	if kind, _ := decoder.StackIndex(depth - 1); kind == '[' {
		return jsonLayout{listDepth: depth - 1, listPointer: decoder.StackPointer().Parent().Parent()}
	}
	return jsonLayout{isRow: depth == 1}
}

func newSeveralListsError(first, second jsonLayout) error {
	return fmt.Errorf("the document has vectors at %.64q and at %.64q, expected one list of rows", first.listPointer, second.listPointer)
}

// peekLayout returns the layout that the start of text shows, and a reader of the whole text.
func peekLayout(text io.Reader, options ReadOptions) (layout jsonLayout, wholeText io.Reader) {
	var prefix bytes.Buffer
	decoder := newDocumentDecoder(io.TeeReader(io.LimitReader(text, maxLayoutPrefixSize), &prefix))
	if decoder.PeekKind() == '[' {
		layout.listDepth = 1
	} else {
		// The reader of the rows meets the same error.
		layout, _ = findLayout(decoder, options)
	}
	return layout, io.MultiReader(&prefix, text)
}

// scanDocument calls handleText with each element of the list of rows. It fails if any row is outside that list.
func scanDocument(text io.Reader, layout jsonLayout, options ReadOptions, handleText rowTextHandler) error {
	decoder := newDocumentDecoder(text)
	for token := jsontext.Null; token.Kind() != '[' || decoder.StackPointer() != layout.listPointer; {
		var err error
		if token, err = decoder.ReadToken(); err != nil {
			return err
		}
		if earlier := getTokenLayout(decoder, token, options); earlier.listDepth > 0 {
			return newSeveralListsError(earlier, layout)
		}
	}
	for location := (Location{}); decoder.PeekKind() != ']'; location.Number++ {
		value, err := decoder.ReadValue()
		if err != nil {
			return fmt.Errorf("%s: invalid JSON: %w", location, err)
		}
		if err := handleText(value, location); err != nil {
			return err
		}
	}
	switch rest, err := findLayout(decoder, options); {
	case err != nil:
		return fmt.Errorf("invalid JSON after the rows: %w", err)
	case rest != jsonLayout{}:
		return newSeveralListsError(layout, rest)
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return errors.New("unexpected text after the JSON document, expected one document or one object per line")
	}
	return nil
}

// nanReplacer turns each NaN outside a string into null. Python's json module writes it for a missing number.
type nanReplacer struct{ isInString, isEscaped bool }

const nanText = "NaN"

func (r *nanReplacer) Reset() { *r = nanReplacer{} }

func (r *nanReplacer) Transform(output, input []byte, atEOF bool) (outputSize, inputSize int, err error) {
	for ; inputSize < len(input); inputSize, outputSize = inputSize+1, outputSize+1 {
		if len(output)-outputSize < len("null") {
			return outputSize, inputSize, transform.ErrShortDst
		}
		character := input[inputSize]
		switch output[outputSize] = character; {
		case r.isEscaped || character == '\\':
			r.isEscaped = !r.isEscaped
		case character == '"':
			r.isInString = !r.isInString
		case character != nanText[0] || r.isInString:
		case bytes.HasPrefix(input[inputSize:], []byte(nanText)):
			inputSize, outputSize = inputSize+len(nanText)-1, outputSize+copy(output[outputSize:], "null")-1
		case !atEOF && len(input)-inputSize < len(nanText):
			return outputSize, inputSize, transform.ErrShortSrc
		}
	}
	return outputSize, inputSize, nil
}

func replaceNaN(text []byte) []byte {
	if bytes.Contains(text, []byte(nanText)) {
		text, _, _ = transform.Bytes(&nanReplacer{}, text) // Never fails.
	}
	return text
}
