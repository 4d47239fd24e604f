package version

import "runtime/debug"

// GetRelease returns the main module's tag or pseudo-version, or "(devel)" for a build without version control.
func GetRelease() string {
	if info, exists := debug.ReadBuildInfo(); exists && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
