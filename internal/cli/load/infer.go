package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// What a value may turn out to be, the most telling type first.
var (
	booleans = []table.Primitive{table.Boolean}
	numbers  = []table.Primitive{table.Long, table.Double, table.Decimal}
	texts    = []table.Primitive{table.Date, table.Timestamptz, table.Timestamp, table.UUID, table.String}
	anyText  = slices.Concat(booleans, numbers, texts)

	// The type json holds any value of a JSON row, and so is what is left when they are nested or mixed.
	jsonNested   = []table.Primitive{table.JSON}
	jsonBooleans = slices.Concat(booleans, jsonNested)
	jsonNumbers  = slices.Concat(numbers, jsonNested)
	jsonStrings  = slices.Concat(texts, jsonNested)
)

// inference narrows down each column's type, value by value. All columns come out optional.
type inference struct {
	diverts bool // A row that no table could take will be a reject, and says nothing of the columns.
	columns []*guess
	byName  map[string]*guess
	folded  map[string]bool // the columns' names in lower case
	rescues bool            // some key of a JSON row can be no column
}

// rescueColumn takes the keys that can be no column. Renaming those in a feed is not up to its reader.
var rescueColumn = client.Column{Name: "_rescued", Type: "json"}

type guess struct {
	name     string
	declared string
	seen     bool
	// hasCode and hasNanos say that it has a value such as 007, or a time finer than a microsecond.
	hasCode, hasNanos bool
	marker            string // a value of which isMarker holds, which the candidates have not been shown
	// The node's own parser judges all but the plainest values, so it never refuses what was inferred.
	candidates []candidate
	// whole and scale are the most digits that a number has before its point, and after it.
	whole, scale int
	decorated    string // a number such as (5) or $5, which the candidates have not been shown either
	others       otherReadings
	span         string // a value that may be a span of time
}

type candidate struct {
	kind    table.Primitive
	name    string        // of that type
	builder *rows.Builder // made afresh for each batch, so that it stays small
}

func (g *inference) column(name string) *guess {
	if g.byName == nil {
		g.byName, g.folded = map[string]*guess{}, map[string]bool{}
	}
	if g.byName[name] == nil {
		c := &guess{name: name}
		for _, kind := range anyText {
			c.candidates = append(c.candidates, candidate{kind: kind, name: table.Type{Primitive: kind}.String()})
		}
		c.candidates = append(c.candidates, candidate{kind: table.JSON})
		g.byName[name], g.folded[strings.ToLower(name)], g.columns = c, true, append(g.columns, c)
	}
	return g.byName[name]
}

func (g *inference) result() (columns []client.Column) {
	for _, c := range g.columns {
		kind := c.declared
		switch {
		case table.IsFilledName(c.name):
			kind = table.FilledType(c.name).String()
		case kind == "float" && c.seen:
			kind = "double" // A float would round the numbers in the text files.
		case kind == "" && c.seen && c.marker == "" && c.decorated == "":
			kind = c.best().String()
		}
		columns = append(columns, client.Column{Name: c.name, Type: cmp.Or(kind, "string")})
	}
	if g.rescues {
		columns = slices.DeleteFunc(columns, func(c client.Column) bool { return strings.EqualFold(c.Name, rescueColumn.Name) })
		columns = append(columns[:min(len(columns), table.MaxColumns-1)], rescueColumn)
	}
	return columns
}

// best returns the most telling type that holds all values so far.
func (c *guess) best() table.Type {
	return table.Type{Primitive: c.candidates[0].kind, Precision: maxPrecision, Scale: c.scale}
}

// settle ends the inference, and reports why no table should have its result.
func (g *inference) settle() error {
	for _, c := range g.columns {
		if table.IsFilledName(c.name) { // Its type is fixed, and its values are discarded.
			continue
		} else if err := table.CheckColumnName(c.name); err != nil {
			return fmt.Errorf("%w. Rename it in the input", err)
		}
		fitsDouble := slices.ContainsFunc(c.candidates, func(t candidate) bool { return t.kind == table.Double })
		changed := c.hasCode && (c.declared == "int" || c.declared == "long" || strings.HasPrefix(c.declared, "decimal")) ||
			c.hasNanos && strings.HasPrefix(c.declared, "timestamp")
		if changed || (c.declared == "float" || c.declared == "double") && !fitsDouble || c.declared != "" && c.best().Primitive == table.JSON {
			return fmt.Errorf("no one type holds both a Parquet file's %s and the other values of column %q. Create the table first", c.declared, c.name)
		}
	}
	return nil
}

