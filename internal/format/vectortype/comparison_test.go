package vectortype_test

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

const comparedRowCount = 2000

// A codec packs the vectors of one record.
type codec struct {
	name         string
	pack, unpack func(output, input []byte, dimension int) []byte
}

func buildCodecs() []codec {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedDefault), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
	decoder, _ := zstd.NewReader(nil)
	packing, unpacking, exponents := &huff0.Scratch{Reuse: huff0.ReusePolicyNone}, new(huff0.Scratch), make([]byte, 1<<16)
	return []codec{
		{"copy", func(output, input []byte, _ int) []byte { return append(output[:0], input...) },
			func(output, input []byte, _ int) []byte { return append(output[:0], input...) }},
		{"packed", func(output, input []byte, dimension int) []byte {
			output = output[:0]
			for vector := range slices.Chunk(input, 4*dimension) {
				output = vectortype.AppendPacked(output, vector)
			}
			return output
		}, func(output, input []byte, dimension int) []byte {
			for vector := range slices.Chunk(output, 4*dimension) {
				input = vectortype.Unpack(vector, input)
			}
			return output
		}},
		{"huffman_exponents", func(output, input []byte, _ int) []byte {
			words := cast.Slice[uint32](input)
			for index, word := range words {
				word = word<<1 | word>>31
				*cast.Pointer[uint32](&output[3*index]), exponents[index] = word, byte(word>>24)
			}
			coded, _, _ := huff0.Compress4X(exponents[:len(words)], packing)
			return append(output[:3*len(words)], coded...)
		}, func(output, input []byte, _ int) []byte {
			words := cast.Slice[uint32](output)
			scratch, coded, _ := huff0.ReadTable(input[3*len(words):], unpacking)
			decoded, _ := scratch.Decoder().Decompress4X(exponents[:0:len(words)], coded)
			for index := range words {
				word := *cast.Pointer[uint32](&input[3*index])&0xffffff | uint32(decoded[index])<<24
				words[index] = word>>1 | word<<31
			}
			return output
		}},
		{"zstd", func(output, input []byte, _ int) []byte { return encoder.EncodeAll(input, output[:0]) },
			func(output, input []byte, _ int) []byte {
				output, _ = decoder.DecodeAll(input, output[:0])
				return output
			}},
		{"s2", func(output, input []byte, _ int) []byte { return s2.Encode(output, input) },
			func(output, input []byte, _ int) []byte { output, _ = s2.Decode(output, input); return output }},
	}
}

func loadValues(b *testing.B, name string) (values []float32, dimension int) {
	if name == "generator" {
		generator, values := synthetic.New(1, 768), make([]float32, 768*comparedRowCount)
		for row := range comparedRowCount {
			generator.FillRow(values[row*768:][:768], uint64(row))
		}
		return values, 768
	}
	data, err := os.ReadFile(filepath.Join(os.Getenv("VECLOG_TEST_EMBEDDINGS"), name+"-queries.npy"))
	if err != nil {
		b.Skip(err)
	}
	require.Contains(b, string(data[:128]), "<f4")
	_, err = fmt.Sscanf(string(data[bytes.IndexByte(data, '('):128]), "(%d, %d)", new(int), &dimension)
	require.NoError(b, err)
	return cast.Slice[float32](data[128:])[:dimension*comparedRowCount], dimension
}

func BenchmarkCompareCodecs(b *testing.B) {
	for _, name := range []string{"generator", "text", "images"} {
		for _, precision := range []vectortype.Type{vectortype.Float32, vectortype.Float16, vectortype.BFloat16} {
			values, dimension := loadValues(b, name)
			precision.Round(values)
			var counts [256]float64
			var entropy float64
			for _, value := range values {
				counts[math.Float32bits(value)>>23&0xff] += 1 / float64(len(values))
			}
			for _, share := range counts {
				entropy -= share * math.Log2(max(share, 1e-30))
			}
			fmt.Printf("%s/%v: dimension %d, exponent entropy %.2f bits\n", name, precision, dimension, entropy)
			for _, rowCount := range []int{1, 16} {
				records := slices.Collect(slices.Chunk(cast.Slice[byte](values), 4*dimension*rowCount))
				for _, c := range buildCodecs() {
					buffer, packed, size := make([]byte, 2*len(records[0])), make([][]byte, len(records)), 0
					for index, record := range records {
						packed[index] = slices.Clone(c.pack(buffer, record, dimension))
						size += len(packed[index])
						require.Equal(b, record, c.unpack(buffer[:len(record)], packed[index], dimension), c.name)
					}
					measure := func(direction string, convert func(index int)) {
						b.Run(fmt.Sprintf("%s/%v/%d/%s/%s", name, precision, rowCount, c.name, direction), func(b *testing.B) {
							for index := range b.N {
								convert(index % len(records))
							}
							b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
							b.ReportMetric(100-100*float64(size)/float64(4*len(values)), "saved%")
						})
					}
					measure("pack", func(index int) { c.pack(buffer, records[index], dimension) })
					measure("unpack", func(index int) { c.unpack(buffer[:len(records[0])], packed[index], dimension) })
				}
			}
		}
	}
}
