// Package release tells the programs which version they are.
package release

import (
	"runtime/debug"
	"sync"
)

// linkedVersion is set by scripts/release, with the linker's -X flag.
var linkedVersion string

// GetVersion returns the version of a release, and otherwise the module version of the build.
var GetVersion = sync.OnceValue(func() string {
	if linkedVersion != "" {
		return linkedVersion
	}
	if info, hasInfo := debug.ReadBuildInfo(); hasInfo && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})
