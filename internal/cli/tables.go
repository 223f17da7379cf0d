package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/sys/duration"
)

// columnSpec splits NAME:TYPE[:UNIT][:required]. Both the name and a nested type may have colons of their own.
var columnSpec = regexp.MustCompile(`(?s)^(.*?):(\w+\s*<.*>|[^:]*)(?::(days|s|ms|us|ns))?$`)

func parseColumn(spec string) (client.Column, error) {
	rest, required := strings.CutSuffix(spec, ":required")
	parts := columnSpec.FindStringSubmatch(rest)
	if parts == nil {
		return client.Column{}, fmt.Errorf("column %q needs a type, as in %s:string or %[2]s:long:required", spec, rest)
	}
	return client.Column{Name: parts[1], Type: parts[2], Unit: parts[3], Required: required}, nil
}

// Create makes a table from columns spelt NAME:TYPE[:required].
func (s *Session) Create(ctx context.Context, name string, specs, key []string, newestBy string) (err error) {
	columns := make([]client.Column, len(specs))
	for i, spec := range specs {
		if columns[i], err = parseColumn(spec); err != nil {
			return err
		}
	}
	if len(key) > 0 || newestBy != "" {
		return s.showTable(s.Client.CreateKeyed(ctx, name, columns, key, newestBy))
	}
	return s.showTable(s.Client.CreateTable(ctx, name, columns))
}

// AddColumn adds a column spelt NAME:TYPE.
func (s *Session) AddColumn(ctx context.Context, name, spec string) error {
	column, err := parseColumn(spec)
	if err != nil {
		return err
	}
	if column.Required {
		return fmt.Errorf("a new column can't be required, as older rows have no value for it: use %s:%s", column.Name, column.Type)
	}
	return s.showTable(s.Client.AddColumnLike(ctx, name, column))
}

// Describe shows one table.
func (s *Session) Describe(ctx context.Context, name string) error {
	return s.showTable(s.Client.Table(ctx, name))
}

func (s *Session) showTable(t client.Table, err error) error {
	if err != nil {
		return err
	}
	return s.show(t, func() error {
		rows := count(t.Rows, "row")
		if t.RowsAtMost {
			rows = "at most " + rows
		}
		fmt.Fprintf(s.Out, "%s: %s at version %d\n", t.Name, rows, t.Version)
		if len(t.Key) > 0 {
			fmt.Fprintf(s.Out, "One row for each %s: the newest by %s\n", strings.Join(t.Key, ", "), cmp.Or(t.NewestBy, "the order of landing"))
		}
		fmt.Fprintln(s.Out)
		if rule := t.Retention; rule != nil {
			keep, _ := duration.Parse(rule.Keep) // A node has spelt it.
			fmt.Fprintf(s.Out, "Rows leave once %s is older than %s.\n\n", rule.Column, duration.InWords(keep))
		}
		if t.ExpiryHeld {
			fmt.Fprint(s.Out, "None leave for now, because the clocks have jumped or the cluster was stopped. If the time is right, run turntable retain again.\n\n")
		}
		if p := t.Publish; p != nil {
			fmt.Fprintf(s.Out, "A snapshot is published at %s every %s, and kept for %s.\n\n", p.Location, p.Every, p.Keep)
			if p.Failure != "" {
				fmt.Fprintf(s.Out, "Publishing keeps failing, so engines there read old rows: %q\n\n", p.Failure)
			}
		}
		if t.SortBy != nil {
			fmt.Fprintf(s.Out, "Its larger files are sorted by %s.", strings.Join(t.SortBy, ", "))
			if t.UnsortedRows != nil {
				fmt.Fprintf(s.Out, " Unsorted rows: %d.", *t.UnsortedRows)
			}
			fmt.Fprint(s.Out, "\n\n")
		}
		if t.Rescue != "" {
			fmt.Fprintf(s.Out, "Fields that are no column are rescued into %s.\n\n", t.Rescue)
		}
		for _, name := range slices.Sorted(maps.Keys(t.EarlierNames)) {
			fmt.Fprintf(s.Out, "Writes may still say %s for %s.\n\n", name, t.EarlierNames[name])
		}
		return printGrid(s.Out, t.Columns, func(c client.Column) []string {
			if c.Unit != "" {
				c.Type += " (" + c.Unit + ")"
			}
			return []string{c.Name, c.Type, yesOrNo(c.Required)}
		}, "COLUMN", "TYPE", "REQUIRED")
	})
}

