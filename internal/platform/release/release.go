// Package release identifies the running program.
package release

import "runtime/debug"

// version is set by the linker.
var version string

// GetVersion returns the version of the package, or else that of the module.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}
