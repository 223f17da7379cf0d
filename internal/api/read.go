package api

import (
	"bufio"
	"net/http"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/internal/scan"
)

const versionHeader = "Turntable-Version"

func (h *handler) read(w http.ResponseWriter, r *http.Request) error {
	name, err := tableName(r)
	if err != nil {
		return err
	}
	p := parseParameters(r, "version", "after", "where", "columns", "limit")
	q := scanQuery(p)
	if p.err != nil {
		return p.err
	}
	if err := h.admitRead(r.Context()); err != nil {
		return err
	}
	defer h.leaveRead()
	result, err := h.Scanner.Open(r.Context(), name, q)
	if err != nil {
		return err
	}
	return h.send(r, newStream(w, ndjsonType, result.Version), func(out *bufio.Writer) error {
		var lines []byte
		for batch, err := range result.Batches(r.Context()) {
			if err != nil {
				return err
			}
			lines = batch.AppendNDJSON(lines[:0])
			if _, err := out.Write(lines); err != nil {
				return err
			}
		}
		return nil
	})
}

func newStream(w http.ResponseWriter, contentType string, version uint64) *stream {
	return &stream{w: w, headers: map[string]string{
		"Content-Type": contentType,
		versionHeader:  strconv.FormatUint(version, 10),
	}}
}

func scanQuery(p *parameters) scan.Query {
	q := scan.Query{After: p.after(), Where: p.values["where"], Limit: p.number("limit")}
	if version := p.number("version"); version >= 0 {
		q.Version = new(uint64(version))
	}
	if columns, given := p.text("columns"); given {
		q.Columns = strings.Split(columns, ",")
	}
	return q
}
