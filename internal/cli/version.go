package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
)

// Version prints the module's version, which Go derives from the tag or commit that was built.
func Version(out io.Writer, asJSON bool) error {
	version, platform := "(unknown)", runtime.GOOS+"/"+runtime.GOARCH
	if info, ok := debug.ReadBuildInfo(); ok {
		version = info.Main.Version
	}
	s := Session{Out: out, JSON: asJSON}
	return s.show(map[string]string{"version": version, "go": runtime.Version(), "platform": platform}, func() error {
		_, err := fmt.Fprintf(out, "turntable %s (%s, %s)\n", version, runtime.Version(), platform)
		return err
	})
}
