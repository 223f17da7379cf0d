package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/cli/load"
	"github.com/turntable-db/turntable/internal/table"
)

var notInTableName = regexp.MustCompile(`[^a-z0-9]+`)

// tableFor names a table after its one file: data/Depot-Scans.csv.gz gives depot_scans.
func tableFor(paths []string) (string, error) {
	if len(paths) == 1 {
		stem, _, _ := strings.Cut(filepath.Base(paths[0]), ".")
		if name := notInTableName.ReplaceAllString(strings.ToLower(stem), "_"); table.CheckName(name) == nil {
			return name, nil
		}
	}
	return "", errors.New("say which table to load into with --table NAME")
}

// LoadOptions is the flags of the command load.
// The switches that are off by default are explained at their flags, in cmd/turntable/load.go.
type LoadOptions struct {
	Table, As, Delimiter, Encoding  string
	BadRows                         string       // "divert", or else "refuse" or nothing
	Dialect                         load.Dialect // but for its Delimiter and Encoding
	PartitionColumns, New, SameFile bool
	AllowRounding, LastLineIsWhole  bool
	MixWithKafka                    bool
	// TotalLabels is what load.Dialect.SetTotalLabels takes.
	TotalLabels []string
	// DryRun only shows the columns that a new table would get, and so needs no Client.
	DryRun bool
}

// Load sends files, or standard input if there are none, to a table, whose name may be empty.
func (s *Session) Load(ctx context.Context, o LoadOptions, paths []string, stdin io.Reader) error {
	var err error
	if o.Dialect.Delimiter, err = load.ParseDelimiter(o.Delimiter); err != nil {
		return err
	}
	if o.Dialect.Encoding, err = load.ParseEncoding(o.Encoding); err != nil {
		return err
	}
	if err := o.Dialect.SetTotalLabels(o.TotalLabels); err != nil {
		return err
	}
	if !slices.Contains([]string{"", "refuse", "divert"}, o.BadRows) {
		return fmt.Errorf("--bad-rows must be refuse or divert, not %q", o.BadRows)
	}
	name := o.Table
	if name == "" && !o.DryRun {
		if name, err = tableFor(paths); err != nil {
			return err
		}
	}
	if len(paths) == 0 {
		if isTerminal(stdin) {
			return errors.New("name the files to load, or pipe rows in")
		}
		paths = []string{load.Stdin}
	}
	bar := progressBar{out: s.Err, shown: isTerminal(s.Err), start: time.Now()}
	defer bar.restart()
	var printErr error
	loader := load.Loader{
		Client: s.Client, Table: name, As: o.As, Stdin: stdin, PartitionColumns: o.PartitionColumns, Divert: o.BadRows == "divert",
		Dialect: o.Dialect, AllowRounding: o.AllowRounding, LastLineIsWhole: o.LastLineIsWhole, New: o.New, SameFile: o.SameFile,
		Inferring: func(file string) { bar.print("Reading " + file + " to infer the columns") },
		Created: func(t client.Table) {
			bar.restart()
			var columns, filled []string
			for _, c := range t.Columns {
				if columns = append(columns, c.Name+":"+c.Type); table.IsFilledName(c.Name) {
					filled = append(filled, c.Name)
				}
			}
			fmt.Fprintf(s.Err, "Created table %s with %s\n", t.Name, strings.Join(columns, " "))
			if len(filled) > 0 {
				fmt.Fprintf(s.Err, "The nodes fill %s anew. To keep the input's values, give those columns other names there\n", strings.Join(filled, ", "))
			}
		},
		Progress: func(p load.Progress) {
			if !p.Done {
				bar.draw(p)
				return
			}
			bar.restart()
			if p.Rejected > 0 {
				fmt.Fprintf(s.Err, "%s: kept %s as rejects, which `turntable rejects %s` shows\n", p.File, count(p.Rejected, "bad row"), name)
			}
			if len(p.LeftOut) > 0 {
				fmt.Fprintf(s.Err, "%s: left out %q, since only a collection's features are rows\n", p.File, p.LeftOut)
			}
			if p.PassedOver != "" {
				fmt.Fprintf(s.Err, "%s: passed over %s\n", p.File, p.PassedOver)
			}
			if p.NaNs > 0 {
				fmt.Fprintf(s.Err, "%s: loaded %s as null, since no column can hold NaN\n", p.File, count(p.NaNs, "NaN"))
			}
			printErr = errors.Join(printErr, s.show(p, func() error {
				_, err := fmt.Fprintln(s.Out, summary(name, p))
				return err
			}))
		},
	}
	if o.DryRun {
		columns, err := loader.Infer(ctx, paths)
		if bar.restart(); err != nil {
			return err
		}
		return s.show(map[string]any{"columns": columns}, func() error {
			return printGrid(s.Out, columns, func(c client.Column) []string { return []string{c.Name, c.Type} }, "COLUMN", "TYPE")
		})
	}
	if !o.MixWithKafka {
		if err := checkWouldNotMix(ctx, s.Client, name); err != nil {
			return err
		}
	}
	if err := loader.Load(ctx, paths); err != nil {
		return err
	}
	return printErr
}

// summary says only what was loaded before. Whether the table still has those rows is not known.
func summary(name string, p load.Progress) string {
	switch {
	case p.Skipped > 0:
		return fmt.Sprintf("%s: loaded %s into %s, and passed over the first %s, which an earlier load had. "+
			"Changes to those are not loaded: for that, delete them and load the file with --as NAME", p.File, count(p.Rows, "row"), name, count(p.Skipped, "row"))
	case !p.Resent:
		return fmt.Sprintf("%s: loaded %s into %s", p.File, count(p.Rows, "row"), name)
	case p.Rows == 0:
		return fmt.Sprintf("%s: loaded nothing, as it was already loaded into %s. "+
			"To add its rows again, even after a delete, use --as NAME", p.File, name)
	}
	return fmt.Sprintf("%s: loaded %s into %s; an earlier run had already loaded the rest", p.File, count(p.Rows, "row"), name)
}

type progressBar struct {
	out   io.Writer
	shown bool
	start time.Time
}

func (b *progressBar) draw(p load.Progress) {
	const width = 24
	line := fmt.Sprintf("%.20s ", filepath.Base(p.File))
	if p.Fraction >= 0 {
		filled := int(min(p.Fraction, 1) * width)
		line += fmt.Sprintf("[%s%s] %3.0f%% ", strings.Repeat("#", filled), strings.Repeat("-", width-filled), 100*p.Fraction)
	}
	rows := p.Rows + p.Repeated
	b.print(fmt.Sprintf("%s%s, %s/s", line, count(rows, "row"), thousands(int64(float64(rows)/time.Since(b.start).Seconds()))))
}

// restart wipes the bar, and times the next from now.
func (b *progressBar) restart() {
	b.print("")
	b.start = time.Now()
}

func (b *progressBar) print(line string) {
	if b.shown {
		fmt.Fprint(b.out, "\r\x1b[K", line)
	}
}
