package rowfile

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path"
	"regexp"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// metadataFilePattern matches the names of descriptions, checksums and markers that writers and publishers put beside data files.
var metadataFilePattern = regexp.MustCompile(`(?i)\.(md|rst|txt|html|log|ya?ml|toml|xml|crc|md5|sha\d+|done|success)$` +
	`|^(readme|licen[sc]e|notice|success|done|(md5|sha\d+)sums|thumbs\.db|desktop\.ini)$` +
	`|(^|[-_.])(infos?|dict|state|meta(data)?|manifest|schema|config|stats|statistics|summary|croissant)\.json$|manifest$`)

// documentFilePattern matches the metadata files that may quote a row as an example.
var documentFilePattern = regexp.MustCompile(`(?i)\.(md|rst|html)$|^readme`)

// separateMetadataFiles takes the files of one input. A metadata file has such a name and holds no row. If no other file would remain, there are none.
func separateMetadataFiles(ctx context.Context, files fileSystem, entries []fileEntry, options ReadOptions) (dataFiles, metadataFiles []fileEntry, err error) {
	hasMetadataName := func(entry fileEntry) bool {
		return len(entries) > 1 && entry.version != "" && metadataFilePattern.MatchString(path.Base(entry.path))
	}
	isInputJSON := slices.ContainsFunc(entries, func(entry fileEntry) bool { return !hasMetadataName(entry) && isReadAsJSON(entry.path, options) }) ||
		!slices.ContainsFunc(entries, func(entry fileEntry) bool { return !hasMetadataName(entry) })
	for _, entry := range entries {
		isData := !hasMetadataName(entry)
		if !isData {
			isData, err = inspectText(ctx, files, entry, options, startsWithRow)
		}
		if !isData && err == nil && isInputJSON && isReadAsJSON(entry.path, options) && !documentFilePattern.MatchString(path.Base(entry.path)) {
			isData, err = hasInvalidRows(ctx, files, entry, options)
		}
		switch {
		case err != nil:
			return nil, nil, err
		case isData:
			dataFiles = append(dataFiles, entry)
		default:
			metadataFiles = append(metadataFiles, entry)
		}
	}
	if len(dataFiles) == 0 {
		return entries, nil, nil
	}
	return dataFiles, metadataFiles, nil
}

func isReadAsJSON(name string, options ReadOptions) bool {
	if options.Format != "" {
		name = "." + options.Format
	}
	extension, _ := splitExtensions(name)
	return formatsByExtension[extension].isSequential
}

func inspectText(ctx context.Context, files fileSystem, entry fileEntry, options ReadOptions, inspect func(io.Reader, ReadOptions) (bool, error)) (bool, error) {
	content, err := files.openFile(ctx, entry.path)
	if err != nil {
		return false, err
	}
	defer content.Close()
	return inspect(decodeText(content), options)
}

func startsWithRow(text io.Reader, options ReadOptions) (bool, error) {
	layout, err := findLayout(newDocumentDecoder(text), options)
	if isReadError(err) {
		return false, err
	}
	return layout != jsonLayout{}, nil
}

var errNotOneValue = errors.New("the text is not one JSON value")

// hasInvalidRows takes a file whose first JSON value has no vector. It reports whether a vector occurs later, in a file
// that begins with a row or a list of rows with keys, or that is not one JSON value.
func hasInvalidRows(ctx context.Context, files fileSystem, entry fileEntry, options ReadOptions) (bool, error) {
	hasKeys, err := inspectText(ctx, files, entry, options, isValueWithKeys)
	if hasKeys || errors.Is(err, errNotOneValue) {
		return inspectText(ctx, files, entry, options, containsVector)
	}
	return false, err
}

func isValueWithKeys(text io.Reader, options ReadOptions) (bool, error) {
	decoder := newDocumentDecoder(text)
	layout, err := findLayout(decoder, ReadOptions{VectorColumn: cmp.Or(options.KeyColumn, KeyColumn)})
	if layout.isRow || layout.listDepth == 1 {
		return true, nil
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	switch {
	case isReadError(err):
		return false, err
	case errors.Is(err, io.EOF):
		return false, nil
	default:
		return false, errNotOneValue
	}
}

// containsVector reports whether the vector column occurs with a list or the text of one. text need not be valid JSON.
func containsVector(text io.Reader, options ReadOptions) (bool, error) {
	pattern, err := regexp.Compile(`"` + regexp.QuoteMeta(cmp.Or(options.VectorColumn, VectorColumn)) + `"\s*:\s*(\[|"\s*[\[{(]|$)`)
	if err != nil {
		return false, err
	}
	scanner := newLineScanner(text)
	for scanner.Scan() {
		if pattern.Match(scanner.Bytes()) {
			return true, nil
		}
	}
	return false, scanner.Err()
}

// isReadError reports whether an error of a JSON decoder comes from its input, and not from the syntax.
func isReadError(err error) bool {
	_, isSyntaxError := errors.AsType[*jsontext.SyntacticError](err)
	return err != nil && !isSyntaxError && !errors.Is(err, io.EOF)
}
