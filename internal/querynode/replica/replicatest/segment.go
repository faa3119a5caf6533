package replicatest

import (
	"bytes"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// EncodeSegment returns the segment id with those rows of its range for which isStored is true.
// A nil isStored selects every row.
func (l *Log) EncodeSegment(id manifest.SegmentID, isStored func(position uint64) bool) (manifest.Segment, []byte, error) {
	var buffer bytes.Buffer
	writer := segment.NewWriter(&buffer, segment.Header{Shard: l.ShardID, Dimension: l.Dimension, VectorType: l.VectorType, Start: id.Start, End: id.End}, l.FeatureVersion)
	if slices.ContainsFunc(l.rows[id.Start:id.End], func(row record.Row) bool { return row.Version != 0 }) {
		writer.EnableVersions()
	}
	for position := id.Start + 1; position <= id.End; position++ {
		if isStored == nil || isStored(position) {
			if err := writer.Append(position, l.GetRow(position)); err != nil {
				return manifest.Segment{}, nil, err
			}
		}
	}
	entry, err := writer.Close()
	entry.SegmentID = id
	return entry, buffer.Bytes(), err
}

// SegmentSet holds one reference to each loaded segment of a shard, as a query node's loader does.
type SegmentSet struct {
	Allocator *Allocator
	Space     vector.Space
	ShardID   shard.ID
	loaded    map[manifest.SegmentID]*replica.Segment
}

// ReleaseExcept releases the segments that m does not name.
func (s *SegmentSet) ReleaseExcept(m manifest.Manifest) {
	for id, loaded := range s.loaded {
		if !m.Contains(id) {
			loaded.Release()
			delete(s.loaded, id)
		}
	}
}

// LoadManifest returns the segments of m in order, and releases all others.
func (s *SegmentSet) LoadManifest(m manifest.Manifest, readObject func(manifest.SegmentID) ([]byte, error)) (segments []*replica.Segment, err error) {
	s.ReleaseExcept(m)
	for _, entry := range m.Segments {
		if s.loaded[entry.SegmentID] == nil {
			data, err := readObject(entry.SegmentID)
			if err != nil {
				return nil, err
			}
			loaded, err := s.Allocator.LoadSegment(s.Space, s.ShardID, entry, data)
			if err != nil {
				return nil, err
			}
			if s.loaded == nil {
				s.loaded = make(map[manifest.SegmentID]*replica.Segment)
			}
			s.loaded[entry.SegmentID] = loaded
		}
		segments = append(segments, s.loaded[entry.SegmentID])
	}
	return segments, nil
}

// LoadSegment verifies data against entry, and returns the first reference to a segment over a copy of it.
func (a *Allocator) LoadSegment(space vector.Space, shardID shard.ID, entry manifest.Segment, data []byte) (*replica.Segment, error) {
	buffer, free := a.Copy(data)
	file, err := segment.Decode(buffer)
	if err == nil {
		err = file.Verify(shardID, space.Dimension, space.Type, entry)
	}
	var codes *bytes.Buffer
	if err == nil {
		codes = bytes.NewBuffer(make([]byte, 0, replica.GetSegmentCodeSize(space, file)))
		err = replica.WriteSegmentCodes(codes, space, file)
	}
	if err != nil {
		free()
		return nil, err
	}
	return replica.NewSegment(space, entry, file, codes.Bytes(), free), nil
}
