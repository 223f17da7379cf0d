package cli

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"runtime"
	"runtime/debug"
)

// linkedCommit is set by `make build`, since Go records no commit under -buildvcs=false.
var linkedCommit string

// linkedVersion is set by `make dist`.
var linkedVersion string

// Version prints the release's version or else the module's, and the commit that was built.
func Version(out io.Writer, asJSON bool) error {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		info = &debug.BuildInfo{}
	}
	version, commit := cmp.Or(linkedVersion, info.Main.Version, "(unknown)"), cmp.Or(linkedCommit, recordedCommit(info), "unknown")
	platform := runtime.GOOS + "/" + runtime.GOARCH
	s := Session{Out: out, JSON: asJSON}
	return s.show(map[string]string{"version": version, "commit": commit, "go": runtime.Version(), "platform": platform}, func() error {
		_, err := fmt.Fprintf(out, "turntable %s (commit %s, %s, %s)\n", version, commit, runtime.Version(), platform)
		return err
	})
}

// recordedCommit returns the commit that Go has recorded, if any: that of the checkout, or else the one in the version that `go install` fetched.
func recordedCommit(info *debug.BuildInfo) string {
	settings := map[string]string{}
	for _, setting := range info.Settings {
		settings[setting.Key] = setting.Value
	}
	commit := settings["vcs.revision"]
	if match := pseudoVersion.FindStringSubmatch(info.Main.Version); commit == "" && match != nil {
		return match[1]
	}
	if settings["vcs.modified"] == "true" {
		commit += "-dirty"
	}
	return commit
}

// pseudoVersion matches the time and the commit with which Go ends the version of an untagged commit.
var pseudoVersion = regexp.MustCompile(`\d{14}-([0-9a-f]{12})$`)
