package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// requestClass is the kind of request that an impact makes fail, or zero.
type requestClass int

const (
	reads requestClass = iota + 1
	writes
)

// impact is something that users lose. Equal impacts on several shards are reported once.
type impact struct {
	// severity is Critical, or zero for a warning.
	severity     Severity
	description  string
	failingClass requestClass
}

// finding is a problem under construction.
type finding struct {
	cause string
	nodes []string
	// impacts is in order of discovery.
	impacts []*scopedImpact
}

type scopedImpact struct {
	impact
	shardCount  int
	collections []string
}

type diagnosis struct {
	Observations
	findings []*finding
	// faults indexes findings by node name, and unexplained indexes the others by cause.
	faults, unexplained map[string]*finding
	// metadataCauses is nil while the meta nodes have a quorum.
	metadataCauses []*finding
	// faultyDisks holds the log nodes whose disk fails, hangs or is slow.
	faultyDisks map[string]bool
	// verdict belongs to the shard that is being diagnosed.
	verdict ShardVerdict
}

// addFault keeps the first cause that is found for a node, because later ones are likely its effects.
func (d *diagnosis) addFault(nodeName, cause string, otherNodes ...string) *finding {
	if d.faults[nodeName] == nil {
		d.faults[nodeName] = &finding{cause: "node " + nodeName + " " + cause, nodes: append([]string{nodeName}, otherNodes...)}
		d.findings = append(d.findings, d.faults[nodeName])
	}
	return d.faults[nodeName]
}

// listFaults returns the faults of those of nodeNames that have one.
func (d *diagnosis) listFaults(nodeNames ...string) (faults []*finding) {
	for _, name := range nodeNames {
		if fault := d.faults[name]; fault != nil {
			faults = append(faults, fault)
		}
	}
	return faults
}

// explainBy returns explanations, or else the finding that has cause.
func (d *diagnosis) explainBy(explanations []*finding, cause string, nodeNames ...string) []*finding {
	if len(explanations) > 0 {
		return explanations
	}
	f := d.unexplained[cause]
	if f == nil {
		f = &finding{cause: cause}
		d.unexplained[cause], d.findings = f, append(d.findings, f)
	}
	f.nodes = append(f.nodes, subtractNames(nodeNames, f.nodes)...)
	return []*finding{f}
}

func (f *finding) addImpact(added impact) *scopedImpact {
	index := slices.IndexFunc(f.impacts, func(existing *scopedImpact) bool { return existing.impact == added })
	if index < 0 {
		index, f.impacts = len(f.impacts), append(f.impacts, &scopedImpact{impact: added})
	}
	return f.impacts[index]
}

func addImpact(findings []*finding, added impact) {
	for _, f := range findings {
		f.addImpact(added)
	}
}

// addShardImpact must be called for one collection after another.
func (d *diagnosis) addShardImpact(findings []*finding, added impact, collectionName string) {
	if v := &d.verdict; len(findings) > 0 {
		v.Severity, v.Consequences = max(v.Severity, added.severity, Warning), append(v.Consequences, added.description)
		v.FailsWrites, v.FailsReads = v.FailsWrites || added.failingClass == writes, v.FailsReads || added.failingClass == reads
	}
	for index, f := range findings {
		if slices.Contains(findings[:index], f) {
			continue
		}
		scoped := f.addImpact(added)
		scoped.shardCount, scoped.collections = scoped.shardCount+1, slices.Compact(append(scoped.collections, collectionName))
	}
}

func (f *finding) buildProblem() Problem {
	problem := Problem{Severity: Warning, Cause: f.cause, Nodes: f.nodes}
	slices.SortStableFunc(f.impacts, func(a, b *scopedImpact) int { return cmp.Compare(b.severity, a.severity) })
	var consequences []string
	for _, scoped := range f.impacts {
		problem.Severity, consequences = max(problem.Severity, scoped.severity), append(consequences, scoped.String())
	}
	problem.Consequence = cmp.Or(strings.Join(consequences, "; "), "no shard has lost a replica or its flush node")
	return problem
}

func (s *scopedImpact) String() string {
	shards := fmt.Sprintf("%d shards", s.shardCount)
	if s.shardCount == 1 {
		shards = "1 shard"
	}
	switch len(s.collections) {
	case 0:
		return s.description
	case 1:
		return fmt.Sprintf("for %s of collection %s, %s", shards, s.collections[0], s.description)
	default:
		return fmt.Sprintf("for %s of %d collections, %s", shards, len(s.collections), s.description)
	}
}

func subtractNames(names, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(removed, name) })
}
