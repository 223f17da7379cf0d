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

// parquetFile reads a file as Arrow streams. Where it cuts depends only on the
// rows, and not on row groups or pages, which may change when a bad row is corrected.
type parquetFile struct {
	reader  *runReader
	size    int64
	columns []parquetColumn
	// constants are the partition columns' values, as text. They follow the file's own columns.
	constants []*string
	builder   *array.RecordBuilder

	at, run    int   // the first row of the present run that is in no batch yet, and that run's length
	rows       int   // in the batches made so far
	total      int64 // as the footer says
	exact      exactTypes
	firstRow   []byte
	isLandmark func(row int64) bool
	// ahead brings the next batch, which is made while the one before it is being written.
	ahead chan madeBatch
}

type madeBatch struct {
	batch
	rows int
	err  error
}

func openParquet(r io.ReaderAt, size int64) (_ *input, err error) {
	defer recovering(&err)
	foot, err := readFooter(r, size)
	if err != nil {
		return nil, err
	}
	f := &parquetFile{size: size, total: foot.bare.NumRows}
	f.isLandmark = func(row int64) bool { return isNearAnEnd(row, f.total) }
	if f.reader, err = newRunReader(r, size, foot); err != nil {
		return nil, err
	}
	in := &input{format: client.Arrow, unit: "row", parquet: f}
	for _, field := range f.reader.file.Manifest.Fields {
		c, err := foot.column(&field, field.Field.Name)
		if err != nil {
			return nil, err
		}
		f.columns = append(f.columns, c)
		in.declared = append(in.declared, client.Column{Name: c.name, Type: c.kind})
	}
	in.fraction = func() float64 { return float64(in.lines) / float64(max(f.total, 1)) }
	return in, cmp.Or(in.readArrowNote(foot.notes["ARROW:schema"]), in.checkRangeIndex(foot.notes["pandas"]))
}

// checkRangeIndex refuses a file whose ids are in no column. If a frame's index counts in even steps, pandas stores only its bounds.
func (in *input) checkRangeIndex(noted string) error {
	var pandas struct {
		Index []struct{ Kind, Name any } `json:"index_columns"`
	}
	_ = json.Unmarshal([]byte(noted), &pandas) // An index that has a column is given as a string, and is passed over.
	for _, index := range pandas.Index {
		isColumn := slices.ContainsFunc(in.declared, func(c client.Column) bool { return c.Name == fmt.Sprint(index.Name) })
		if index.Kind == "range" && index.Name != nil && !isColumn {
			return fmt.Errorf("pandas has saved its index %#v as a range, and not as a column, so its values would be left out. "+
				"Save it with to_parquet(index=True), or with index=False to do without them", index.Name)
		}
	}
	return nil
}

// readArrowNote reads the schema of their own that pandas, Polars and Arrow leave in a file, for what Parquet cannot say.
// Of times in another zone than UTC it keeps only the instants, and of a duration or a period only a count without its unit.
func (in *input) readArrowNote(noted string) error {
	reader, err := ipc.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(noted)))
	if err != nil && strings.Contains(err.Error(), "integers with more than 64 bits") {
		return errors.New("it has integers of 128 bits, which would be taken for bytes. Cast them to 64 bits, or to a decimal")
	} else if err != nil {
		return nil // Other writers leave no such note.
	}
	defer reader.Release()
	for _, field := range reader.Schema().Fields() {
		if hasLeaf(field, func(f arrow.Field) bool {
			extension, _ := f.Metadata.GetValue(ipc.ExtensionTypeKeyName)
			return extension == "pandas.period" || f.Type.ID() == arrow.DURATION
		}) {
			return fmt.Errorf("column %q has durations or periods, whose unit would be lost. Turn them into numbers, times or strings", field.Name)
		}
		if hasLeaf(field, func(f arrow.Field) bool { return interchange.HasOtherZone(f.Type) }) {
			in.zoned = append(in.zoned, field.Name)
		}
	}
	return nil
}

// checkTypes refuses the pairs of types for which a node would store other values than the file has.
// It would take bytes for a string's, a string for base64, and a time in UTC for the local one.
func (in *input) checkTypes(t client.Table) error {
	if in.parquet == nil {
		return nil
	}
	for _, c := range in.parquet.columns {
		target := typeIn(t, c.name)
		if slices.Contains(in.zoned, c.name) && c.dropsZone(target) {
			return fmt.Errorf("its column %q has a time zone, but that of %s is a timestamp, which has none. "+
				"Drop the zone, or convert the times to UTC", c.name, t.Name)
		}
		if err := c.checkBytes(target, t.Name); err != nil {
			return err
		}
	}
	return nil
}