// usualMarkers are how R, pandas, SAS, databases and spreadsheets spell null.
var usualMarkers = []string{
	"NA", "N/A", "n/a", "#N/A", "NaN", "nan", "NULL", "null", "None", `\N`, "#DIV/0!", "#VALUE!", "#REF!", "#NAME?", "#NUM!", "#NULL!",
	"-", "--", "–", "—", "?", ".", "NaT", "<NA>", "N.A.", "n.a.", "Null", "(null)", "0000-00-00", "0000-00-00 00:00:00",
}

// infinities are how pandas, R and databases spell what no column of numbers or times can hold.
var infinities = []string{"inf", "Inf", "infinity", "Infinity"}

// isMarker reports whether a value says nothing about its column's type.
func isMarker(value string) bool {
	return slices.Contains(usualMarkers, value) || slices.Contains(infinities, strings.TrimPrefix(value, "-"))
}

// checkMarkers refuses to guess about a column that is a string only because of such a marker, or for want of a flag.
// As strings its numbers would compare wrongly, and nothing would show it.
func (g *inference) checkMarkers() error {
	for _, c := range g.columns {
		if c.span != "" && c.declared == "" && c.best().Primitive == table.Timestamptz {
			return fmt.Errorf("column %q has %.40q, which may end with a second time or with a zone. "+
				"Create the table first, with a string or a timestamptz for it", c.name, c.span)
		}
		if flags := c.others.left(); flags != 0 && flags&c.others.given == 0 && c.others.example != "" {
			return fmt.Errorf("column %q would be a string, because of values such as %.40q. %s. If they are text, create the table first",
				c.name, c.others.example, flags.advice())
		}
		if c.decorated != "" && c.seen && slices.Contains(numbers, c.candidates[0].kind) {
			return fmt.Errorf("column %q would be a %s, but for values such as %.40q. Write them as plain numbers, "+
				"or create the table first, with a string column", c.name, c.best(), c.decorated)
		}
		if c.marker != "" && c.seen && c.declared == "" && c.candidates[0].kind != table.String {
			return fmt.Errorf("column %q would be a %s, but for the value %s. If that stands for null, give --null '%[3]s', "+
				"which applies where it is not in quotes. If not, create the table first, with a string column", c.name, c.best(), c.marker)
		}
	}
	return nil
}

// addAll uses up the input.
func (g *inference) addAll(ctx context.Context, in *input) error {
	if err := cmp.Or(ctx.Err(), g.addFirst(in)); err != nil || in.peeked == nil {
		return err
	}
	in.peeked = nil
	rest := &batches{in: in, prepare: func(b batch) (batch, error) { return g.screen(in, b) }}
	rest.readAhead()
	defer rest.stop()
	for {
		b, err := rest.next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = cmp.Or(ctx.Err(), g.add(in, b))
		}
		if err != nil {
			return err
		}
	}
}

