// Package feature defines the cluster feature version, which selects the formats and messages that nodes may write.
//
// A node reads every format up to Latest at all times: another node may learn of a raised version first. It writes a
// format only if metastore.CatalogState.FeatureVersion is at least the version that introduced the format.
package feature

import "fmt"

// Version is a set of formats and messages. Each version includes all lower ones.
type Version uint32

const (
	// Version1 is the first release, whose nodes announce no version.
	Version1 Version = 1
	// Version2 adds the formats that docs/formats/ marks with "feature version 2".
	Version2 Version = 2
	// Version3 adds the formats that docs/formats/ marks with "feature version 3".
	Version3 Version = 3
	// Version4 adds the formats that docs/formats/ marks with "feature version 4".
	Version4 Version = 4
	// Version5 adds the formats and messages that docs/formats/ and the internal protocols mark with "feature version 5".
	Version5 Version = 5
	// Version6 adds the formats and messages that docs/formats/ and the internal protocols mark with "feature version 6".
	Version6 Version = 6
	// Minimum is the lowest version at which this build serves. It reads the data of all earlier versions, and raises a stopped
	// cluster to Minimum before any node serves.
	Minimum = Version4
	// Latest is the highest version that this build supports, and the version of a new cluster.
	Latest = Version6
)

// Require returns an error if a command needs a higher version than that of the running cluster.
func Require(clusterVersion, requiredVersion Version) error {
	if clusterVersion < requiredVersion {
		return fmt.Errorf("the cluster has feature version %d, expected at least %d; complete its upgrade, or run the command of its own release",
			max(clusterVersion, Version1), requiredVersion)
	}
	return nil
}
