package httpapi

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// write is the main path: screen, read, admit, parse, and wait for the version.
func (h *handler) write(w http.ResponseWriter, r *http.Request) error {
	if _, err := tableName(r); err != nil {
		return err
	}
	name, err := h.scopedName(r)
	if err != nil {
		return err
	}
	form, err := h.formOf(r)
	if err != nil {
		return err
	}
	if err := h.Writes.Ready(); err != nil {
		return err
	}
	if err := h.Account.Screen(clientOf(r)); err != nil {
		return err
	}
	var b body
	defer b.drop()
	if err := h.receive(w, r, &b, h.MaxBody, func(size int64) error { return h.wouldAdmit(clientOf(r), size) }); err != nil {
		return err
	}
	// Its charge goes on standing for the file that is made from the body.
	charge := &admission.Write{Hold: limit.Hold{Client: clientOf(r)}}
	defer h.Account.Release(charge, false)
	if err := h.admit(r.Context(), charge, &b, form.inflate); err != nil {
		return err
	}
	return h.land(w, r, form, &b, name, charge)
}

// admit makes a body that has arrived a write in progress.
func (h *handler) admit(ctx context.Context, charge *admission.Write, b *body, compression inflater) error {
	if err := h.Account.Admit(charge, int64(cap(b.bytes))); err != nil {
		return err
	}
	if compression != nil {
		if err := h.inflate(ctx, charge, b, compression); err != nil {
			return err
		}
	}
	if err := h.Account.Begin(ctx, charge); err != nil {
		return err
	}
	return h.Writes.Ready()
}

// maxParses bounds how often a write is parsed again because its table was altered on the way.
const maxParses = 8

// land parses a write, and waits for its version.
func (h *handler) land(w http.ResponseWriter, r *http.Request, form form, b *body, name table.Name, charge *admission.Write) error {
	tbl, digest := r.PathValue("table"), digestOf(b.bytes)
	ctx, err := h.meantFor(r)
	if err != nil {
		digest.wait() // It reads the body.
		return err
	}
	for acceptedFor, parses := table.ID(0), 1; ; parses++ {
		prepared, err := h.Writes.Prepare(ctx, tbl, func(root table.Root) (rows.File, error) {
			return h.parse(r.Context(), charge.Client, form, &root, b.bytes)
		})
		prepared.Name, prepared.Digest = name, digest.wait()
		switch {
		case errors.Is(err, write.ErrOtherGeneration):
			tried := table.StartOf(ctx)
			if ctx, err = h.meantAnew(r, tried, prepared.Table); err != nil {
				return err
			}
			if table.StartOf(ctx) == tried {
				return h.settle(w, r, form, prepared, tried.Table)
			}
			continue
		case acceptedFor != 0 && prepared.Table != 0 && prepared.Table != acceptedFor:
			return table.ErrStale
		case err != nil && (!errors.Is(err, table.ErrInvalid) || prepared.Table == 0 || name == table.Name{}):
			return err
		}
		switch earlier, askErr := h.Writes.InFormerTables(ctx, prepared, r.Header.Get(generationHeader) == ""); {
		case len(earlier) > 0 && !earlier[0].Certain:
			return write.ErrWhichTable
		case len(earlier) > 0:
			return h.sendRepeat(w, r, form, prepared, earlier[0])
		case askErr != nil:
			return askErr
		case err != nil:
			return h.recall(w, r, form, prepared, err)
		}
		// A large body is not kept in memory just in case. Its client has to send it again instead.
		// But one with fields that have no column's name is overtaken by every added column, so it is kept.
		last := parses >= maxParses || len(b.bytes) > mediumBody && !prepared.OtherNames
		if last {
			b.drop()
		}
		// The token may have been revoked while the body came, or waited to be parsed.
		if err := h.stillValid(bearer(r)); err != nil {
			return err
		}
		landed, err := h.Writes.Append(prepared)
		if err == nil {
			h.Account.Release(charge, true)
		}
		if err == nil && !landed.Duplicate {
			h.Refusals.Diverted(charge.Client, prepared.Bad)
		}
		if err == nil && landed.Duplicate && (form.diverts || h.mayHaveRejects(ctx, prepared.Table)) { // Other rows may have been bad then.
			return h.sendRepeat(w, r, form, prepared, write.Earlier{Table: prepared.Table, TableName: tbl, Version: landed.Version})
		}
		if err == nil {
			sendReceipt(w, receipt{Receipt: landed, table: tbl}, form, prepared.File)
			return nil
		}
		if acceptedFor = prepared.Table; last || !errors.Is(err, table.ErrStale) {
			return table.AfterSubmitting(err)
		}
	}
}

// pendingDigest is a body's digest. That of a large body is worked out while the body is parsed.
type pendingDigest struct {
	value  uint64
	coming chan uint64
}

