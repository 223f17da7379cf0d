package load

import (
	"context"
	"errors"
	"math/big"
)

// form is what the bytes of a load's pieces depend on, besides the file and the flags. The cluster knows a piece
// again only by its bytes, so a load keeps the form in which it began, whatever has been widened or upgraded since.
type form struct {
	// AsText has a bit for each leaf column of Parquet whose values are spelt out, in hexadecimal.
	AsText string `json:"as_text,omitempty"`
	// WithEmptyRows is how many first pieces of CSV were sent by 52f489f5, which kept rows without a value.
	WithEmptyRows uint64 `json:"with_empty_rows,omitempty"`
}

// settleForm takes the form of the load that began the series, if there is one.
func (w *watch) settleForm(ctx context.Context) error {
	w.now.Form = w.in.form()
	for _, began := range []visit{w.origin.visit, w.path.visit} {
		switch {
		case began.Producer != w.now.Producer:
		case began.Form != form{}:
			w.now.Form = began.Form
			return nil
		case began.Look != "" || w.in.csv == nil:
			return nil
		default:
			for pieces := &w.now.Form.WithEmptyRows; ; *pieces++ {
				if landed, err := w.Client.HasLanded(ctx, w.Table, began.Producer, *pieces+1); !landed || err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// form is that of an input which has begun to make batches, and was given no other.
func (in *input) form() form {
	if in.parquet == nil {
		return form{}
	}
	var bits big.Int
	for i, c := range leavesOf(in.parquet.columns) {
		if *c.asText {
			bits.SetBit(&bits, i, 1)
		}
	}
	return form{AsText: bits.Text(16)}
}

// setForm must come before the first batch.
func (in *input) setForm(f form) {
	if in.csv != nil {
		in.csv.withEmptyRows = f.WithEmptyRows
	}
	if bits, ok := new(big.Int).SetString(f.AsText, 16); ok && in.parquet != nil {
		for i, c := range leavesOf(in.parquet.columns) {
			c.asText = new(bits.Bit(i) == 1 || c.native == nil)
		}
	}
}

func leavesOf(columns []parquetColumn) (leaves []*parquetColumn) {
	for i := range columns {
		if c := &columns[i]; c.fields == nil {
			leaves = append(leaves, c)
		} else {
			leaves = append(leaves, leavesOf(c.fields)...)
		}
	}
	return leaves
}

// reopen returns a second reader of a file, from its start.
func (r *run) reopen(original *input) (*input, error) {
	in, err := r.open(original.name)
	if err != nil {
		return nil, err
	}
	if err := in.fillPartitions(r.table); err != nil {
		return nil, errors.Join(err, in.close())
	}
	return in, nil
}
