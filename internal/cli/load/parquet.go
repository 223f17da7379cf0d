package load

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/interchange"
)

// These decide where a Parquet file is cut, as batchSize does for text. One write is in flight
// at a time, so a larger one spreads the wait for the store and the catalog over more rows.
const (
	parquetBatchSize = 8 << 20
	parquetBatchRows = 1 << 16
	// A value counts for valueSize besides a string's bytes, or for textSize if it is spelt out.
	valueSize, textSize = 8, 64
)

const parquetMagic = "PAR1"

// sampledRows is how many of each batch's first rows a sample is taken from.
const sampledRows = 256

// spoolParquet copies a stream to a temporary file, because Parquet is read from its end.
func spoolParquet(r io.Reader) (*input, error) {
	f, err := os.CreateTemp("", "turntable-load-*.parquet")
	if err != nil {
		return nil, err
	}
	// Without a name it leaves nothing behind, even if this process is killed.
	if err := os.Remove(f.Name()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	size, err := io.Copy(f, r)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	in, err := openParquet(f, size)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	in.close = f.Close
	return in, nil
}

// parquetFile reads a file of flat columns as Arrow streams. Where it cuts depends only on the
// rows, and not on row groups or pages, which may change when a bad row is corrected.
type parquetFile struct {
	reader  parquet.RowReader
	columns []parquetColumn
	// constants are the partition columns' values, as text. They follow the file's own columns.
	constants []*string
	builder   *array.RecordBuilder

	buffer, unsent []parquet.Row
	rows           int   // in the batches made so far
	total          int64 // as the footer says
	exact          exactTypes
	firstRow       []byte
	// ahead brings the next batch, which is made while the one before it is being written.
	ahead chan madeBatch
}

type parquetColumn struct {
	parquetType
	name              string
	size              int // what each of its values counts for
	hasBytes, isFloat bool
	mayChange         bool                     // the table's column was inferred, and may not keep all of this one's values
	hasNanos          func(parquet.Value) bool // nil unless it has times in nanoseconds
	isJulian          func(parquet.Value) bool // nil unless Spark may have stored its old days by that calendar
	add               func(parquet.Value)

	mayBeInfinite, mustBeFinite bool // see parquet_infinity.go
}

type madeBatch struct {
	batch
	rows int
	err  error
}

func openParquet(r io.ReaderAt, size int64) (*input, error) {
	file, err := parquet.OpenFile(r, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return nil, err
	}
	f := &parquetFile{reader: parquet.NewReader(file), total: file.NumRows(), buffer: make([]parquet.Row, 64)}
	in := &input{format: client.Arrow, unit: "row", parquet: f}
	for _, field := range file.Schema().Fields() {
		c := parquetColumn{name: field.Name(), size: valueSize}
		if field.Leaf() && !field.Repeated() {
			c.parquetType = typeFor(field.Type())
		}
		if c.text == nil || (c.kind == binaryType.kind || isTemporal(c.kind)) && isAnnotatedFixed(file, c.name) {
			return nil, fmt.Errorf("column %q has a type that no table column can have", field.Name())
		}
		c.hasNanos, c.isJulian = nanosTest(field.Type()), julianTest(file, field.Type())
		c.mayBeInfinite = mayBeInfinite(file, c.kind)
		c.hasBytes, c.isFloat = c.kind == "string" || c.kind == "binary", c.kind == "float" || c.kind == "double"
		f.columns = append(f.columns, c)
		in.declared = append(in.declared, client.Column{Name: c.name, Type: c.kind})
	}
	in.fraction = func() float64 { return float64(in.lines) / float64(max(file.NumRows(), 1)) }
	return in, cmp.Or(in.readArrowNote(file), checkRangeIndex(file), checkDeltas(file))
}

// isAnnotatedFixed finds a float16 or an interval, which the library takes for plain bytes.
func isAnnotatedFixed(file *parquet.File, name string) bool {
	return slices.ContainsFunc(file.Metadata().Schema, func(e format.SchemaElement) bool {
		return e.Name == name && e.Type.V == format.FixedLenByteArray && (e.ConvertedType.Valid || e.LogicalType.Value != nil)
	})
}

// checkRangeIndex refuses a file whose ids are in no column. If a frame's index counts in even steps, pandas stores only its bounds.
func checkRangeIndex(file *parquet.File) error {
	var pandas struct {
		Index []struct{ Kind, Name any } `json:"index_columns"`
	}
	noted, _ := file.Lookup("pandas")
	_ = json.Unmarshal([]byte(noted), &pandas) // An index that has a column is given as a string, and is passed over.
	for _, index := range pandas.Index {
		if _, isColumn := file.Schema().Lookup(fmt.Sprint(index.Name)); index.Kind == "range" && index.Name != nil && !isColumn {
			return fmt.Errorf("pandas has saved its index %#v as a range, and not as a column, so its values would be left out. "+
				"Save it with to_parquet(index=True), or with index=False to do without them", index.Name)
		}
	}
	return nil
}

// readArrowNote reads the schema of their own that pandas, Polars and Arrow leave in a file, for what Parquet cannot say.
// Of times in another zone than UTC it keeps only the instants, and of a duration or a period only a count without its unit.
func (in *input) readArrowNote(file *parquet.File) error {
	noted, _ := file.Lookup("ARROW:schema")
	reader, err := ipc.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(noted)))
	if err != nil && strings.Contains(err.Error(), "integers with more than 64 bits") {
		return errors.New("it has integers of 128 bits, which would be taken for bytes. Cast them to 64 bits, or to a decimal")
	} else if err != nil {
		return nil // Other writers leave no such note.
	}
	defer reader.Release()
	for _, field := range reader.Schema().Fields() {
		if values, ok := field.Type.(*arrow.DictionaryType); ok {
			field.Type = values.ValueType
		}
		if extension, _ := field.Metadata.GetValue(ipc.ExtensionTypeKeyName); extension == "pandas.period" || field.Type.ID() == arrow.DURATION {
			return fmt.Errorf("column %q has durations or periods, whose unit would be lost. Turn them into numbers, times or strings", field.Name)
		}
		if interchange.HasOtherZone(field.Type) {
			in.zoned = append(in.zoned, field.Name)
		}
	}
	return nil
}

