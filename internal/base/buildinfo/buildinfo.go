// Package buildinfo identifies the running executable.
package buildinfo

import "runtime/debug"

// version is set by the Makefile. Unlike the module version, it does not depend on the -buildvcs flag.
var version string

// GetVersion returns the git tag or commit of the executable, if its build has recorded one.
func GetVersion() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
}
