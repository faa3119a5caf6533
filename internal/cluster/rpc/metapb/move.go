package metapb

// ListSources returns the nodes that the move replaces. It is empty for nil.
func (x *Move) ListSources() []string {
	if x.GetSource() == "" {
		return nil
	}
	return append([]string{x.Source}, x.OtherSources...)
}