// checkTypes refuses the pairs of types for which a node would store other values than the file has.
// It would take bytes for a string's, a string for base64, and a time in UTC for the local one.
func (in *input) checkTypes(t client.Table) error {
	for _, name := range in.zoned {
		if typeIn(t, name) == "timestamp" {
			return fmt.Errorf("its column %q has a time zone, but that of %s is a timestamp, which has none. "+
				"Drop the zone, or convert the times to UTC", name, t.Name)
		}
	}
	for _, c := range in.declared {
		if kind := typeIn(t, c.Name); kind != "" && c.Type != "" && (kind == binaryType.kind) != (c.Type == binaryType.kind) {
			return fmt.Errorf("its column %q is %s, but that of %s is %s", c.Name, c.Type, t.Name, kind)
		}
	}
	return nil
}

// start begins to make batches for a table, with the partitions that the file has no column for.
func (f *parquetFile) start(t client.Table, partitions []partition) {
	var fields []arrow.Field
	for _, c := range f.columns {
		field := arrow.Field{Name: c.name, Type: c.native, Nullable: true}
		if c.goesAsText(typeIn(t, c.name)) {
			field.Type = arrow.BinaryTypes.String
		}
		fields = append(fields, field)
	}
	for _, p := range partitions {
		if slices.ContainsFunc(f.columns, func(c parquetColumn) bool { return c.name == p.column }) {
			continue
		}
		var text *string
		if value := p.valueAs(typeIn(t, p.column)); value != nil {
			text = new(fmt.Sprintf("%s", value))
		}
		fields, f.constants = append(fields, arrow.Field{Name: p.column, Type: arrow.BinaryTypes.String, Nullable: true}), append(f.constants, text)
	}
	f.builder = array.NewRecordBuilder(memory.DefaultAllocator, arrow.NewSchema(fields, nil))
	for i := range f.columns {
		c, to := &f.columns[i], f.builder.Field(i)
		kind := f.exact[c.name]
		c.mayChange = kind != "" && (c.kind != kind || c.hasNanos != nil)
		spell := c.sentText
		if c.hasNanos != nil && typeIn(t, c.name) == "string" {
			spell = c.exactText
		}
		spell = c.guardInfinity(typeIn(t, c.name), spell)
		if text, ok := to.(*array.StringBuilder); ok && c.kind != "string" {
			c.add, c.size = func(v parquet.Value) { text.Append(spell(v)) }, textSize
		} else if c.add = appender(to); to.Type().ID() == arrow.DECIMAL128 {
			c.size = arrow.Decimal128SizeBytes
		}
	}
	f.ahead = make(chan madeBatch, 1)
	go f.makeAhead()
}

func (f *parquetFile) makeAhead() { f.ahead <- f.makeBatch() }

// next must follow start. After an error it returns the same again.
func (f *parquetFile) next() madeBatch {
	b := <-f.ahead
	if b.err != nil {
		f.ahead <- b
	} else {
		go f.makeAhead()
	}
	return b
}

// stop returns once nothing is reading the file.
func (f *parquetFile) stop() { <-f.ahead }

