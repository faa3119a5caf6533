package metapb

import "time"

// MaxIndexPurgeDelay applies to an Index whose PurgeDelayNs is 0.
const MaxIndexPurgeDelay = time.Hour