func digestOf(body []byte) pendingDigest {
	if len(body) <= 16*mediumBody {
		return pendingDigest{value: table.Digest(body)}
	}
	coming := make(chan uint64, 1)
	go func() { coming <- table.Digest(body) }()
	return pendingDigest{coming: coming}
}

func (d *pendingDigest) wait() uint64 {
	if d.coming != nil {
		d.value, d.coming = <-d.coming, nil
	}
	return d.value
}

// wouldAdmit spares an overloaded node from reading megabytes only to refuse them.
func (h *handler) wouldAdmit(c limit.Client, size int64) error {
	trial := &admission.Write{Hold: limit.Hold{Client: c}}
	defer h.Account.Release(trial, false)
	return cmp.Or(h.Writes.Ready(), h.Account.Admit(trial, size))
}

// parse makes a costly body wait its turn.
func (h *handler) parse(ctx context.Context, c limit.Client, f form, root *table.Root, body []byte) (rows.File, error) {
	// Arrow may claim any number of rows, and the product must not overflow.
	done, err := h.Account.Parse(ctx, c, len(body), min(f.rows(body), math.MaxInt32)*int64(root.Schema.Width()), f.expands)
	if err != nil {
		return rows.File{}, err
	}
	defer done()
	if !root.Intake.IsZero() { // This spares most writes an allocation.
		f.options = append(f.options, rows.WithIntake(root.Intake))
	}
	return f.parse(root.Schema, body, f.options...)
}

const maxNameSize, seriesHeader = 128, "Turntable-Series"

// scopedName returns the name of a request's write, as far as its token may choose it.
func (h *handler) scopedName(r *http.Request) (table.Name, error) {
	name, err := writeName(r.Header)
	if err != nil {
		return name, err
	}
	holder, err := h.Auth.Identify(bearer(r))
	if err != nil {
		return name, err
	}
	if r.Header[seriesHeader] != nil {
		name.Key = holder.Series(name.Key)
		return name, nil
	}
	return holder.Scope(name)
}

// writeName returns the name that the client gave its write, or the zero Name.
func writeName(header http.Header) (table.Name, error) {
	key, producer, sequence := header["Idempotency-Key"], header["Turntable-Producer"], header["Turntable-Sequence"]
	if series := header[seriesHeader]; series != nil {
		producer = slices.Concat(producer, series)
	}
	switch {
	case len(key)+len(producer)+len(sequence) == 0:
		return table.Name{}, nil
	case len(key) == 1 && len(producer)+len(sequence) == 0:
		return table.Name{Kind: table.ByKey, Key: key[0]}, checkPrintable("Idempotency-Key", key[0])
	case len(key) == 0 && len(producer) == 1 && len(sequence) == 1:
		n, err := strconv.ParseUint(sequence[0], 10, 63)
		if err != nil || n == 0 {
			return table.Name{}, table.Invalidf("Turntable-Sequence must be a whole number from 1 to %d", math.MaxInt64)
		}
		return table.Name{Kind: table.ByProducer, Key: producer[0], Sequence: n}, checkPrintable("Turntable-Producer or Turntable-Series", producer[0])
	}
	return table.Name{}, table.Invalidf("name a write with one Idempotency-Key, " +
		"or else with one Turntable-Producer and one Turntable-Sequence (Turntable-Series may stand for the producer)")
}

func checkPrintable(header, value string) error {
	if value == "" || len(value) > maxNameSize || strings.ContainsFunc(value, func(c rune) bool { return c < ' ' || c > '~' }) {
		return table.Invalidf("%s must be 1 to %d printable ASCII characters", header, maxNameSize)
	}
	return nil
}

// jsonHeader is shared by all receipts, to spare an allocation. Nothing may change it.
var jsonHeader = []string{jsonType}

// receipt says where a write is.
type receipt struct {
	table.Receipt
	table  string
	former bool // that table no longer has the name that the request gave
	// uncounted says that its version has left the history, and its counts with it.
	uncounted bool
}

// sendReceipt spells the JSON by hand, which is safe because a table's name needs no escaping.
func sendReceipt(w http.ResponseWriter, receipt receipt, form form, landed rows.File) {
	b := append(make([]byte, 0, 80+len(receipt.table)), `{"table":"`...)
	b = append(b, receipt.table...)
	b = strconv.AppendUint(append(b, `","version":`...), receipt.Version, 10)
	if receipt.uncounted {
		b = append(b, `,"uncounted":true`...)
	} else {
		b = strconv.AppendInt(append(b, `,"rows":`...), landed.Rows, 10)
	}
	if !receipt.uncounted && (form.diverts || landed.Rejects > 0) {
		b = strconv.AppendInt(append(b, `,"rejected":`...), landed.Rejects, 10)
	}
	b = strconv.AppendBool(append(b, `,"duplicate":`...), receipt.Duplicate)
	if receipt.former {
		b = append(b, `,"former":true`...)
	}
	w.Header()["Content-Type"] = jsonHeader
	_, _ = w.Write(append(b, "}\n"...)) // a client that has gone will ask again
}
