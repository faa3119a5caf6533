package logcluster

import (
	"slices"
	"testing"

	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const (
	groupDirectory = "lognode/group/"
	checkFile      = "lognode/diskcheck/check.go"
)

var mutations = []harness.Mutation{
	harness.Mutate("unmounted disk never reinstated", checkFile, "return identity.StoreID == c.Registered.GetReplaced().GetStoreId()", "return false"),
	harness.Mutate("recovery ignores nodes that have returned", "admin/quorumrecovery/recovery.go", "if len(report.Replicas) > 0 {", "if len(report.Replicas) < 0 {"),
	harness.Mutate("peers' sync counters ignored", checkFile, "recorded.Value > start.Counter.Value", "false"),
	harness.Mutate("empty disk resumes as initial voter", "lognode/membership/replica_id.go", "!slices.Contains(disk.EarlierCollectionIds, collectionID)", "!slices.Contains(disk.EarlierCollectionIds, 0)"),
	harness.Mutate("append acknowledged before its sync", groupDirectory+"output.go", "h.store.Append(o.updates, done)", "h.store.Append(o.updates, nil); if done != nil { done(nil) }"),
	harness.Mutate("lost replica never removed", "lognode/membership/plan.go", "if member.IsLost || (member.Learner &&", "if (member.Learner &&"),
	harness.Mutate("head confirmed by any term", groupDirectory+"heads.go", "q.terms[index] == read.term", "q.terms[index] >= read.term"),
	harness.Mutate("head published only when applied", groupDirectory+"proposals.go", "if proposed.index > g.commitIndex {", "if proposed.index > g.state.appliedIndex+1 || proposed.index > g.commitIndex {"),
	harness.Mutate("head version unchanged by a commit", groupDirectory+"proposals.go", "g.collection.headVersion.Add(1)", ""),
	harness.Mutate("retry answered before its write commits", groupDirectory+"proposals.go", "isApplied := sender.position <= s.head", "isApplied := true"),
	harness.Mutate("proposed write reported as not written", groupDirectory+"proposals.go", "writeFailure = failureUnknownOutcome", ""),
	harness.Mutate("late attempt taken as new", "lognode/retrytable/producers.go", "if header.Sequence < state.lowestPending {", "if false {"),
	harness.Mutate("new leader accepts an earlier read", groupDirectory+"conditional_writes.go", "conflict.New(s.retries.GetLastPosition(),", "conflict.New(0,"),
	harness.Mutate("retry omits the skipped rows", groupDirectory+"proposals.go", "s.retries.InsertSkippedRows(&header, sender.position, condition)", ""),
	harness.Mutate("log truncated past the checkpoint", groupDirectory+"sparse_index.go", "slot, s.checkpoint)+1)", "slot, s.checkpoint)+2)"),
	harness.Mutate("backlog read skips an entry", groupDirectory+"subscription.go", "[entryIndex].index+1)", "[entryIndex].index+2)"),
}

// rareMutations need thousands of schedules.
var rareMutations = []harness.Mutation{
	harness.Mutate("forgotten write taken as new", "lognode/retrytable/table.go", "int64(header.RetryAgeMillis) >= limits.MaxRetryAge.Milliseconds()", "false"),
	harness.Mutate("closed producer's attempt taken as new", groupDirectory+"proposals.go", "g.state.isProducerClosed(header.Producer)", "false"),
	harness.Mutate("reinstatement refused for an earlier disk's record", checkFile, "recorded.StoreId == start.ReplacementStoreId", "recorded.StoreId != 0 && recorded.StoreId != start.Counter.StoreId"),
	harness.Mutate("reinstated disk creates no initial voter", checkFile, "range previous.EarlierCollectionIds", "range []uint64{}"),
	harness.Mutate("restarted replica votes at once", "lognode/startup/machine.go", "wasUsed && !hasStoppedCleanly", "wasUsed && hasStoppedCleanly"),
	harness.Mutate("absent voter taken as excluded", "lognode/verification/verifier.go", "return slices.DeleteFunc(nodes, isExcluded)", "return nil"),
	harness.Mutate("every disk trusted", "lognode/startup/machine.go", "isLost || m.config.TrustsDisk", "isLost || !m.config.TrustsDisk"),
	harness.Mutate("membership change not synced", groupDirectory+"apply.go", "SyncsCommit: true", "SyncsCommit: false"),
	harness.Mutate("replica deleted on one voter's word", "lognode/membership/plan.go", "!member.Learner && !hasApplied[member.ReplicaId]", "false"),
	harness.Mutate("snapshot omits the retry table", groupDirectory+"snapshot.go", "s.retries.Encode(maxPosition)", "s.retries.Encode(maxPosition & 0)"),
}

// This needs no compilation, so every test run notices an edit that outdates a mutation.
func TestMutationsMatchTheSource(t *testing.T) {
	harness.CheckMutationsMatch(t, slices.Concat(mutations, rareMutations))
}

func TestMutationsAreDetected(t *testing.T) {
	harness.CheckMutationsAreDetected(t, slices.Concat(rareMutations, mutations), "-schedules=200000")
}
