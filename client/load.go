package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
)

// This file has what `turntable load` keeps in the cluster.

// CreateInferred is CreateTable for types that nobody has chosen. Columns then lists them as Inferred.
func (c *Client) CreateInferred(ctx context.Context, name string, columns []Column) (Table, error) {
	t, err := callOnName[Table](ctx, c, http.MethodPut, tablePath(name), map[string]any{"columns": columns, "inferred": true})
	if Code(err) == "invalid_request" { // as from a node of an earlier release
		return c.CreateTable(ctx, name, columns)
	}
	return t, err
}

// LoadNote returns one of a table's notes, or nil. It fails with errors.ErrUnsupported at a node that keeps none.
func (c *Client) LoadNote(ctx context.Context, table, name string) (json.RawMessage, error) {
	answer, err := call[struct{ Note *json.RawMessage }](ctx, c, http.MethodGet, notePath(table, name), nil)
	if err != nil || answer.Note == nil {
		return nil, orUnsupported(err)
	}
	return *answer.Note, nil
}

// SetLoadNote replaces a note, or with nil removes it. It fails as LoadNote does.
func (c *Client) SetLoadNote(ctx context.Context, table, name string, value any) error {
	_, err := call[struct{}](ctx, c, http.MethodPut, notePath(table, name), map[string]any{"note": value})
	return orUnsupported(err)
}

// SeriesHasBegun reports whether a series' first write has landed. A node of an earlier release always says no.
func (c *Client) SeriesHasBegun(ctx context.Context, table, series string) (bool, error) {
	var answer struct{ Landed bool }
	header := http.Header{"Turntable-Series": {series}, "Turntable-Sequence": {"1"}}
	err := c.do(ctx, &request{method: http.MethodOptions, path: tablePath(table) + "/rows", header: header, into: &answer})
	return answer.Landed, err
}

func notePath(table, name string) string {
	return tablePath(table) + "/load-notes/" + url.PathEscape(name)
}

func orUnsupported(err error) error {
	if Code(err) == "not_found" || unsupported(err) {
		return fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
	}
	return err
}
