package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Rule names a guarantee. test/README.md relates the rules to the documentation.
type Rule string

// The rules that CheckHistory applies.
const (
	RuleDurability    Rule = "durability"     // a position belongs to one row forever
	RuleDeduplication Rule = "deduplication"  // a resent write keeps its positions and skipped keys
	RuleRefusal       Rule = "refusal"        // the log holds only acknowledged rows and rows with an unknown outcome
	RuleWriteOrder    Rule = "write-order"    // a write follows every position returned before it began
	RuleToken         Rule = "token"          // a read includes its tokens
	RuleStrong        Rule = "strong"         // a strong read includes every acknowledged write
	RuleStaleness     Rule = "staleness"      // a read includes the writes acknowledged maxStaleness earlier
	RuleSession       Rule = "session"        // a client library's read includes its earlier calls
	RuleMonotonicRead Rule = "monotonic-read" // a read includes the earlier reads of its gateway
	RuleUniqueKey     Rule = "unique-key"     // a result holds a key at most once
	RuleContent       Rule = "content"        // a result equals the log replayed through its token
	RuleExact         Rule = "exact"          // an answer is approximate only with an index, and without the exact option
	RuleFindable      Rule = "findable"       // a row's own vector finds it whenever an exact search would
	RuleRecall        Rule = "recall"         // approximate searches reach the target recall
	RuleRanking       Rule = "ranking"        // no hit of a keyword search precedes one that is better under any statistics
	RuleResultOrder   Rule = "result-order"   // hits ascend by distance and key; get keeps the request order
	RuleFlush         Rule = "flush"          // flushed writes are below the checkpoint and in the object store
	RuleRetryable     Rule = "retryable"      // a valid call fails only with a retryable error
	RuleProtocol      Rule = "protocol"       // a response is well formed
	RuleCondition     Rule = "condition"      // a row is written or skipped as its key's state at that position requires
	RuleFilterDelete  Rule = "filter-delete"  // a delete by filter removes each key that matches throughout, and counts its rows
	RuleScan          Rule = "scan"           // a scan returns once each key that matches throughout
	RulePage          Rule = "page"           // offset and group_by select from the whole ranking
	RuleAlias         Rule = "alias"          // a call uses the alias's current target, or that of its expected_id
	RuleCopy          Rule = "copy"           // a snapshot, a backup or a dropped collection holds every write acknowledged before the call
)

const maxStaleness = time.Second

// Violation is one broken guarantee.
type Violation struct {
	Rule       Rule
	EventIndex int
	Message    string
}

func (v Violation) String() string {
	return fmt.Sprintf("%s: history line %d: %s", v.Rule, v.EventIndex+1, v.Message)
}

// call is an Event with the positions of its response: the token's, or the checkpoints.
type call struct {
	*Event
	index     int
	positions positions
	// earlierPositions holds the positions that were returned before the first attempt of a write began.
	earlierPositions positions
	// requiredPositions holds the positions that a read must include.
	requiredPositions positions
}

type checker struct {
	calls  []*call
	log    replayedLog
	recall recallCounts
	// firstIndexCreation is nil if there is none. Such calls are serial.
	firstIndexCreation *call
	aliasChanges       []*call
	scans              map[int]*scanProgress // by Request.ScanID
	violations         []Violation
}

// CheckHistory returns the violations in a history that holds every write of one collection.
func CheckHistory(events []Event) []Violation {
	dropIndex := slices.IndexFunc(events, func(event Event) bool { return event.Request.Operation == Drop })
	c := replayHistory(events, dropIndex)
	for _, current := range c.calls {
		if current.Response.Failure == nil {
			c.checkResult(current)
		}
	}
	if dropIndex < 0 {
		// A catalogue run trains too few codebooks for a stable mean.
		c.checkRecall()
	}
	return c.violations
}

// replayHistory rebuilds the log, and applies the rules for errors and positions. dropIndex is -1 without a drop.
func replayHistory(events []Event, dropIndex int) *checker {
	c := &checker{scans: map[int]*scanProgress{}}
	for index := range events {
		current := &call{Event: &events[index], index: index}
		current.positions = c.decodeToken(current, current.Response.Token)
		copy(current.positions[:], current.Response.Checkpoints)
		c.calls = append(c.calls, current)
		if current.Request.Operation == CreateIndex && c.firstIndexCreation == nil {
			c.firstIndexCreation = current
		}
		if current.Request.Operation == SetAlias {
			c.aliasChanges = append(c.aliasChanges, current)
		}
		if id := getCollectionID(current.Response.Token); id != "" && id != cmp.Or(current.Request.ExpectedID, id) {
			c.report(RuleAlias, current, "the call has used collection %s, but its expected_id is %s", id, current.Request.ExpectedID)
		}
		isDropped := dropIndex >= 0 && current.End >= events[dropIndex].Start
		if failure := current.Response.Failure; failure != nil && !failure.IsRetryable && !isDropped {
			c.report(RuleRetryable, current, "the error is not retryable: %s", failure.Message)
		}
	}
	c.checkOrdering()
	c.rebuildLog()
	return c
}

func (c *checker) decodeToken(current *call, token string) positions {
	decoded, err := decodeToken(token)
	if err != nil {
		c.report(RuleProtocol, current, "%v", err)
	}
	return decoded
}

func (c *checker) report(rule Rule, current *call, format string, arguments ...any) {
	prefix := fmt.Sprintf("%s %s at %v: ", current.Transport, current.Request.Operation, current.Start)
	c.violations = append(c.violations, Violation{rule, current.index, prefix + fmt.Sprintf(format, arguments...)})
}
