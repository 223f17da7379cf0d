package interchange

import (
	"bytes"
	"errors"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/model/data"
)

func TestARowThatIsBuiltByItselfHasItsValues(t *testing.T) {
	for seed := range uint64(200) {
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		r := data.NewRandom(seed)
		r.Nests = true
		columns := r.Columns()
		schema := make(table.Schema, len(columns))
		for i, c := range columns {
			schema[i].Name, schema[i].Required = c.Name, c.Required
			check(schema[i].Type.UnmarshalText([]byte(c.Type)))
		}
		schema, want := table.NewRoot("t", schema).Schema, r.Rows(columns, 10, 0)
		file, err := rows.FromNDJSON(schema, r.NDJSON(columns, want))
		check(err)
		batch, err := rows.Decode(schema, file.Bytes)
		check(err)

		var stream bytes.Buffer
		w := ipc.NewWriter(&stream, ipc.WithSchema(arrowSchema(schema)))
		for i := range batch.Rows {
			err = errors.Join(err, w.Write(largeRecord(arrowSchema(schema), batch.Slice(i, i+1))))
		}
		check(errors.Join(err, w.Close()))
		got, err := data.FromArrow(columns, stream.Bytes())
		check(err)
		check(data.Diff(columns, got, want))
	}
}
