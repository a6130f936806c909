// Package build says which release and commit this program is.
package build

import (
	"cmp"
	"fmt"
	"regexp"
	"runtime/debug"
)

// The Makefile has the linker set these.
var (
	// release is the newest version in the changelog.
	release = "0.3.0"
	commit  string
)

// Version names this build by its release and, if that is known, its commit.
func Version() string {
	info, _ := debug.ReadBuildInfo()
	if known := cmp.Or(commit, commitOf(info)); known != "" {
		return fmt.Sprintf("%s (%.7s)", release, known)
	}
	return release
}

// pseudoVersion matches the version that `go install` gives a commit with no tag.
var pseudoVersion = regexp.MustCompile(`\d{14}-([0-9a-f]{12})$`)

func commitOf(info *debug.BuildInfo) string {
	if info == nil {
		return ""
	}
	for _, setting := range info.Settings {
		if setting.Key == "vcs.revision" {
			return setting.Value
		}
	}
	if match := pseudoVersion.FindStringSubmatch(info.Main.Version); match != nil {
		return match[1]
	}
	return ""
}