func yesOrNo(b bool) string {
	if b {
		return "yes"
	}
	return "no"
}

// Tables lists the tables whose names sort after a text. A limit of zero means all.
func (s *Session) Tables(ctx context.Context, after string, limit int) (err error) {
	var list struct {
		Tables []client.Table `json:"tables"`
		Next   string         `json:"next,omitempty"`
	}
	if limit == 0 {
		list.Tables, err = s.Client.Tables(ctx)
		list.Tables = slices.DeleteFunc(list.Tables, func(t client.Table) bool { return t.Name <= after })
	} else {
		list.Tables, list.Next, err = s.Client.TablesAfter(ctx, after, limit)
	}
	if err != nil {
		return err
	}
	return s.show(list, func() error {
		if list.Next != "" {
			defer fmt.Fprintln(s.Err, "There are more. Add --after", list.Next)
		}
		if len(list.Tables) == 0 && after == "" {
			fmt.Fprintln(s.Err, "There are no tables yet. Make one with `turntable create` or `turntable load`.")
			return nil
		}
		return printGrid(s.Out, list.Tables, func(t client.Table) []string {
			return []string{t.Name, strconv.Itoa(len(t.Columns)), strconv.FormatUint(t.Version, 10), thousands(t.Rows)}
		}, "TABLE", "COLUMNS", "VERSION", "ROWS")
	})
}

// TableNames is for the shell's completion, so it is quick and silent.
func TableNames(ctx context.Context, o Options, typed string) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if s, err := Connect(o, io.Discard, io.Discard); err == nil {
		const most = 1000
		before := []byte(typed) // what sorts just before the names that start with it
		if len(before) > 0 {
			before[len(before)-1]--
			before = append(before, '~')
		}
		tables, _, _ := s.Client.TablesAfter(ctx, string(before), most)
		for _, t := range tables {
			names = append(names, t.Name)
		}
	}
	return names
}

// History shows up to limit versions above after, or without an after the newest ones.
// A limit of zero means all.
func (s *Session) History(ctx context.Context, name string, after *uint64, generation string, limit uint64) error {
	if after == nil {
		t, err := s.Client.Table(ctx, name)
		if err != nil {
			return err
		}
		generation = cmp.Or(generation, t.Generation)
		if after = new(uint64); limit > 0 && t.Version > limit {
			*after = t.Version - limit
		}
		for _, err := range s.Client.HistoryIn(ctx, name, generation, *after) {
			if client.Code(err) == "version_expired" {
				*after = 0 // retention has left fewer versions than that
			}
			break
		}
	}
	var shown uint64
	g := newGrid(s.Out, "VERSION", "TIME", "KIND", "NODE", "TICKET", "WRITES", "ROWS")
	for v, err := range s.Client.HistoryIn(ctx, name, generation, *after) {
		if err == nil {
			err = s.show(v, func() error { return g.add(versionCells(v)...) })
		}
		if err != nil {
			return err
		}
		if shown++; shown == limit {
			break
		}
	}
	if s.JSON {
		return nil
	}
	return g.flush()
}

func versionCells(v client.Version) []string {
	rows := -v.Removed
	for _, w := range v.Writes {
		if v.Kind != "delete" && v.Kind != "expire" { // Their writes are tombstones.
			rows += w.Rows
		}
	}
	kind := v.Kind
	if v.Column != nil {
		kind += " " + v.Column.Name
	} else if v.Was != nil {
		kind += " " + v.Was.Name
	} else if v.Name != "" {
		kind += " " + v.Name
	}
	if !v.OlderThan.IsZero() {
		kind += " before " + v.OlderThan.Format(time.RFC3339Nano)
	}
	if v.By != "" {
		kind += " by " + v.By
	}
	return []string{
		strconv.FormatUint(v.Version, 10), v.Time.Format("2006-01-02 15:04:05.000Z"), kind, v.Node, v.Ticket,
		strconv.Itoa(len(v.Writes)), thousands(rows),
	}
}

// LastSequence prints only the number, so that a script can capture it.
func (s *Session) LastSequence(ctx context.Context, table, producer string) error {
	last, err := s.Client.LastSequence(ctx, table, producer)
	if err != nil {
		return err
	}
	return s.show(map[string]any{"last_sequence": last}, func() error {
		_, err := fmt.Fprintln(s.Out, last)
		return err
	})
}
