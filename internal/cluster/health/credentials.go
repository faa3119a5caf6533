package health

import (
	"maps"
	"slices"
	"strings"
)

// addCredentialsImpacts reports each invalid credentials file once, with all nodes that have it. They keep serving.
func (d *diagnosis) addCredentialsImpacts() {
	namesByError := map[string][]string{}
	for _, node := range d.Nodes {
		if message := node.Report.GetCredentialsError(); message != "" {
			namesByError[message] = append(namesByError[message], node.Name)
		}
	}
	for _, message := range slices.Sorted(maps.Keys(namesByError)) {
		names := namesByError[message]
		addImpact(d.explainBy(nil, "a credentials file of "+strings.Join(names, ", ")+" is invalid: "+message, names...),
			impact{description: "the previous certificates or API keys stay in force, including revoked keys; correct the file"})
	}
}
