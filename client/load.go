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
	answer, err := c.askOfWrite(ctx, table, series, sequence)
	return answer.Landed, err
}

// IsKept is HasLanded, but false for a write that keeps its name although the cluster has lost some or all of it.
func (c *Client) IsKept(ctx context.Context, table, series string, sequence uint64) (bool, error) {
	answer, err := c.askOfWrite(ctx, table, series, sequence)
	return answer.Landed && !answer.Lost, err
}

func (c *Client) askOfWrite(ctx context.Context, table, series string, sequence uint64) (answer struct{ Landed, Lost bool }, _ error) {
	header := http.Header{"Turntable-Series": {series}, "Turntable-Sequence": {strconv.FormatUint(sequence, 10)}}
	err := c.do(ctx, &request{method: http.MethodOptions, path: tablePath(table) + "/rows", header: header, into: &answer})
	return answer, err
}

func notePath(table, name string) string {
	return tablePath(table) + "/load-notes/" + url.PathEscape(name)
}