func (f *parquetFile) makeBatch() (b madeBatch) {
	b.linesBefore = f.rows
	size := 0
	for ; b.rows < parquetBatchRows; b.rows++ {
		row, err := f.peek()
		if errors.Is(err, io.EOF) && int64(f.rows) < f.total {
			return madeBatch{err: fmt.Errorf("it ends after %d of the %d rows that its footer counts: has it been cut short?", f.rows, f.total)}
		} else if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return madeBatch{err: fmt.Errorf("at or after row %d: %w", f.rows+1, err)}
		}
		more := f.sizeOf(row)
		if b.rows > 0 && size+more > parquetBatchSize {
			break
		}
		if err := cmp.Or(f.checkCalendar(row), f.checkFinite(row)); err != nil {
			return madeBatch{err: err}
		}
		if f.rows == 0 {
			f.firstRow = f.spell(row)
		}
		if b.rows < sampledRows {
			b.spelt = append(b.spelt, f.fieldsOf(row))
		}
		if b.inexact == nil {
			b.inexact = f.checkExact(b.rows+1, row)
		}
		b.nans += f.add(row)
		size, f.rows, f.unsent = size+more, f.rows+1, f.unsent[1:]
	}
	if b.rows == 0 {
		return madeBatch{err: io.EOF}
	}
	record := f.builder.NewRecordBatch()
	defer record.Release()
	body := bytes.NewBuffer(make([]byte, 0, size))
	w := ipc.NewWriter(body, ipc.WithSchema(record.Schema()))
	b.err = errors.Join(w.Write(record), w.Close())
	b.body = body.Bytes()
	f.reserveLike(record)
	return b
}

// dropArrowRows is dropRows for Parquet.
func dropArrowRows(b batch, n int64) (_ batch, dropped int64, _ error) {
	r, err := ipc.NewReader(bytes.NewReader(b.body))
	if err != nil {
		return b, 0, err
	}
	defer r.Release()
	record, err := r.Read()
	if err != nil {
		return b, 0, err
	} else if record.NumRows() <= n {
		return batch{}, record.NumRows(), nil
	}
	var body bytes.Buffer
	w := ipc.NewWriter(&body, ipc.WithSchema(record.Schema()))
	err = errors.Join(w.Write(record.NewSlice(n, record.NumRows())), w.Close())
	b.body, b.linesBefore = body.Bytes(), b.linesBefore+int(n)
	return b, n, err
}

// reserveLike spares the next batch from growing its buffers step by step.
func (f *parquetFile) reserveLike(record arrow.RecordBatch) {
	const spare = 16 // a sixteenth
	f.builder.Reserve(int(record.NumRows() + record.NumRows()/spare))
	for i, values := range record.Columns() {
		to, hasData := f.builder.Field(i).(interface{ ReserveData(int) })
		if from, ok := values.(interface{ ValueBytes() []byte }); ok && hasData {
			to.ReserveData(len(from.ValueBytes()) + len(from.ValueBytes())/spare)
		}
	}
}

// peek returns the first row that is in no batch yet.
func (f *parquetFile) peek() (parquet.Row, error) {
	if len(f.unsent) == 0 {
		n, err := f.reader.ReadRows(f.buffer)
		if n == 0 || err != nil && !errors.Is(err, io.EOF) {
			return nil, cmp.Or(err, io.ErrNoProgress)
		}
		f.unsent = f.buffer[:n]
	}
	return f.unsent[0], nil
}

func (f *parquetFile) sizeOf(row parquet.Row) (size int) {
	for i := range row {
		c := &f.columns[i]
		if size += c.size; c.hasBytes {
			size += len(row[i].ByteArray())
		}
	}
	for _, text := range f.constants {
		if size += valueSize; text != nil {
			size += len(*text)
		}
	}
	return size
}

func (f *parquetFile) checkExact(line int, row parquet.Row) error {
	for i, v := range row {
		c := &f.columns[i]
		if !c.mayChange || v.IsNull() || c.hasNanos != nil && !c.hasNanos(v) {
			continue
		}
		if err := f.exact.checkValue(line, c.name, []byte(c.exactText(v))); err != nil {
			return err
		}
	}
	return nil
}

// add makes a null of each NaN, which is how NumPy spells a missing number, and counts them.
func (f *parquetFile) add(row parquet.Row) (nans int64) {
	for i := range row {
		switch c := &f.columns[i]; {
		case row[i].IsNull():
			f.builder.Field(i).AppendNull()
		case c.isFloat && isNaN(row[i]):
			f.builder.Field(i).AppendNull()
			nans++
		default:
			c.add(row[i])
		}
	}
	for i, text := range f.constants {
		if to, _ := f.builder.Field(len(row) + i).(*array.StringBuilder); text == nil {
			to.AppendNull()
		} else {
			to.Append(*text)
		}
	}
	return nans
}

func isNaN(v parquet.Value) bool {
	return v.Kind() == parquet.Double && math.IsNaN(v.Double()) || v.Kind() == parquet.Float && math.IsNaN(float64(v.Float()))
}

// spell gives a row the same text however a file stores it, since a producer is named after it.
func (f *parquetFile) spell(row parquet.Row) (text []byte) {
	for i, v := range row {
		if !v.IsNull() && !isNaN(v) {
			text = fmt.Appendf(text, "%q:%q ", f.columns[i].name, f.columns[i].text(v))
		}
	}
	return text
}

func (f *parquetFile) fieldsOf(row parquet.Row) (fields []field) {
	for i, v := range row {
		if !v.IsNull() && !isNaN(v) {
			fields = append(fields, field{f.columns[i].name, []byte(f.columns[i].text(v))})
		}
	}
	return fields
}
