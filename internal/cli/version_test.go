package cli

import (
	"runtime/debug"
	"strings"
	"testing"
)

func TestVersionNamesTheCommitHoweverItWasBuilt(t *testing.T) {
	const commit = "0123456789abcdef0123456789abcdef01234567"
	checkout := func(modified string) []debug.BuildSetting {
		return []debug.BuildSetting{{Key: "vcs.revision", Value: commit}, {Key: "vcs.modified", Value: modified}}
	}
	for _, c := range []struct {
		build, version string
		settings       []debug.BuildSetting
		want           string
	}{
		{"a tagged checkout", "v1.2.0", checkout("false"), commit},
		{"an edited checkout", "v1.2.0+dirty", checkout("true"), commit + "-dirty"},
		{"a fetched commit", "v0.0.0-20270108213900-" + commit[:12], nil, commit[:12]},
		{"go run", "(devel)", nil, ""},
	} {
		if got := recordedCommit(&debug.BuildInfo{Main: debug.Module{Version: c.version}, Settings: c.settings}); got != c.want {
			t.Errorf("%s names the commit %q; want %q", c.build, got, c.want)
		}
	}

	linkedCommit = commit
	defer func() { linkedCommit = "" }()
	for _, asJSON := range []bool{false, true} {
		var out strings.Builder
		if err := Version(&out, asJSON); err != nil || !strings.Contains(out.String(), commit) {
			t.Errorf("a build by make prints %q: %v", out.String(), err)
		}
	}
}
