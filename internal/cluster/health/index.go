package health

import (
	"fmt"
	"maps"
	"slices"
)

func (d *diagnosis) addIndexImpacts(collection Collection) {
	for _, node := range d.Nodes {
		if message := node.TermIndexErrors[collection.Name]; message != "" {
			d.addFault(node.Name, fmt.Sprintf("cannot index the attributes of collection %s: %s", collection.Name, message)).
				addImpact(impact{description: "some of its filters on collection " + collection.Name + " may read every row, and are slower"})
		}
	}
	index := collection.Index
	if index == nil {
		return
	}
	for _, node := range d.Nodes {
		if message := node.IndexErrors[collection.Name]; message != "" {
			d.addFault(node.Name, fmt.Sprintf("cannot build the index of collection %s: %s", collection.Name, message)).
				addImpact(impact{description: "its searches of collection " + collection.Name + " are exact or use an outdated index, and are slower"})
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(index.RecallByKind)) {
		if measured := index.RecallByKind[kind]; measured.IsBelowTarget {
			cause := fmt.Sprintf("%s searches of collection %s have a recall of %.3f, below their target_recall of %.4g", kind, collection.Name, measured.Recall, measured.TargetRecall)
			if measured.Recall >= measured.TargetRecall {
				cause = fmt.Sprintf("%s searches of collection %s with a certain top_k, candidate_count or target_recall are below their target", kind, collection.Name)
			}
			addImpact(d.explainBy(nil, cause), impact{description: "they miss more neighbors than requested, until each gateway has raised their effort"})
		}
	}
}
