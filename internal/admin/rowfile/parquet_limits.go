package rowfile

import (
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/apache/arrow-go/v18/parquet/compress"
	"github.com/klauspost/compress/snappy"
)

// checkedCodec accepts a version 2 page of only nulls, whose values Spark writes as no bytes at all. It also rejects a Snappy
// page whose own length exceeds the one in its header, which the library has limited; its codec would allocate up to 4 GiB.
type checkedCodec struct {
	compress.Codec
	compression compress.Compression
}

func init() {
	codecs := compress.Codecs
	for _, compression := range []compress.Compression{codecs.Snappy, codecs.Gzip, codecs.Brotli, codecs.Zstd, codecs.Lz4Raw} {
		if codec, err := compress.GetCodec(compression); err == nil {
			compress.RegisterCodec(compression, checkedCodec{codec, compression})
		}
	}
}

// DecodeWithError implements compress.ErrorCodec.
func (c checkedCodec) DecodeWithError(output, input []byte) ([]byte, error) {
	if len(input) == 0 {
		return output[:0], nil
	}
	if c.compression == compress.Codecs.Snappy {
		if size, err := snappy.DecodedLen(input); err == nil && size > len(output) {
			return nil, fmt.Errorf("a page has %d bytes, expected %d", size, len(output))
		}
	}
	return compress.Decode(c.Codec, output, input)
}

// prepareStoredArrowSchema applies prepareSchema to the Arrow schema that most writers put in the footer.
func prepareStoredArrowSchema(footer parquetFooter) {
	if text := footer.KeyValueMetadata().FindValue("ARROW:schema"); text != nil {
		if content, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(*text, "=")); err == nil {
			prepareSchema(content)
			*text = base64.StdEncoding.EncodeToString(content)
		}
	}
}
