package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	maxPage = 10_000
	// maxLists bounds the lists of tables under way. Each holds the columns of hundreds while its client reads.
	maxLists = 8
	// maxAfterBytes is longer than any table's name.
	maxAfterBytes = 1024
)

// page returns the parameters of a list. The limit is negative if there is none.
func (p *parameters) page() (after string, limit int64, isPaged bool) {
	after, hasAfter := p.text("after")
	if limit = p.number("limit"); p.err == nil && (limit == 0 || limit > maxPage) {
		p.err = table.Invalidf("limit must be from 1 to %d", maxPage)
	} else if len(after) > maxAfterBytes {
		p.fail("after must be a name, or the start of one")
	}
	return after, limit, hasAfter || limit > 0
}

// listTables shows the tables that the token may read.
func (h *handler) listTables(w http.ResponseWriter, r *http.Request) error {
	p := parseParameters(r)
	after, limit, isPaged := p.page()
	switch dropped := p.flag("dropped"); {
	case p.err != nil:
		return p.err
	case dropped && isPaged:
		return table.Invalidf("the list of dropped tables has no pages, since their names may repeat")
	case dropped:
		return h.listDropped(w, r)
	}
	named, next, err := h.readableNames(r, after, int(max(limit, 0)))
	if err != nil {
		return err
	}
	ctx, s := newStream(w, r)
	release, err := h.lists.Take(ctx, 1)
	if err != nil {
		return err
	}
	defer release()
	s.contentType = jsonType
	return h.send(ctx, s, func(out *bufio.Writer) error { return h.writeList(ctx, out, r, named, next) })
}

// readableNames returns a page, and the after of the next one if there is any. A limit of 0 means all.
// It tells nothing of the tables that the token may not read, so it reads on until the page is full.
func (h *handler) readableNames(r *http.Request, after string, limit int) (page []catalog.Named, next string, _ error) {
	ctx, cancel := context.WithTimeout(r.Context(), catalogWait)
	defer cancel()
	asked := 0
	if limit > 0 {
		asked = limit + 1
	}
	for ; ; asked *= 8 {
		named, err := h.Catalog.NamesAfter(ctx, after, asked)
		if err != nil {
			return nil, "", err
		}
		isAll := asked == 0 || len(named) < asked
		if page, err = readable(h, r, named, func(t catalog.Named) string { return t.Name }); err != nil {
			return nil, "", err
		}
		if limit > 0 && len(page) > limit {
			return page[:limit], page[limit-1].Name, nil
		} else if isAll {
			return page, "", nil
		}
	}
}

// readable keeps the tables that the token may read. It fails if the node can't tell, since a list must not lack any in silence.
func readable[T any](h *handler, r *http.Request, tables []T, name func(T) string) (_ []T, failure error) {
	token := bearer(r)
	tables = slices.DeleteFunc(tables, func(t T) bool {
		err := h.Auth.Authorize(token, auth.Read, name(t))
		if err != nil && !errors.Is(err, auth.ErrForbidden) {
			failure = err
		}
		return err != nil
	})
	return tables, failure
}

func rootName(snap table.Snapshot) string { return snap.Root.Name }

func (h *handler) writeList(ctx context.Context, out *bufio.Writer, r *http.Request, named []catalog.Named, next string) (err error) {
	put := func(before string, v any) {
		_, err = fmt.Fprintf(out, "%s%s", before, bytes.TrimSpace(marshalLine(v))) // After one failure, out fails every write.
	}
	var unreadable []table.ID
	separator := ""
	_, _ = out.WriteString(`{"tables":[`)
	for snaps, failure := range h.Catalog.Describe(ctx, named) {
		if lacking, ok := errors.AsType[*catalog.UnreadableTables](failure); ok {
			unreadable = append(unreadable, lacking.IDs...)
		} else if failure != nil {
			return failure
		}
		if snaps, failure = readable(h, r, snaps, rootName); failure != nil { // Some may have been renamed.
			return failure
		}
		for _, snap := range snaps {
			put(separator, h.describe(snap))
			separator = ","
		}
		if err != nil {
			return err
		}
	}
	_, _ = out.WriteString("]")
	if unreadable != nil {
		put(`,"unreadable":`, unreadable)
	}
	if next != "" {
		put(`,"next":`, next)
	}
	_, err = out.WriteString("}\n")
	return err
}

func (h *handler) listDropped(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), catalogWait)
	defer cancel()
	snaps, err := h.Catalog.DroppedTables(ctx)
	answer := map[string]any{}
	if lacking, ok := errors.AsType[*catalog.UnreadableTables](err); ok {
		answer["unreadable"] = lacking.IDs
	} else if err != nil {
		return err
	}
	if snaps, err = readable(h, r, snaps, rootName); err != nil {
		return err
	}
	tables, namesakes := []description{}, map[string][]table.Snapshot{}
	for _, snap := range snaps {
		tables = append(tables, h.describe(snap))
		namesakes[snap.Root.Name] = append(namesakes[snap.Root.Name], snap)
	}
	last := map[string]bool{} // by generation
	for _, dropped := range namesakes {
		if snap, err := h.lastOf(ctx, dropped); err == nil {
			last[h.describe(snap).Generation] = true
		} else if !errors.Is(err, table.ErrInvalid) {
			return err
		}
	}
	for i := range tables {
		tables[i].DroppedLast = last[tables[i].Generation]
	}
	answer["tables"] = tables
	sendJSON(w, http.StatusOK, jsonType, answer)
	return nil
}
