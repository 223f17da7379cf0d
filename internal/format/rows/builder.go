package rows

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/turntable-db/turntable/internal/table"
)

// File is one write's rows as a compact batch.
type File struct {
	Bytes []byte
	Rows  int64
	// Rejects counts the bad rows that Divert has kept. They follow the rows, with the columns of table.RejectSchema.
	Rejects int64
	// Bad says why they were bad. It is for operators, and is not stored.
	Bad []BadRows
	// Unfit counts the rows that have only their Kafka record's bytes. Tombstones are not among them.
	Unfit int64
	// DataSize is the total length of its strings and the size of what is in its nested values, or zero below minDataSize.
	DataSize int64
	// OtherNames says that some field had no column's name. The file is then right only if the schema
	// was the newest, or else a column that has just been added under that name would lose its values.
	OtherNames bool
	// UnknownNames says that some record became a reject, or an unfit row, for a field that the table has no place for.
	UnknownNames bool
	// ExtraLines is table.Write's.
	ExtraLines int64
	// Partition is table.Write's.
	Partition table.Partition
	// Truncation is table.Write's.
	Truncation string
}

// minDataSize keeps the version records of ordinary writes as short as they can be.
const minDataSize = 64 << 10

// ErrUnknownColumn marks the one kind of table.ErrInvalid that a newer schema may cure.
var ErrUnknownColumn = errors.New("unknown column")

type unknownColumnError string

func (e unknownColumnError) Error() string { return "the table has no column " + string(e) }
func (unknownColumnError) Unwrap() []error { return []error{table.ErrInvalid, ErrUnknownColumn} }

// UnknownColumn returns an error that is both table.ErrInvalid and ErrUnknownColumn.
func UnknownColumn(name string) error {
	return unknownColumnError(fmt.Sprintf("%.*q", table.MaxColumnNameSize, name))
}

const (
	// maxValues bounds the work of one write: "{}" is three bytes, but may be a thousand nulls.
	maxValues = 128 << 20
	// maxRows is for narrow tables: 16 million empty lines of CSV are 16 KB once compressed.
	maxRows = 4 << 20
)

// workspace is a Builder's memory.
type workspace struct {
	batch     Batch // the rows of the block being built: a large write's are never all in memory
	encoder   blockEncoder
	output    []byte
	keyOrder  []int
	withKafka table.Schema // see keepKafka
	// These are zero while it is in the pool.
	options Option
	names
}

// workspaces holds only those that have not grown beyond smallWorkspace.
var workspaces = sync.Pool{New: func() any { return new(workspace) }}

const smallWorkspace = 512 << 10

// Builder makes the file of one write, a row at a time. Give a row's values in any order,
// leave out its nulls, and call EndRow. Errors are table.ErrInvalid and name the column.
// A Builder is spent after an error that Reject has not dealt with, and after File.
type Builder struct {
	*workspace
	named             table.Schema   // the columns that a field can name: all but the Kafka columns
	kafka             *kafkaSource   // nil unless there are those
	keyed             *keyedRows     // nil unless the table has a key
	filled            *filledColumns // nil unless the table has any
	confined          *confinement   // nil unless the write is Within a Where
	rows, unfit, data int64
	// A row counts as width values, and each entry of a list or a map as its type's. rowValues is for the row being made.
	width, innerValues int64
	rowValues          int
	rejects            *Builder // nil until there is one
	bad                []BadRows
	unknownNames       bool
	// A full block is encoded by another goroutine while the next is being filled. That has the
	// encoder, the output and full to itself, until encoding is done.
	full     Batch
	encoding sync.WaitGroup
}

// NewBuilder starts a file with the columns of s.
func NewBuilder(s table.Schema, options ...Option) *Builder {
	w := workspaces.Get().(*workspace)
	w.batch.reset(s)
	w.output = append(w.output[:0], compactFormat)
	b := &Builder{workspace: w, named: s, filled: findFilled(s), width: int64(s.Width())}
	for i := range options {
		b.options.add(&options[i])
	}
	if s.IsKeyed() {
		b.keepChanges()
	}
	if b.options.where != nil {
		b.confined = confine(s, *b.options.where)
	}
	return b
}

// Text is [Slot.Text] for a column.
func (b *Builder) Text(column int, text []byte) error { return b.Slot(column).Text(text) }

// Int is [Slot.Int] for a column.
func (b *Builder) Int(column int, n int64) error { return b.Slot(column).Int(n) }

// Float is [Slot.Float] for a column.
func (b *Builder) Float(column int, f float64) error { return b.Slot(column).Float(f) }

