package rowfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// metadataFilePattern matches the names of descriptions, checksums and markers that writers and publishers put beside data files.
var metadataFilePattern = regexp.MustCompile(`(?i)\.(md|rst|txt|html|log|ya?ml|toml|xml|crc|md5|sha\d+|done|success)$` +
	`|^(readme|licen[sc]e|notice|success|done|(md5|sha\d+)sums|thumbs\.db|desktop\.ini)$` +
	`|(^|[-_.])(infos?|dict|state|meta(data)?|manifest|schema|config|stats|statistics|summary|croissant)\.json$|manifest$`)

// documentFilePattern matches the metadata files that may quote a row as an example.
var documentFilePattern = regexp.MustCompile(`(?i)\.(md|rst|html)$|^readme`)

// cacheFilePattern matches the results of map and filter that Hugging Face keeps beside a dataset and its dataset_info.json.
var cacheFilePattern = regexp.MustCompile(`^cache-[0-9a-f]+(_\d+_of_\d+)?\.arrow$`)

// skipCacheFiles covers all inputs, because a shell's pattern makes each file one. It skips none if no other file would remain.
func (d *Dataset) skipCacheFiles(ctx context.Context) error {
	var dataFiles []dataFile
	var skippedPaths []string
	for _, file := range d.files {
		err := fs.ErrNotExist
		if cacheFilePattern.MatchString(path.Base(file.path)) {
			_, err = file.files.getEntry(ctx, path.Join(path.Dir(file.path), "dataset_info.json"))
		}
		switch {
		case err == nil:
			skippedPaths = append(skippedPaths, file.files.formatPath(file.path))
		case isAbsentOrDenied(err):
			dataFiles = append(dataFiles, file)
		default:
			return err
		}
	}
	if len(dataFiles) > 0 {
		d.files, d.MetadataFiles = dataFiles, append(skippedPaths, d.MetadataFiles...)
	}
	return nil
}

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

// rejectHiddenData fails for a hidden file that may be part of the same data as dataFile, or may have been hidden on purpose.
func rejectHiddenData(ctx context.Context, files fileSystem, hiddenEntries []fileEntry, dataFile fileEntry, options ReadOptions) (err error) {
	dataExtension, _ := splitExtensions(dataFile.path)
	for _, entry := range hiddenEntries {
		extension, compression := splitExtensions(entry.path)
		isData := extension == dataExtension && entry.size > 0 && !entry.isDirectory
		if isData && compression == nil && isReadAsJSON(entry.path, options) {
			if isData, err = hasInvalidRows(ctx, files, entry, options); err != nil {
				return err
			}
		}
		if isData {
			return fmt.Errorf("%q may hold rows, but its name hides it from other readers; select the files without an underscore with the pattern 'DIRECTORY/**/[!_]*%s*', "+
				"and add 'DIRECTORY/**/_*%[2]s*' to import the others too", files.formatPath(entry.path), dataExtension)
		}
	}
	return nil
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

// hasInvalidRows reports whether a file has any row, even after a first JSON value without a vector. Where the JSON is invalid, it searches the text.
func hasInvalidRows(ctx context.Context, files fileSystem, entry fileEntry, options ReadOptions) (bool, error) {
	isManifest := strings.Contains(strings.ToLower(path.Base(entry.path)), "manifest")
	hasRows, err := inspectText(ctx, files, entry, options, func(text io.Reader, options ReadOptions) (bool, error) { return containsRow(text, options, isManifest) })
	if err != nil && !isReadError(err) {
		return inspectText(ctx, files, entry, options, containsVector)
	}
	return hasRows, err
}

// containsRow reports whether an outermost object, or an element of a list, has a vector. Except in a manifest, whose keys
// name files, an outermost object or an element of an outermost list also counts if it has a key and nothing else.
func containsRow(text io.Reader, options ReadOptions, isManifest bool) (bool, error) {
	decoder := newDocumentDecoder(text)
	for isAfterKey := false; ; {
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		depth := decoder.StackDepth()
		kind, tokenCount := decoder.StackIndex(depth)
		outerKind, _ := decoder.StackIndex(min(depth, 1))
		isOnlyMember := isAfterKey && tokenCount == 2
		isAfterKey = kind == '{' && tokenCount == 1 && (depth == 1 || depth == 2 && outerKind == '[') && options.isKey(token.String())
		hasVectorName := getTokenLayout(decoder, token, options) != jsonLayout{}
		if next := decoder.PeekKind(); hasVectorName && (next == '[' || next == '"') || isOnlyMember && next == '}' && !isManifest {
			return true, nil
		}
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
