package metapb

// GetSchema returns the collection that the snapshot was taken of.
func (x *CollectionSnapshot) GetSchema() *Collection { return x.GetSettings().GetSchema() }

// SoftDeletesCollection reports whether x belongs to a drop whose last rows are not yet in the bucket.
func (x *CollectionSnapshot) SoftDeletesCollection() bool {
	return x.GetKind() == SnapshotKind_SNAPSHOT_KIND_DROP && !x.GetIsComplete()
}

// GetSchema returns the collection that the restore creates.
func (x *Restore) GetSchema() *Collection { return x.GetSettings().GetSchema() }
