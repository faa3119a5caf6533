package rowfile

import (
	"context"
	"errors"
	"io"
	"path"
	"regexp"

	"github.com/go-json-experiment/json/jsontext"
)

// metadataFilePattern matches the names of descriptions, checksums and markers that writers and publishers put beside data files.
var metadataFilePattern = regexp.MustCompile(`(?i)\.(md|rst|txt|html|log|ya?ml|toml|xml|crc|md5|sha\d+|done|success)$` +
	`|^(readme|licen[sc]e|notice|success|done|(md5|sha\d+)sums|thumbs\.db|desktop\.ini)$` +
	`|(^|[-_.])(infos?|dict|state|meta(data)?|manifest|schema|config|stats|statistics|summary|croissant)\.json$|manifest$`)

// separateMetadataFiles takes the files of one input. A metadata file has such a name and holds no row. If no other file would remain, there are none.
func separateMetadataFiles(ctx context.Context, files fileSystem, entries []fileEntry, options ReadOptions) (dataFiles, metadataFiles []fileEntry, err error) {
	for _, entry := range entries {
		if len(entries) == 1 || entry.version == "" || !metadataFilePattern.MatchString(path.Base(entry.path)) {
			dataFiles = append(dataFiles, entry)
			continue
		}
		content, err := files.openFile(ctx, entry.path)
		if err != nil {
			return nil, nil, err
		}
		layout, err := findLayout(newDocumentDecoder(decodeText(content)), options)
		if content.Close(); isReadError(err) {
			return nil, nil, err
		} else if layout == (jsonLayout{}) {
			metadataFiles = append(metadataFiles, entry)
		} else {
			dataFiles = append(dataFiles, entry)
		}
	}
	if len(dataFiles) == 0 {
		return entries, nil, nil
	}
	return dataFiles, metadataFiles, nil
}

// isReadError reports whether an error of a JSON decoder comes from its input, and not from the syntax.
func isReadError(err error) bool {
	_, isSyntaxError := errors.AsType[*jsontext.SyntacticError](err)
	return err != nil && !isSyntaxError && !errors.Is(err, io.EOF)
}
