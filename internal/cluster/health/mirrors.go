package health

import "fmt"

// addMirrorImpacts reports the standbys that receive no changes.
func (d *diagnosis) addMirrorImpacts() {
	for _, collection := range d.Collections {
		if source := collection.StoppedMirrorSource; source != "" {
			cause := fmt.Sprintf("the mirror from %s to the standby %s has stopped, or copies nothing; read its log", source, collection.Name)
			addImpact(d.explainBy(nil, cause), impact{description: "a failover would lose every later write"})
		}
	}
}
