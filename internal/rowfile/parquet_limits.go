package rowfile

import (
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/apache/arrow-go/v18/parquet/compress"
	"github.com/apache/arrow-go/v18/parquet/file"
	"github.com/klauspost/compress/snappy"
)

// checkedSnappyCodec rejects a page whose own length exceeds the one in its header, which the library
// has limited. The library's codec would allocate up to 4 GiB for it.
type checkedSnappyCodec struct{ compress.Codec }

func init() {
	if codec, err := compress.GetCodec(compress.Codecs.Snappy); err == nil {
		compress.RegisterCodec(compress.Codecs.Snappy, checkedSnappyCodec{codec})
	}
}

// DecodeWithError implements compress.ErrorCodec.
func (c checkedSnappyCodec) DecodeWithError(output, input []byte) ([]byte, error) {
	if size, err := snappy.DecodedLen(input); err == nil && size > len(output) {
		return nil, fmt.Errorf("a page has %d bytes, expected %d", size, len(output))
	}
	return compress.Decode(c.Codec, output, input)
}

// verifyStoredArrowSchema applies verifySchemaLengths to the Arrow schema that most writers put in the footer.
func verifyStoredArrowSchema(parquetFile *file.Reader) {
	if text := parquetFile.MetaData().KeyValueMetadata().FindValue("ARROW:schema"); text != nil {
		if content, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(*text, "=")); err == nil {
			verifySchemaLengths(content)
		}
	}
}
