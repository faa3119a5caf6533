package replica

// AttributeReader reads attributes for the filters of one scan, whose workers may call it concurrently. It verifies
// each row that it reads, because a corrupt attribute would make a filter omit a hit. The caller
// must check View.GetCorruption after the scan. The zero value is empty, and reuse avoids allocation.
type AttributeReader struct{ sources []attributeSource }

type attributeSource struct{ SourceRows }

// Reset starts a scan of list, whose sources then also read the keys that break ties through r.
func (r *AttributeReader) Reset(list *SourceList) {
	clear(r.sources)
	r.sources = r.sources[:0]
	for _, rows := range list.Rows {
		r.sources = append(r.sources, attributeSource{rows})
	}
	for index := range r.sources {
		list.Sources[index].Rows = &r.sources[index]
	}
}

// GetAttributes returns the encoded attributes of a row.
func (r *AttributeReader) GetAttributes(source, row int) []byte {
	return r.sources[source].GetAttributes(row)
}

// GetKey returns the key of a row.
func (r *AttributeReader) GetKey(source, row int) []byte { return r.sources[source].GetKey(row) }

// GetKey returns nil for a corrupt row.
func (s *attributeSource) GetKey(row int) []byte {
	if s.part.verifyKey(row, s.view.reportCorruption) != nil {
		return nil
	}
	return s.part.fields.GetKey(row)
}

// GetAttributes returns nil for a corrupt row.
func (s *attributeSource) GetAttributes(row int) []byte {
	if s.part.verifyFields(row, s.view.reportCorruption) != nil {
		return nil
	}
	return s.part.fields.GetAttributes(row)
}
