package main

import (
	"io"
	"strings"
	"testing"
)

func TestWhatIsTypedWinsOverVariables(t *testing.T) {
	for _, c := range []struct{ variables, line, want string }{
		{"url=prod token=secret ca-file=ca", "drop-column", "url=[prod] token=secret ca-file=ca"},
		{"url=prod token=secret ca-file=ca", "drop-column --dir trial", "url=[] token= ca-file= dir=trial"},
		{"url=prod token=secret", "drop-column --url other", "url=[other] token=secret"},
		{"token=depot", "load --dir trial", "token=depot"},
		{"catalog=prod store=prod pack-stores=a,b,c", "restore --dir trial", "catalog=[] store= pack-stores=[]"},
		{"catalog=prod store=prod", "restore", "catalog=[prod] store=prod"},
		{"store=prod", "restore --dir trial --catalog prod", "store=prod"},
		{"urls=prod cluster=prod", "bench --dir trial", "urls=[] cluster="},
		{"pack-stores=3", "up --dir trial", "pack-stores=3"},
		{"secret-file=prod", "node --secret trial", "secret-file="},
		{"version=3 limit=1 where=id=1 format=csv", "read", "version=0 limit=0 where=[] format=csv"},
		{"format=csv", "read --json", "format="},
		{"csv=true", "sql --json", "csv=false"},
		{"json=true", "sql --csv", "json=false"},
	} {
		t.Run(c.line, func(t *testing.T) {
			for _, pair := range strings.Fields(c.variables) {
				name, value, _ := strings.Cut(pair, "=")
				t.Setenv(variable(name), value)
			}
			cmd, args, err := rootCommand().Find(strings.Fields(c.line))
			if err == nil {
				err = cmd.ParseFlags(args)
			}
			if err == nil {
				err = flagsFromEnvironment(cmd.Flags(), io.Discard)
			}
			if err != nil {
				t.Fatal(err)
			}
			for _, pair := range strings.Fields(c.want) {
				name, want, _ := strings.Cut(pair, "=")
				if got := cmd.Flags().Lookup(name).Value.String(); got != want {
					t.Errorf("with %s, --%s is %q, want %q", c.variables, name, got, want)
				}
			}
		})
	}
}