// addFirst looks at the input's next batch, if it needs to and there is one, and leaves it to be read again.
func (g *inference) addFirst(in *input) error {
	if in.declared != nil {
		for _, c := range in.declared {
			known := g.column(c.Name)
			both, ok := wider(known.declared, c.Type)
			if !ok {
				return fmt.Errorf("no one type holds both its %s and an earlier file's %s in column %q. Create the table first",
					c.Type, known.declared, c.Name)
			}
			known.declared = both
		}
		return nil
	}
	b, err := in.next()
	if err == nil {
		in.peeked = &b
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	screened, err := g.screen(in, b)
	if err != nil {
		return err
	}
	return g.add(in, screened)
}

// screen stops at a line of JSON that can be no row. If such lines are diverted, it returns a copy of the batch in which they are blank.
func (g *inference) screen(in *input, b batch) (batch, error) {
	if in.format == client.CSV {
		return b, nil
	}
	good, number := make([]byte, 0, len(b.body)), 0
	for line := range bytes.Lines(b.body) {
		number++
		switch err := checkObject(line); {
		case err == nil:
			good = append(good, line...)
		case g.diverts:
			good = append(good, '\n')
		default:
			return b, in.locate(fmt.Errorf("line %d %w", number, err), b)
		}
	}
	b.body = good
	return b, nil
}

func checkObject(line []byte) error {
	switch bare := bytes.TrimSpace(line); {
	case !utf8.Valid(line):
		return errors.New("is not valid UTF-8. " + encodingAdvice)
	case len(bare) == 0, bare[0] == '{' && json.Valid(line):
		return nil
	}
	if err := json.Unmarshal(line, new(map[string]json.RawMessage)); err != nil {
		return fmt.Errorf("is no JSON object: %w", err)
	}
	return nil
}

func (g *inference) add(in *input, b batch) error {
	for _, c := range g.columns {
		for i := range c.candidates {
			c.candidates[i].builder = nil
		}
	}
	add := g.addNDJSON
	if in.format == client.CSV {
		add = func(body []byte) error { return g.addCSV(body, &in.csv.Dialect) }
	}
	if err := add(b.body); err != nil {
		return in.locate(err, b)
	}
	return nil
}

// wider returns the type that holds every value of two others. An empty one has no values.
func wider(a, b string) (_ string, ok bool) {
	if a == b || a == "" || b == "" {
		return cmp.Or(a, b), true
	}
	switch min(a, b) + " " + max(a, b) {
	case "int long":
		return "long", true
	case "double float", "double int", "float int":
		return "double", true
	}
	const decimal = "decimal(%d,%d)"
	var whole, scale int
	for _, kind := range []string{a, b} {
		var p, s int
		if _, err := fmt.Sscanf(kind, decimal, &p, &s); err != nil {
			return "", false
		}
		whole, scale = max(whole, p-s), max(scale, s)
	}
	return fmt.Sprintf(decimal, whole+scale, scale), true
}

func (g *inference) addCSV(body []byte, d *Dialect) error {
	var columns []*guess
	for reader := interchange.NewCSVReader(body); ; {
		record, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if g.diverts && reader.Line > 1 && interchange.IsTooWide(err) {
			continue
		} else if err != nil {
			return err
		}
		notText := func(f interchange.CSVField) bool { return !utf8.Valid(f.Value) }
		if g.diverts && reader.Line > 1 && (len(record) != len(columns) || slices.ContainsFunc(record, notText)) {
			continue
		}
		if isBlank := len(record) == 1 && record[0].Null; reader.Line > 1 && len(record) != len(columns) && !isBlank {
			return fmt.Errorf("line %d: it has %d fields, but the header has %d", reader.Line, len(record), len(columns))
		}
		for i, field := range record {
			if reader.Line == 1 {
				if columns = append(columns, g.column(string(field.Value))); !field.Null && slices.Contains(columns[:i], columns[i]) {
					return fmt.Errorf("line 1: column %q is given twice", field.Value)
				}
			} else if i < len(columns) && isMarker(string(bytes.TrimSpace(field.Value))) {
				columns[i].marker = string(field.Value)
			} else if i < len(columns) && len(field.Value) > 0 && !columns[i].narrowCSV(field.Value, d) {
				return columns[i].misfit(reader.Line, field.Value)
			}
		}
	}
}

func (g *inference) addNDJSON(body []byte) error {
	number := 0
	for line := range bytes.Lines(body) {
		number++
		for name, value := range rows.Members(line) {
			if c := g.columnFor(name); c != nil && !c.narrowJSON(value) {
				return c.misfit(number, value)
			}
		}
	}
	return nil
}

// columnFor returns the column of a JSON key, or nil if the key is to be rescued.
func (g *inference) columnFor(key []byte) *guess {
	if known := g.byName[string(key)]; known != nil {
		return known
	}
	name := string(key)
	alone := table.Schema{{Name: name, Type: table.Type{Primitive: table.JSON}}}
	if len(g.columns) < table.MaxColumns && !g.folded[strings.ToLower(name)] && (alone.Validate() == nil || table.IsFilledName(name)) {
		return g.column(name)
	}
	g.rescues = true
	return nil
}

func (c *guess) narrowJSON(value json.RawMessage) bool {
	switch value[0] {
	case 'n':
		return true
	case 't', 'f':
		return c.narrow(value, jsonBooleans)
	case '{', '[':
		return c.narrow(value, jsonNested)
	case '"':
		return c.narrow(rows.Unquote(value), jsonStrings)
	}
	return c.narrow(value, jsonNumbers)
}

// misfit is the error for a value that has left the column no type.
func (c *guess) misfit(line int, text []byte) error {
	if !utf8.Valid(text) {
		return fmt.Errorf("line %d: column %q is not valid UTF-8. %s", line, c.name, encodingAdvice)
	}
	return fmt.Errorf("line %d: no one type holds both %.40s and the earlier values of column %q", line, text, c.name)
}

// narrow drops the types that are not allowed or can't hold text, and reports whether any is left.
func (c *guess) narrow(text []byte, allowed []table.Primitive) bool {
	return c.narrowAs(text, allowed, func(_ string, text []byte) []byte { return text })
}

func (c *guess) narrowCSV(text []byte, d *Dialect) bool {
	bare := bytes.TrimSpace(text)
	if len(bare) == 0 {
		return true // It is null in any column but a string.
	}
	if mayBeNumeric := c.candidates[0].kind != table.String; mayBeNumeric && isDecorated(bare) {
		c.decorated = string(bare)
		return true
	}
	c.others.add(d, bare)
	return c.narrowAs(text, anyText, d.plain)
}

// narrowAs is narrow for text that is respelt for its column's type.
func (c *guess) narrowAs(text []byte, allowed []table.Primitive, plain func(kind string, text []byte) []byte) bool {
	c.hasCode, c.hasNanos = c.hasCode || isCode(text) && changes("long", text) != "", c.hasNanos || finerThanMicros(text)
	if bare := bytes.TrimSpace(text); c.span == "" && mayBeSpan(bare) {
		c.span = string(bare)
	}
	kept := c.candidates[:0]
	for i := range c.candidates {
		if t := &c.candidates[i]; slices.Contains(allowed, t.kind) && c.holds(t, plain(t.name, text)) {
			kept = append(kept, *t)
		}
	}
	c.candidates, c.seen = kept, true
	return len(kept) > 0
}

// holds reports whether text would come back from a column of t's type as the same value.
func (c *guess) holds(t *candidate, text []byte) bool {
	switch {
	case t.kind == table.JSON:
		return true
	case t.kind == table.String:
		return utf8.Valid(text)
	case slices.Contains(numbers, t.kind) && c.surelyHolds(t.kind, text):
		return true
	case slices.Contains(numbers, t.kind) && !isQuantity(text),
		t.kind == table.Long && !isWhole(text), // A long would take 1.0, but later files may have 1.5.
		t.kind == table.Double && !keepsDigits(text),
		(t.kind == table.Timestamp || t.kind == table.Timestamptz) && finerThanMicros(text):
		return false
	case t.kind == table.Decimal:
		n := parseNumber(text)
		c.whole, c.scale = max(c.whole, n.point), max(c.scale, n.scale)
		// A whole number that is too long for a double is more likely a code than an amount.
		return c.whole+c.scale <= maxPrecision && (!isWhole(text) || keepsDigits(text))
	case t.builder == nil:
		t.builder = rows.NewBuilder(table.Schema{{Name: c.name, Type: table.Type{Primitive: t.kind}}})
	}
	return interchange.AddText(t.builder.Slot(0), text) == nil && t.builder.EndRow() == nil
}

// surelyHolds spares the usual number from being parsed once for each type.
func (c *guess) surelyHolds(kind table.Primitive, text []byte) bool {
	whole, scale, ok := shortNumber(text)
	switch kind {
	case table.Long:
		return ok && scale == 0
	case table.Decimal:
		return ok && whole <= c.whole && scale <= c.scale
	default:
		return ok
	}
}
