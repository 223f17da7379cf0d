package load

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// An unfit row, as a read gives it, has its Kafka record only in filled columns. The nodes discard what is sent for those,
// so it would land as a row of nulls that passes for a sound one.

var errUnfit = errors.New("it is an unfit row, whose record is only in " + table.ValueColumn + ". The nodes would discard that, and leave a row of nulls. " +
	"Leave out such rows, as with `read --where '" + table.ErrorColumn + " IS NULL'`, and produce their bytes through Kafka again")

func keepsRecord(column string) bool {
	return column == table.ValueColumn || column == table.ErrorColumn
}

// keepsRecords reports whether a table has unfit rows of its own kind. One that a load has created only has those columns
// because its input named them, and that load has said that they are not kept.
func keepsRecords(t client.Table) bool {
	return slices.ContainsFunc(t.Columns, func(c client.Column) bool { return keepsRecord(c.Name) && !slices.Contains(t.Inferred, c.Name) })
}

// rowContent says in which kinds of column a row has values.
type rowContent struct{ record, ordinary bool }

func (r *rowContent) add(column string, isNull bool) {
	r.record = r.record || !isNull && keepsRecord(column)
	r.ordinary = r.ordinary || !isNull && !table.IsFilledName(column)
}

func (r *rowContent) check() error {
	if r.record && !r.ordinary {
		return errUnfit
	}
	return nil
}

// checkUnfit stops at a batch's first unfit row.
func (in *input) checkUnfit(b batch) (err error) {
	switch {
	case in.csv != nil:
		err = checkUnfitCSV(b.body, in.csv.names)
	case in.parquet != nil:
		err = checkUnfitArrow(b.body)
	default:
		err = checkUnfitNDJSON(b.body)
	}
	if err != nil {
		return in.stopAt(err, b)
	}
	return nil
}

func checkUnfitCSV(body []byte, names []string) error {
	if !slices.ContainsFunc(names, keepsRecord) {
		return nil
	}
	_, err := editRows(body, func(_ int, fields [][]byte, _ bool) (bool, error) {
		var row rowContent
		for i, field := range fields[:min(len(fields), len(names))] {
			row.add(names[i], len(field) == 0)
		}
		return false, row.check()
	})
	return err
}

func checkUnfitNDJSON(body []byte) error {
	if !bytes.Contains(body, []byte(table.ValueColumn)) && !bytes.Contains(body, []byte(table.ErrorColumn)) {
		return nil
	}
	number := 0
	for line := range bytes.Lines(body) {
		number++
		var row rowContent
		for name, value := range rows.Members(rows.TrimByteOrderMark(bytes.TrimSpace(line))) {
			row.add(string(name), string(value) == "null")
		}
		if err := row.check(); err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	return nil
}

func checkUnfitArrow(body []byte) error {
	r, err := ipc.NewReader(bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer r.Release()
	if !r.Schema().HasField(table.ValueColumn) && !r.Schema().HasField(table.ErrorColumn) {
		return nil
	}
	record, err := r.Read()
	if err != nil {
		return err
	}
	for i := range int(record.NumRows()) {
		var row rowContent
		for at, values := range record.Columns() {
			row.add(record.ColumnName(at), values.IsNull(i))
		}
		if err := row.check(); err != nil {
			return fmt.Errorf("row %d: %w", i+1, err)
		}
	}
	return nil
}
