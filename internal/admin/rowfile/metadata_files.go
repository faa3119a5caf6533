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

// separateCacheFiles finds the cache files whose dataset is among files too, as another Arrow file of the same directory.
func separateCacheFiles(ctx context.Context, files []dataFile) (dataFiles []dataFile, cachePaths []string, _ error) {
	getDirectory := func(file dataFile) string { return file.files.formatPath(path.Dir(file.path)) }
	datasetDirectories := map[string]bool{}
	for _, file := range files {
		if path.Ext(file.path) == ".arrow" && !cacheFilePattern.MatchString(path.Base(file.path)) {
			datasetDirectories[getDirectory(file)] = true
		}
	}
	for _, file := range files {
		err := fs.ErrNotExist
		if cacheFilePattern.MatchString(path.Base(file.path)) && datasetDirectories[getDirectory(file)] {
			_, err = file.files.getEntry(ctx, path.Join(path.Dir(file.path), "dataset_info.json"))
		}
		switch {
		case err == nil:
			cachePaths = append(cachePaths, file.files.formatPath(file.path))
		case isAbsentOrDenied(err):
			dataFiles = append(dataFiles, file)
		default:
			return nil, nil, err
		}
	}
	return dataFiles, cachePaths, nil
}

// rejectCacheFiles fails for a cache file in another input than its dataset, which either the user or a shell's pattern has named.
func rejectCacheFiles(ctx context.Context, files []dataFile) error {
	_, cachePaths, err := separateCacheFiles(ctx, files)
	if len(cachePaths) > 0 {
		return fmt.Errorf("%q is a Hugging Face cache file of a dataset among the other inputs; pass the directory or a quoted pattern to skip it, or import it separately", cachePaths[0])
	}
	return err
}

// separateMetadataFiles takes the files of one input. A metadata file has such a name and holds no row. If no other file would remain, there are none.
func separateMetadataFiles(ctx context.Context, files fileSystem, entries []fileEntry, options ReadOptions) (dataFiles, metadataFiles []fileEntry, err error) {
	hasMetadataName := func(entry fileEntry) bool {
		return len(entries) > 1 && entry.version != "" && metadataFilePattern.MatchString(path.Base(entry.path))
	}
	isInputJSON := slices.ContainsFunc(entries, func(entry fileEntry) bool { return !hasMetadataName(entry) && isReadAsJSON(entry.path, options) }) ||
		!slices.ContainsFunc(entries, func(entry fileEntry) bool { return !hasMetadataName(entry) })
	for _, entry := range entries {
		file, isData := dataFile{fileEntry: entry, files: files}, !hasMetadataName(entry)
		if !isData {
			isData, err = inspectText(ctx, file, options, startsWithRow)
		}
		if !isData && err == nil && isInputJSON && isReadAsJSON(entry.path, options) && !documentFilePattern.MatchString(path.Base(entry.path)) {
			// The keys of a manifest name files.
			isData, err = hasInvalidRows(ctx, file, options, strings.Contains(strings.ToLower(path.Base(entry.path)), "manifest"))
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

// rejectHiddenData fails for a hidden file that may be part of the same data as dataPath, or may have been hidden on purpose.
func (d *Dataset) rejectHiddenData(ctx context.Context, files fileSystem, hiddenEntries []fileEntry, dataPath, inputPath string) error {
	dataExtension, _ := splitExtensions(dataPath)
	for _, entry := range hiddenEntries {
		// An entry with an error, such as a dangling link, has the size 0 whatever it holds.
		isEmpty := entry.size == 0 && (entry.err == nil || hasUncompressedMetadataName(entry.path))
		if extension, _ := splitExtensions(entry.path); extension != dataExtension || isEmpty || entry.isDirectory {
			continue
		}
		file := newDataFile(ctx, files, entry)
		var err error
		if file.fileType, err = findFileType(d.getTypeName(entry.path, inputPath)); err != nil || mayHoldRows(ctx, file, d.options) {
			return fmt.Errorf("%q may hold rows, but its name hides it from other readers; select the files without an underscore with the pattern 'DIRECTORY/**/[!_]*%s*', "+
				"and add 'DIRECTORY/**/_*%[2]s*' to import the others too", files.formatPath(entry.path), dataExtension)
		}
	}
	return nil
}

// hasUncompressedMetadataName reports whether the name in filePath, without the extension of a compression, matches metadataFilePattern.
func hasUncompressedMetadataName(filePath string) bool {
	return metadataFilePattern.MatchString(trimCompression(path.Base(filePath)))
}

var errRowFound = errors.New("the file has a row")

// mayHoldRows is also true for a file that cannot be read.
func mayHoldRows(ctx context.Context, file dataFile, options ReadOptions) bool {
	if !file.isSequential {
		options.HasNoKeyColumn = true
		err := file.readFileRows(ctx, options, func(Row) error { return errRowFound })
		return err != nil && !errors.Is(err, errNoVectorColumn)
	}
	hasRows, err := hasInvalidRows(ctx, file, options, true)
	if hasRows && options.VectorBytes == "" && hasUncompressedMetadataName(file.path) {
		// A schema gives the vector column a text that is no vector.
		hasRows, err = inspectText(ctx, file, options, containsVector)
	}
	return hasRows || err != nil
}

func isReadAsJSON(name string, options ReadOptions) bool {
	if options.Format != "" {
		name = "." + options.Format
	}
	extension, _ := splitExtensions(name)
	return formatsByExtension[extension].isSequential
}

func inspectText(ctx context.Context, file dataFile, options ReadOptions, inspect func(io.Reader, ReadOptions) (bool, error)) (bool, error) {
	content, err := file.files.openFile(ctx, file.path)
	if err != nil {
		return false, err
	}
	defer content.Close()
	if file.compression != nil {
		if content, err = file.compression.newReader(content); err != nil {
			return false, err
		}
		defer content.Close()
	}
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
func hasInvalidRows(ctx context.Context, file dataFile, options ReadOptions, requiresVector bool) (bool, error) {
	hasRows, err := inspectText(ctx, file, options, func(text io.Reader, options ReadOptions) (bool, error) {
		return containsRow(text, options, requiresVector)
	})
	if err != nil && !isReadError(err) {
		return inspectText(ctx, file, options, containsVector)
	}
	return hasRows, err
}

// containsRow reports whether an outermost object, or an element of a list, has a vector. Unless requiresVector is set,
// an outermost object or an element of an outermost list also counts if it has a key and nothing else.
func containsRow(text io.Reader, options ReadOptions, requiresVector bool) (bool, error) {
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
		if next := decoder.PeekKind(); hasVectorName && (next == '[' || next == '"') || isOnlyMember && next == '}' && !requiresVector {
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
