package health

import (
	"fmt"
	"slices"
)

func (d *diagnosis) addIndexImpacts(collection Collection) {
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
	calibration, target := index.Calibration, index.TargetRecall
	if len(calibration.GetRecalls()) == 0 || calibration.CodebookId != index.GetCodebook().GetId() {
		return
	}
	addRecallImpact := func(recall float64, description string) {
		cause := fmt.Sprintf("the index of collection %s has a recall of %.4f, below its target_recall of %g", collection.Name, recall, target)
		addImpact(d.explainBy(nil, cause), impact{description: description})
	}
	// A target of 1 asks for exact searches.
	if bestRecall := slices.Max(calibration.Recalls); bestRecall < target && target < 1 {
		addRecallImpact(bestRecall, "searches are exact, and slower; lower the target")
	} else if calibration.MeasuredRecall < target {
		addRecallImpact(calibration.MeasuredRecall, "searches miss more neighbors than requested until the next calibration")
	}
}
