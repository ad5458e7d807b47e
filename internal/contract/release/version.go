// Package release tells the programs which version they are.
package release

import "runtime/debug"

// GetVersion returns linkedVersion unless it is empty, and otherwise the module version of the build.
func GetVersion(linkedVersion string) string {
	if linkedVersion != "" {
		return linkedVersion
	}
	if info, hasInfo := debug.ReadBuildInfo(); hasInfo && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
