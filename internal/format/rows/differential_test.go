package rows_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/model/data"
)

// FuzzAgainstArrowsReader takes odd rows through writes' files and two levels of compaction.
// Our reader, and Apache Arrow's if the file is Parquet, must return the rows that went in, and the
// statistics must be true. Row groups are small here, so that they are many, and are copied.
func FuzzAgainstArrowsReader(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(seed)
		f.Add(^seed) // with nested columns
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		o := &oddTable{t: t, r: data.NewRandom(seed)}
		o.r.Nests = int64(seed) < 0
		for _, c := range o.r.Columns() {
			o.addColumn(c)
		}
		groupBytes := data.Pick(o.r, 0, 1, 2000, 200_000)
		var out bytes.Buffer
		var parts []oddFile
		for range o.r.UpTo(4) {
			if o.r.OneIn(3) {
				o.addColumn(o.r.Column(len(o.columns)))
			}
			if o.r.Nests && o.r.OneIn(2) {
				o.widen(o.r.IntN(len(o.columns)))
			}
			first, m := len(o.rows), rows.NewCompactor(o.Schema, &out, groupBytes, 0)
			for range o.r.UpTo(4) {
				file := o.write()
				o.must(m.AddFile(at(o.version), file))
			}
			parts = append(parts, o.closeAndCheck(m, &out, o.rows[first:]))
		}
		m := rows.NewCompactor(o.Schema, &out, groupBytes, int64(len(o.rows)))
		for _, p := range parts {
			for i := range p.footer.Groups {
				g := &p.footer.Groups[i]
				o.must(m.AddGroup(g, cut(p.bytes, g.Chunks...), cut(p.bytes, rows.Index(&p.DataFile)...)))
			}
		}
		o.closeAndCheck(m, &out, o.rows)
	})
}

// oddTable is a table of random rows. Each row starts with its version.
type oddTable struct {
	t *testing.T
	r data.Random
	table.Root
	columns []data.Column
	rows    []data.Row
	version uint64
}

type oddFile struct {
	table.DataFile
	bytes  []byte
	footer *rows.Footer
}

func (o *oddTable) must(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

func (o *oddTable) addColumn(c data.Column) {
	typ, err := table.ParseType(c.Type)
	o.must(err)
	o.Root, err = o.Apply(table.Change{Kind: table.AddColumn, Generation: o.Generation, Column: table.Column{Name: c.Name, Type: typ}})
	o.must(err)
	o.Schema[len(o.columns)].Required, o.columns = c.Required, append(o.columns, c)
	for i := range o.rows {
		o.rows[i] = append(o.rows[i], nil)
	}
}

func (o *oddTable) widen(c int) {
	o.columns[c] = o.r.Wider(o.columns[c])
	typ, err := table.ParseType(o.columns[c].Type)
	o.must(err)
	o.Root, err = o.Apply(table.Change{Kind: table.WidenColumn, Generation: o.Generation, Column: table.Column{Type: typ}, Alteration: table.Alteration{Was: o.Schema[c]}})
	o.must(err)
}

func (o *oddTable) fieldIDs() (ids []int) {
	for _, c := range o.Schema {
		ids = append(ids, int(c.ID))
	}
	return ids
}

func (o *oddTable) write() []byte {
	most := min(50_000, data.Pick(o.r, 100, 2000, 2000, 60_000)/o.Schema.Width()+1)
	want := o.r.Rows(o.columns, o.r.Count(most), data.Pick(o.r, 0, 0, 1000, 300_000))
	f, err := rows.FromNDJSON(o.Schema, o.r.NDJSON(o.columns, want))
	o.must(err)

	ours, err := data.FromNDJSON(o.columns, []byte(readBack(o.t, o.Schema, f)))
	o.must(err)
	o.must(data.Diff(o.columns, ours, want))

	o.version++
	for _, row := range want {
		o.rows = append(o.rows, append(data.Row{int64(o.version)}, row...))
	}
	return f.Bytes
}

func (o *oddTable) closeAndCheck(m *rows.Compactor, out *bytes.Buffer, want []data.Row) (f oddFile) {
	var err error
	f.DataFile, err = m.Close()
	o.must(err)
	f.bytes = bytes.Clone(out.Bytes())
	out.Reset()
	f.footer, err = rows.ParseFooter(&f.DataFile, cut(f.bytes, f.Footer)[0])
	o.must(err)

	columns := append([]data.Column{{Name: table.VersionColumn, Type: "long", Required: true}}, o.columns...)
	theirs, err := data.FromParquet(columns, append([]int{rows.VersionFieldID}, o.fieldIDs()...), f.bytes, true)
	o.must(err)
	o.must(data.Diff(columns, theirs, want))
	for _, s := range f.Columns {
		c := o.Schema.Field(s.Field)
		if c < 0 {
			continue // It is a field's, by which the reads below skip.
		}
		if err := (data.Statistics{Nulls: &s.Nulls, Lower: s.Lower, Upper: s.Upper}).Check(o.columns[c], c+1, want); err != nil {
			o.t.Fatalf("the file's statistics of %v: %v", o.columns[c], err)
		}
	}

	for c, column := range columns {
		for _, field := range column.StructFields() {
			columns, want = append(columns, field), slices.Clone(want)
			for i, row := range want {
				want[i] = append(slices.Clip(row), field.Within(row[c]))
			}
		}
	}
	o.checkRead(f, columns, nil, want)
	for range 8 {
		c, op := o.r.IntN(len(columns)), data.Pick(o.r, data.Operators...)
		if columns[c].Type == "json" || columns[c].IsNested() {
			continue // It cannot be compared.
		}
		constant := data.Pick(o.r, want...)[c]
		if constant == nil || o.r.OneIn(3) {
			constant = o.r.Value(columns[c])
		}
		matching := slices.DeleteFunc(slices.Clone(want), func(row data.Row) bool { return !data.Holds(row[c], op, constant) })
		o.checkRead(f, columns, []string{columns[c].Name + "." + op + "." + columns[c].Text(constant)}, matching)
	}
	return f
}

// checkRead reads a data file as a scan does, skipping all that it may.
func (o *oddTable) checkRead(f oddFile, columns []data.Column, where []string, want []data.Row) {
	var names []string
	for _, c := range columns {
		names = append(names, c.Name)
	}
	selection, err := rows.NewSelection(o.Schema, where, names)
	o.must(err)
	var text []byte
	for i := range f.footer.Groups {
		g := &f.footer.Groups[i]
		if !selection.NeedsFile(&f.DataFile) || !selection.NeedsGroup(g, cut(f.bytes, selection.Stripes(&f.DataFile)...)) {
			continue
		}
		o.must(selection.Reader(0, o.version).FromGroup(g, cut(f.bytes, selection.Chunks(g)...), func(b *rows.Batch) error {
			asked := rows.Batch{Schema: selection.Schema(), Rows: b.Rows, Columns: b.Columns[:len(columns)]}
			text = asked.AppendNDJSON(text)
			return nil
		}))
	}
	got, err := data.FromNDJSON(columns, text)
	if o.must(err); data.Diff(columns, got, want) != nil {
		o.must(fmt.Errorf("where %.200q: %w", where, data.Diff(columns, got, want)))
	}
}
