package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
)

// This file has what `turntable load` keeps in the cluster.

// CreateInferred is CreateTable for types that nobody has chosen. Columns then lists them as Inferred.
func (c *Client) CreateInferred(ctx context.Context, name string, columns []Column) (Table, error) {
	return callOnName[Table](ctx, c, http.MethodPut, tablePath(name), map[string]any{"columns": columns, "inferred": true})
}

// LoadNote returns one of a table's notes, or nil.
func (c *Client) LoadNote(ctx context.Context, table, name string) (json.RawMessage, error) {
	answer, err := call[struct{ Note *json.RawMessage }](ctx, c, http.MethodGet, notePath(table, name), nil)
	if err != nil || answer.Note == nil {
		return nil, err
	}
	return *answer.Note, nil
}

// SetLoadNote replaces a note, or with nil removes it.
func (c *Client) SetLoadNote(ctx context.Context, table, name string, value any) error {
	_, err := call[struct{}](ctx, c, http.MethodPut, notePath(table, name), map[string]any{"note": value})
	return err
}

// SeriesHasBegun reports whether a series' first write has landed.
func (c *Client) SeriesHasBegun(ctx context.Context, table, series string) (bool, error) {
	return c.HasLanded(ctx, table, series, 1)
}

// HasLanded reports whether one write of a series has landed.
func (c *Client) HasLanded(ctx context.Context, table, series string, sequence uint64) (bool, error) {
	var answer struct{ Landed bool }
	header := http.Header{"Turntable-Series": {series}, "Turntable-Sequence": {strconv.FormatUint(sequence, 10)}}
	err := c.do(ctx, &request{method: http.MethodOptions, path: tablePath(table) + "/rows", header: header, into: &answer})
	return answer.Landed, err
}

func notePath(table, name string) string {
	return tablePath(table) + "/load-notes/" + url.PathEscape(name)
}
