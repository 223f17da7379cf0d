package client

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// The calls in this file take a Table as Client.Table described it, and apply to that table and
// no other. So a retry can't drop a table, or a column, that has taken the name in the meantime.
// If the table has been altered since, even by an earlier attempt whose answer was lost, the
// error's Code is table_altered or table_not_found. Once a call has had a node's answer, no earlier attempt
// at an alteration of that table lands. An error that leaves this open is an ErrChangeUnknown.

const generationHeader = "Turntable-Generation"

// generationOf asks for the table's present generation if t has none.
func (c *Client) generationOf(ctx context.Context, t Table) (_ string, err error) {
	if t.Generation == "" {
		t, err = c.Table(ctx, t.Name)
	}
	return t.Generation, err
}

// settleName turns away the earlier changes about a name, for a call that would fail without having sent any. Renaming a table to its own name changes nothing.
func (c *Client) settleName(ctx context.Context, name string) error {
	_, err := callOnName[Table](ctx, c, http.MethodPatch, tablePath(name), map[string]string{"name": name})
	if Code(err) == "table_not_found" {
		return nil
	}
	return err
}

func (c *Client) alter(ctx context.Context, t Table, method, path string, in any) (Table, error) {
	generation, err := c.generationOf(ctx, t)
	if Code(err) == "table_not_found" {
		if err = c.settleName(ctx, t.Name); err == nil {
			generation, err = c.generationOf(ctx, t)
		}
	}
	if err != nil {
		return Table{}, err
	}
	out, _, err := c.alterGeneration(ctx, generation, method, tablePath(t.Name)+path, in)
	return out, err
}

// alterGeneration starts anew if another request about the table has overtaken it. The generation keeps it from landing twice.
func (c *Client) alterGeneration(ctx context.Context, generation, method, path string, in any) (out Table, mayHaveLanded bool, err error) {
	began := time.Now()
	for range c.restarts {
		r := &request{method: method, path: path, header: http.Header{generationHeader: {generation}}, into: &out, mayLand: mayHaveLanded}
		err = c.startChange(ctx, began, r, in)
		if mayHaveLanded = r.mayLand; Code(err) != "overtaken" {
			return out, mayHaveLanded, err
		}
	}
	return out, mayHaveLanded, changeOutcome(errKeptChanging, mayHaveLanded)
}

// alterAsItIs is alter for a change that suits the table whatever else has been done to it. It starts
// anew if another change has come first, unless an attempt may have landed or the table has been replaced.
func (c *Client) alterAsItIs(ctx context.Context, table, method, path string, in any) (out Table, err error) {
	var first string
	for range c.restarts {
		t, lookupErr := c.Table(ctx, table)
		id, _, _ := strings.Cut(t.Generation, ".")
		if first = cmp.Or(first, id); lookupErr != nil || id != first {
			return Table{}, cmp.Or(lookupErr, err)
		}
		var mayHaveLanded bool
		if out, mayHaveLanded, err = c.alterGeneration(ctx, t.Generation, method, tablePath(table)+path, in); Code(err) != "table_altered" || mayHaveLanded {
			return out, err
		}
	}
	return out, errKeptChanging
}

// columnPath escapes dots too, because a column may be called "..".
func columnPath(name string) string {
	return "/columns/" + strings.ReplaceAll(url.PathEscape(name), ".", "%2E")
}

// DropTable drops a table. UndropTable can bring it back until it has been erased.
func (c *Client) DropTable(ctx context.Context, t Table) error {
	_, err := c.alter(ctx, t, http.MethodDelete, "", nil)
	return err
}

// DroppedTables describes the dropped tables that can still be brought back, in order of name and then of creation.
func (c *Client) DroppedTables(ctx context.Context) ([]Table, error) {
	list, err := call[struct{ Tables []Table }](ctx, c, http.MethodGet, "/v1/tables?dropped=true", nil)
	return list.Tables, err
}

// UndropTable brings back one of DroppedTables under a name, or if that is empty under the one that it had.
func (c *Client) UndropTable(ctx context.Context, t Table, name string) (Table, error) {
	return c.alter(ctx, t, http.MethodPost, "/undrop", map[string]string{"name": name})
}

// RenameTable renames a table, with its rows, history and dedup index.
func (c *Client) RenameTable(ctx context.Context, t Table, name string) (Table, error) {
	return c.alter(ctx, t, http.MethodPatch, "", map[string]string{"name": name})
}

// RenameColumn renames a column. Writes may go on using the old name, until another column takes it.
func (c *Client) RenameColumn(ctx context.Context, t Table, column, name string) (Table, error) {
	return c.alter(ctx, t, http.MethodPatch, columnPath(column), map[string]string{"name": name})
}

// WidenColumn makes an int a long, a float a double, or gives a decimal more digits or a struct more fields.
func (c *Client) WidenColumn(ctx context.Context, t Table, column, columnType string) (Table, error) {
	return c.alter(ctx, t, http.MethodPatch, columnPath(column), map[string]string{"type": columnType})
}

// SetUnit sets a column's Unit. An empty one has numbers refused again.
func (c *Client) SetUnit(ctx context.Context, t Table, column, unit string) (Table, error) {
	return c.alter(ctx, t, http.MethodPatch, columnPath(column), map[string]string{"unit": unit})
}

// SetRescue makes an optional json column take each row's fields that are no column. An empty name turns that off.
func (c *Client) SetRescue(ctx context.Context, t Table, column string) (Table, error) {
	var name *string
	if column != "" {
		name = &column
	}
	return c.alter(ctx, t, http.MethodPatch, "", map[string]*string{"rescue": name})
}

// Publishing has an Iceberg snapshot published that often while a table changes, and kept that long. Both are times such as 1m or 7d.
type Publishing struct {
	Every string `json:"every"`
	Keep  string `json:"keep"`
	// Location is the folder in the bucket that engines can read without a node. The cluster chooses it.
	Location string `json:"location,omitempty"`
	// Failure says why publishing keeps failing, so that engines there read old rows. Only Client.Table sets it.
	Failure string `json:"failure,omitempty"`
}

// SetPublishing sets that rule. nil turns it off, which deletes what was published.
func (c *Client) SetPublishing(ctx context.Context, t Table, rule *Publishing) (Table, error) {
	if rule != nil {
		rule = &Publishing{Every: rule.Every, Keep: rule.Keep}
	}
	return c.alter(ctx, t, http.MethodPatch, "", map[string]*Publishing{"publish": rule})
}

// SetSortOrder has engines read sorted copies of a table's larger files. A term is a column, or one such as "day(scanned_at)". None turns that off.
func (c *Client) SetSortOrder(ctx context.Context, t Table, terms ...string) (Table, error) {
	return c.alter(ctx, t, http.MethodPatch, "", map[string][]string{"sort_by": terms})
}

// DropColumn drops a column from every version. It can't be undone.
// If its values may also be in the table's rejects or rescue column, the error's Code is copies_remain.
func (c *Client) DropColumn(ctx context.Context, t Table, column string) error {
	_, err := c.alter(ctx, t, http.MethodDelete, columnPath(column), nil)
	return err
}

// DropColumnKeepingCopies is DropColumn for a caller who lets those stay.
func (c *Client) DropColumnKeepingCopies(ctx context.Context, t Table, column string) error {
	_, err := c.alter(ctx, t, http.MethodDelete, columnPath(column)+"?keep_copies=true", nil)
	return err
}
