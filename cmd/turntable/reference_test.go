package main

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/turntable-db/turntable/test/docs/generated"
)

var update = flag.Bool("update", false, "write docs/reference/commands.md")

func TestTheReferenceIsUpToDate(t *testing.T) {
	root := rootCommand()
	var page strings.Builder
	fmt.Fprintf(&page, "# Commands\n\n%s\nThose are `--%s`.\n\n", root.Long, strings.Join(typedOnly, "`, `--"))
	page.WriteString("A duration may have days, as in `90d` or `1d12h`. `m` is minutes.\n" +
		"`turntable completion --help` sets up your shell, which then completes table names too.\n")
	for _, group := range root.Groups() {
		fmt.Fprintf(&page, "\n| %s | |\n| --- | --- |\n", strings.TrimSuffix(group.Title, ":"))
		for _, cmd := range root.Commands() {
			if cmd.GroupID == group.ID {
				fmt.Fprintf(&page, "| [`%s`](#turntable-%[1]s) | %s |\n", cmd.Name(), cmd.Short)
			}
		}
	}

	// `describe` has just the flags that all clients of a node have.
	describe, _, err := root.Find([]string{"describe"})
	if err != nil {
		t.Fatal(err)
	}
	page.WriteString("\n## Client flags\n\nThe commands that talk to a node share these. See [choosing a cluster](../concepts.md#choosing-a-cluster).\n")
	shared := flagRows(describe)
	writeFlags(&page, shared)
	for _, cmd := range root.Commands() {
		writeCommand(&page, cmd, shared)
	}
	generated.Check(t, "../../docs/reference/commands.md", page.String(), *update)
}

var escapeMarkdown = strings.NewReplacer("<", `\<`, "|", `\|`, "*", `\*`).Replace

func writeCommand(page *strings.Builder, cmd *cobra.Command, shared []string) {
	cmd.DisableFlagsInUseLine = true
	fmt.Fprintf(page, "\n## %s\n\n`%s`\n\n%s\n", cmd.CommandPath(), cmd.UseLine(), escapeMarkdown(cmp.Or(cmd.Long, cmd.Short+".")))
	if cmd.Example != "" {
		fmt.Fprintf(page, "\n```sh%s\n```\n", strings.ReplaceAll("\n"+cmd.Example, "\n  ", "\n"))
	}
	rows := flagRows(cmd)
	own := slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return slices.Contains(shared, row) })
	if len(own)+len(shared) == len(rows) {
		page.WriteString("\nIt takes the [client flags](#client-flags).\n")
		rows = own
	}
	if cmd.HasAvailableInheritedFlags() {
		fmt.Fprintf(page, "\nIt takes the flags of `%s`.\n", cmd.Parent().CommandPath())
	}
	writeFlags(page, rows)
	for _, below := range cmd.Commands() {
		writeCommand(page, below, shared)
	}
}

func writeFlags(page *strings.Builder, rows []string) {
	if len(rows) > 0 {
		page.WriteString("\n| flag | |\n| --- | --- |\n" + strings.Join(rows, ""))
	}
}

func flagRows(cmd *cobra.Command) (rows []string) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if f.Hidden {
			return
		}
		value, usage := pflag.UnquoteUsage(f)
		name := "--" + f.Name
		if f.Value.Type() != "bool" {
			name += " " + value
		}
		if f.Shorthand != "" {
			name = "-" + f.Shorthand + ", " + name
		}
		if !slices.Contains([]string{"", "0", "false", "[]", "<nil>"}, f.DefValue) {
			usage += " (default: `" + f.DefValue + "`)"
		}
		rows = append(rows, fmt.Sprintf("| `%s` | %s |\n", name, escapeMarkdown(usage)))
	})
	return rows
}
