package vector

// Rows describes the rows of a Source. It is called concurrently, with row indexes of the block.
type Rows interface {
	// IsVisible reports whether the row is the latest version of a live key.
	IsVisible(row int) bool
	GetKey(row int) []byte
}

// Source is the rows [Start, End) of a block.
type Source struct {
	Block      *Block
	Start, End int
	Rows       Rows
	// Verifier may be nil.
	Verifier Verifier
}

// Query is one search.
type Query struct {
	// Vector is a result of Space.RoundQuery.
	Vector []float32
	TopK   int
	// MaxDistance, if not nil, is an inclusive bound on the distance of a hit.
	MaxDistance *float32
	// Select, if not nil, excludes in bulk some rows that Accept rejects: it clears bit i of masks[p] for row
	// firstRow + p*PanelRowCount + i. firstRow is a multiple of PanelRowCount. It is called concurrently, and
	// only where that saves time.
	Select func(source, firstRow int, masks []uint32)
	// Accept, if not nil, filters the visible rows that would enter the top-k. It is called concurrently.
	Accept func(source, row int) bool
	// Collect is nil, or replaces the selection of the TopK best hits. Workers call it concurrently with the rows that
	// pass Accept, and it returns an inclusive bound on the distance of those that it still needs.
	Collect func([]Hit) (maxDistance float32)
}

// Hit is a row of the source at index Source.
type Hit struct {
	Source, Row int
	Distance    float32
}