// start begins to make batches for a table, with the partitions that the file has no column for.
func (f *parquetFile) start(t client.Table, partitions []partition) {
	var fields []arrow.Field
	for i := range f.columns {
		c := &f.columns[i]
		fields = append(fields, arrow.Field{Name: c.name, Type: c.aimAt(typeIn(t, c.name), f.exact[c.name]), Nullable: true})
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
		f.columns[i].attach(f.builder.Field(i))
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
	defer recovering(&b.err)
	b.linesBefore = f.rows
	size := 0
	for ; b.rows < parquetBatchRows; b.rows++ {
		if err := f.peek(); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return madeBatch{err: err}
		}
		more := f.sizeOfRow()
		if b.rows > 0 && size+more > parquetBatchSize {
			break
		}
		if b.rows < sampledRows {
			b.spelt = append(b.spelt, f.fieldsOfRow())
		}
		if row := int64(f.rows); f.isLandmark(row) {
			b.landmarks = append(b.landmarks, landmark{row, hashOfValues(f.fieldsOfRow())})
		}
		if f.rows == 0 {
			for _, field := range b.spelt[0] {
				f.firstRow = fmt.Appendf(f.firstRow, "%q:%q ", field.name, field.text)
			}
		}
		if err := f.copyRow(&b); err != nil {
			return madeBatch{err: fmt.Errorf("row %d: %w", f.rows+1, err)}
		}
		size, f.rows, f.at = size+more, f.rows+1, f.at+1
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
	body, rows, err := sliceArrow(b.body, n, math.MaxInt64)
	if body == nil || err != nil {
		return batch{}, rows, err
	}
	b.body, b.linesBefore = body, b.linesBefore+int(n)
	return b, n, nil
}

// sliceArrow returns a body's rows from one up to another, or nil if there are none, and how many rows the whole has.
func sliceArrow(whole []byte, from, to int64) (_ []byte, rows int64, _ error) {
	r, err := ipc.NewReader(bytes.NewReader(whole))
	if err != nil {
		return nil, 0, err
	}
	defer r.Release()
	record, err := r.Read()
	if err != nil {
		return nil, 0, err
	}
	if rows = record.NumRows(); rows <= from {
		return nil, rows, nil
	} else if from == 0 && rows <= to {
		return whole, rows, nil
	}
	var body bytes.Buffer
	w := ipc.NewWriter(&body, ipc.WithSchema(record.Schema()))
	err = errors.Join(w.Write(record.NewSlice(from, min(to, rows))), w.Close())
	return body.Bytes(), rows, err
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

// peek makes sure that there is a row at f.at, or returns io.EOF.
func (f *parquetFile) peek() (err error) {
	if f.at < f.run {
		return nil
	}
	f.at = 0
	f.run, err = f.reader.next(f.columns)
	switch isShort := int64(f.rows) < f.total || f.reader.left > 0; {
	case errors.Is(err, io.EOF) && isShort:
		return fmt.Errorf("it ends after %d of the %d rows that its footer counts: has it been cut short?", f.rows, f.total)
	case err != nil:
		return fmt.Errorf("at or after row %d: %w", f.rows+1, err)
	}
	return nil
}

func (f *parquetFile) sizeOfRow() (size int) {
	for i := range f.columns {
		size += f.columns[i].sizeOf(f.at)
	}
	for _, text := range f.constants {
		if size += valueSize; text != nil {
			size += len(*text)
		}
	}
	return size
}

func (f *parquetFile) copyRow(b *madeBatch) error {
	for i := range f.columns {
		if err := f.columns[i].copyTo(b, f.at); err != nil {
			return err
		}
	}
	for i, text := range f.constants {
		if to, _ := f.builder.Field(len(f.columns) + i).(*array.StringBuilder); text == nil {
			to.AppendNull()
		} else {
			to.Append(*text)
		}
	}
	return nil
}

func (f *parquetFile) fieldsOfRow() (fields []field) {
	for i := range f.columns {
		if text, isNull := f.columns[i].spell(f.at); !isNull {
			fields = append(fields, field{f.columns[i].name, []byte(text)})
		}
	}
	return fields
}
