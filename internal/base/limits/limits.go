// Package limits holds the limits of the public API that more than one package enforces. docs/api.md lists them.
package limits

import "time"

const (
	// MaxDimension is the limit on the components of one vector.
	MaxDimension = 4096
	// MaxShardCount is the limit on the shards of one collection.
	MaxShardCount = 4096
	// MaxRowCount is the limit on the rows or keys of one request.
	MaxRowCount = 10_000
	// MaxRequestIDSize is the limit on the bytes of a request_id.
	MaxRequestIDSize = 512
	// MaxTopK is the limit on the hits of one search.
	MaxTopK = 16_384
	// MaxIndexedTargetRecall is the highest target for which the stopping rules of the index have been measured
	// (journal/list-stopping-rule.md). Query nodes answer a search with a higher target by an exact scan.
	MaxIndexedTargetRecall = 0.999
	// MaxBatchSearchCount is the limit on the searches of one batch, and MaxBatchHitCount that on the sum of their offset and top_k.
	MaxBatchSearchCount = 1024
	MaxBatchHitCount    = 65_536
	// MaxOutputAttributeCount is the limit on the output_attributes of one search.
	MaxOutputAttributeCount = 256
	// MaxFacetCount is the limit on the facets of one count, and MaxFacetValueCount that on the returned values of each.
	MaxFacetCount      = 16
	MaxFacetValueCount = 1000
	// MaxTextSize is the limit on the bytes of the text of a search or count, and MaxTextWordCount that on its distinct words.
	MaxTextSize      = 4096
	MaxTextWordCount = 64
	// MaxTextAttributeCount is the limit on the attributes of a text index, and MaxTextAttributeNameSize that on the bytes of each name.
	MaxTextAttributeCount    = 32
	MaxTextAttributeNameSize = 256
	// MaxMessageSize is the limit on the bytes of a request and of a response.
	MaxMessageSize = 64 << 20
	// MaxSnapshotCount is the limit on the snapshots under one collection name. A schedule may keep half as many.
	MaxSnapshotCount = 512
	// MaxTombstoneRetention is the limit on the tombstone_retention of a collection.
	MaxTombstoneRetention = 100 * 365 * 24 * time.Hour
	// MaxObjectReadSize is the limit on the bytes of one ReadSnapshotObject call.
	MaxObjectReadSize = 4 << 20
	// QueryShardBytes is the memory that an empty shard takes on a query node. It limits the shards of a cluster.
	QueryShardBytes = 16 << 10

	// AliasCacheDuration is how long a client may use the target of an alias, from when it asked for it. A switch waits that long.
	AliasCacheDuration = 100 * time.Millisecond
)

// MaxImportFingerprintCount is the number of fingerprints that one run of `veclog import` can add to a collection's history.
const MaxImportFingerprintCount = 16_384
