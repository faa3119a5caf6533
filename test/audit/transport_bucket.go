package audit

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest/manifestpb"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// bucketTransport reads a shard from the object store as docs/formats/bucket.md describes, with the
// Arrow library's reader. It is safe for concurrent use.
type bucketTransport struct {
	store        objectstore.Store
	collectionID string
}

func (bucketTransport) Close() error { return nil }

func (t bucketTransport) getShardPrefix(shard int) string {
	return fmt.Sprintf("collections/%s/%04d/", t.collectionID, shard)
}

func (t bucketTransport) sendRequest(ctx context.Context, request *Request) Response {
	prefix := t.getShardPrefix(request.Shard)
	names, end, err := t.listSegments(ctx, prefix)
	rows := map[string]Row{}
	for index := 0; index < len(names) && err == nil; index++ {
		err = t.replaySegment(ctx, prefix+names[index], rows)
	}
	if err != nil {
		// Garbage collection can delete a listed file.
		return Response{Failure: &Failure{Message: err.Error(), IsRetryable: errors.Is(err, objectstore.ErrNotFound) || ctx.Err() != nil}}
	}
	checkpoints := make([]uint64, shardCount)
	checkpoints[request.Shard] = end
	return Response{Rows: slices.Collect(maps.Values(rows)), Checkpoints: checkpoints}
}

const sealNameFormat = "seal-%012d-%012d.arrow"

// listSegments returns the segments of the highest manifest copy, then the seals that reach furthest.
func (t bucketTransport) listSegments(ctx context.Context, prefix string) (names []string, end uint64, err error) {
	keys, err := t.store.List(ctx, prefix)
	if err != nil {
		return nil, 0, err
	}
	for _, key := range slices.Backward(keys) {
		if strings.HasPrefix(key, prefix+"manifest-") {
			if names, end, err = t.readManifest(ctx, key); err != nil {
				return nil, 0, err
			}
			break
		}
	}
	chains := map[uint64][]string{end: names} // by last position
	for _, key := range keys {
		var sealStart, sealEnd uint64
		if _, err := fmt.Sscanf(path.Base(key), sealNameFormat, &sealStart, &sealEnd); err != nil {
			continue
		}
		if chain, isReachable := chains[sealStart]; isReachable {
			chains[sealEnd], end = append(slices.Clip(chain), path.Base(key)), max(end, sealEnd)
		}
	}
	return chains[end], end, nil
}

func (t bucketTransport) readManifest(ctx context.Context, key string) (names []string, checkpoint uint64, err error) {
	const headerSize, checksumSize = 8, 8
	data, err := objectstore.ReadAll(ctx, t.store, key)
	if err != nil {
		return nil, 0, err
	}
	var manifest manifestpb.Manifest
	if len(data) < headerSize+checksumSize || proto.Unmarshal(data[headerSize:len(data)-checksumSize], &manifest) != nil {
		return nil, 0, fmt.Errorf("manifest %s is malformed", key)
	}
	for _, segment := range manifest.Segments {
		name := fmt.Sprintf(sealNameFormat, segment.Start, segment.End)
		if segment.Epoch != 0 {
			name = fmt.Sprintf("compacted-%012d-%012d-%d-%d.arrow", segment.Start, segment.End, segment.Epoch, segment.Sequence)
		}
		names = append(names, name)
	}
	return names, manifest.Checkpoint, nil
}

func (t bucketTransport) replaySegment(ctx context.Context, objectKey string, rows map[string]Row) error {
	data, err := objectstore.ReadAll(ctx, t.store, objectKey)
	if err != nil {
		return err
	}
	reader, err := ipc.NewFileReader(bytes.NewReader(data))
	if err != nil {
		return err
	}
	defer reader.Close()
	for batchIndex := range reader.NumRecords() {
		batch, err := reader.RecordBatch(batchIndex)
		if err != nil {
			return err
		}
		keys, deleted := batch.Column(0).(*array.String), batch.Column(2).(*array.Boolean)
		vectors := batch.Column(3).(array.ListLike)
		for index := range keys.Len() {
			key := strings.Clone(keys.Value(index))
			if deleted.Value(index) {
				delete(rows, key)
				continue
			}
			decoded, err := attributes.DecodeMap(batch.Column(4).(*array.Binary).Value(index))
			if err != nil {
				return err
			}
			rows[key] = Row{Key: key, Attributes: parseAttributes(decoded), VectorHash: hashVector(decodeVector(vectors, index))}
		}
	}
	return nil
}

// decodeVector reads a row of a float32 or int8 vector column. An int8 list starts with the four bytes of its scale.
func decodeVector(vectors array.ListLike, row int) (vector []float32) {
	start, end := vectors.ValueOffsets(row)
	if components, isFloat32 := vectors.ListValues().(*array.Float32); isFloat32 {
		return components.Float32Values()[start:end]
	}
	elements := vectors.ListValues().(*array.Int8).Int8Values()[start:end]
	scale := math.Float32frombits(binary.LittleEndian.Uint32(arrow.GetBytes(elements)))
	for _, code := range elements[4:] {
		vector = append(vector, float32(code)*scale)
	}
	return vector
}
