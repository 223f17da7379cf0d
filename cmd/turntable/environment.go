package main

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// typedOnly are the flags that pick a table's rows or version. They are meant for one run of one command, and
// a variable of such a common name, such as TURNTABLE_VERSION, was most likely set for something else.
var typedOnly = []string{"where", "columns", "limit", "newest", "by", "version", "as-of", "partial", "after", "generation", "made"}

// alternatives are flags that say the same thing in another way than the flag that they are listed under. When that
// one is typed, their variables describe some other cluster, secret or output, and are not read.
var alternatives = map[string][]string{
	"dir":         {"url", "urls", "cluster", "catalog", "store", "pack-stores"},
	"cluster":     {"urls"},
	"secret":      {"secret-file"},
	"secret-file": {"secret"},
	"token":       {"token-file"},
	"token-file":  {"token"},
	"json":        {"format", "csv"},
	"csv":         {"json"},
}

// credentials go with TURNTABLE_URL, if that is set.
var credentials = []string{"token", "token-file", "ca-file"}

func variable(flag string) string {
	return "TURNTABLE_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// overruled returns the flags whose variables would contradict what was typed.
func overruled(flags *pflag.FlagSet) (names []string) {
	for typed, others := range alternatives {
		// For `up`, --dir is where to start a cluster, and --pack-stores says how many it gets.
		if flags.Changed(typed) && (typed != "dir" || flags.Lookup("url") != nil || flags.Lookup("catalog") != nil) {
			names = append(names, others...)
		}
	}
	if flags.Changed("url") || flags.Changed("urls") || flags.Changed("catalog") {
		names = slices.DeleteFunc(names, func(name string) bool { return name == "store" || name == "pack-stores" })
	} else if slices.Contains(names, "url") && os.Getenv(variable("url")) != "" {
		names = append(names, credentials...)
	}
	return names
}

// flagsFromEnvironment fills each flag that the command line left alone from its variable. What is typed always wins.
func flagsFromEnvironment(flags *pflag.FlagSet, notices io.Writer) (err error) {
	unread := overruled(flags)
	flags.VisitAll(func(f *pflag.Flag) {
		name := variable(f.Name)
		value, set := os.LookupEnv(name)
		switch {
		case !set || f.Changed || err != nil || slices.Contains(unread, f.Name):
		case slices.Contains(typedOnly, f.Name):
			fmt.Fprintf(notices, "turntable: %s is ignored, since --%s must be typed\n", name, f.Name)
		case flags.Set(f.Name, value) != nil:
			// The value stays out of the message: it may be a secret.
			err = fmt.Errorf("%s is not a valid %s", name, f.Value.Type())
		}
	})
	return err
}