// Bytes is [Slot.Bytes] for a column.
func (b *Builder) Bytes(column int, value []byte) error { return b.Slot(column).Bytes(value) }

// EndRow completes a row.
func (b *Builder) EndRow() (err error) {
	if len(b.rescued) > 0 {
		if err := b.endRescued(); err != nil {
			return err
		}
	}
	if b.keyed != nil {
		if held := &b.keyed.held; held.isProbe {
			held.named, err = b.appendOwnKey(held.named[:0])
			return err
		} else if err := b.endChange(); err != nil {
			return err
		}
	}
	if b.kafka != nil {
		b.addKafka()
	}
	if b.filled != nil {
		b.addFilled(1)
	}
	batch, row, data := &b.batch, b.batch.Rows, 0
	for i := range batch.Columns {
		v := &batch.Columns[i]
		if len(v.nulls) == row && !batch.Schema[i].Required {
			v.addNull()
		} else if len(v.nulls) != row+1 || v.nulls[row] && batch.Schema[i].Required {
			if err := b.Slot(i).fill(row); err != nil {
				return err
			}
		}
		data += v.dataSize()
	}
	if b.confined != nil {
		if err := b.confined.checkRow(b); err != nil {
			return err
		}
	}
	batch.Rows++
	b.rows++
	b.innerValues, b.rowValues = b.innerValues+int64(b.rowValues), 0
	if err := b.checkCount(); err != nil {
		return err
	}
	if data > maxBlockData {
		return overLimit{table.Invalidf("a row may hold %d bytes", maxBlockData-blockSize)}
	}
	if batch.Rows*len(batch.Columns)*valueSize+data >= blockSize {
		b.endBlock(false)
	}
	return nil
}

// checkCount counts a reject as a row, since it has cost as much to get there.
func (b *Builder) checkCount() error {
	count := b.rows
	if b.rejects != nil {
		count += b.rejects.rows
	}
	if count > maxRows {
		return overLimit{table.Invalidf("a write may hold %d rows: split it", maxRows)}
	}
	if count*b.width+b.innerValues > maxValues {
		return overLimit{table.Invalidf("a write may hold %d values, nulls included: split it", maxValues)}
	}
	return nil
}

func (b *Builder) endBlock(last bool) {
	for i := range b.batch.Columns {
		b.data += int64(b.batch.Columns[i].dataSize())
	}
	b.encoding.Wait()
	if schema := b.batch.Schema; last || b.batch.size() > 2*blockSize { // two blocks of long values would take too much memory
		b.output = b.encoder.appendBlock(b.output, &b.batch)
		b.batch.reset(schema)
	} else {
		b.batch, b.full = b.full, b.batch
		b.batch.reset(schema)
		b.encoding.Go(func() { b.output = b.encoder.appendBlock(b.output, &b.full) })
	}
	b.batch.trim(OrdinaryBytes)
}

// File returns the rows.
func (b *Builder) File() (File, error) {
	if b.confined != nil && b.confined.refusal != nil {
		return File{}, b.confined.refusal
	}
	if b.rows == 0 && b.rejects == nil {
		return File{}, table.Invalidf("a write needs at least one row")
	}
	if slices.ContainsFunc(b.batch.Schema, func(c table.Column) bool { return c.ID == 0 }) {
		return File{}, errors.New("rows cannot be stored before their columns have field ids")
	}
	small := b.rows == int64(b.batch.Rows) && b.batch.held() <= smallWorkspace
	if b.batch.Rows > 0 {
		b.endBlock(true)
	}
	b.encoding.Wait()
	var rejects File
	if b.rejects != nil {
		rejects, _ = b.rejects.File() // It has rows, and its columns have ids.
		b.output, b.data, small = append(b.output, rejects.Bytes[1:]...), b.data+rejects.DataSize, small && len(rejects.Bytes) <= smallWorkspace
	}
	// A copy has no spare capacity, which caches and queues would hold without counting it.
	f := File{Bytes: bytes.Clone(b.output), Rows: b.rows, Rejects: rejects.Rows, Bad: b.bad, Unfit: b.unfit, OtherNames: b.otherNames, UnknownNames: b.unknownNames}
	if b.keyed != nil {
		f.Truncation = b.keyed.truncation
	}
	if b.data >= minDataSize {
		f.DataSize = b.data
	}
	if small {
		b.release()
	}
	b.workspace = nil
	return f, nil
}

// release gives a small workspace to the next Builder.
func (b *Builder) release() {
	b.options, b.names = Option{}, names{}
	workspaces.Put(b.workspace)
}
