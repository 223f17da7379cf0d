package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// This file answers the writes that have landed before. write/repeats.go says how they are found.

// meantFor adds the generation that a write names, if any, to its table.Start.
func (h *handler) meantFor(in *incoming) (context.Context, error) {
	if in.generation == "" {
		return in.ctx, nil
	}
	generation, err := scan.ParseGeneration(in.generation)
	start := table.StartOf(in.ctx)
	start.Table, start.Generation = generation.Table, h.renewed(generation, false).Number
	return table.WithStart(in.ctx, start), err
}

// checkAfter refuses a request for what follows a version, if that may be a version of another table than the one found.
func (h *handler) checkAfter(ctx context.Context, r *http.Request, after uint64, found scan.Generation) error {
	if after == 0 || r.Header.Get(generationHeader) != "" {
		return nil
	}
	return h.Writes.CheckOnlyTable(ctx, r.PathValue("table"), found.Table, found.Number)
}

// meantAnew is meantFor after a look at the catalog, for a write that has found its generation over in the table that has its name.
func (h *handler) meantAnew(in *incoming, tried table.Start, found table.ID) (context.Context, error) {
	if found == tried.Table {
		if err := h.readRenewal(in.ctx, found); err != nil {
			return nil, err
		}
	}
	return h.meantFor(in)
}

// settle answers a write whose generation is over. It cannot land, but may have.
func (h *handler) settle(in *incoming, meant table.ID) error {
	if in.name == (table.Name{}) {
		return scan.ErrAltered
	}
	earlier, err := h.Writes.Settle(in.ctx, in.prepared, meant)
	if err != nil || earlier.Version == 0 {
		return cmp.Or(err, scan.ErrAltered)
	}
	return h.countRepeat(in, earlier)
}

// recall answers a named write whose rows do not fit the table. They may have fitted
// when it was first sent, and then it is a duplicate.
func (h *handler) recall(in *incoming, misfit error) error {
	version, err := h.Writes.Recall(in.prepared)
	if err != nil || version == 0 {
		return cmp.Or(err, misfit)
	}
	return h.countRepeat(in, write.Earlier{Table: in.prepared.Table, TableName: in.prepared.TableName, Version: version})
}

// mayHaveRejects spares most repeats a look at the history.
func (h *handler) mayHaveRejects(ctx context.Context, id table.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	snap, err := h.Catalog.ReadID(ctx, id, noTail)
	return err != nil || snap.Head.Rejects.Received > 0
}

// countRepeat gives a write the receipt and the counts of its first landing, which only the history knows.
func (h *handler) countRepeat(in *incoming, earlier write.Earlier) error {
	repeat := &in.prepared
	release, err := h.reads.TakeFor(in.ctx, in.charge.Client, 1)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithTimeout(in.ctx, catalogWait)
	defer cancel()
	snap, err := h.Catalog.ReadID(ctx, earlier.Table, earlier.Version-1)
	if errors.Is(err, table.ErrNotFound) {
		return table.ErrStale
	} else if err != nil {
		return err
	}
	answer := receipt{table: earlier.TableName, Receipt: table.Receipt{Version: earlier.Version, Duplicate: true}, former: earlier.Table != repeat.Table}
	for record, err := range h.Archive.History(in.ctx, snap, earlier.Version-1) {
		if errors.Is(err, table.ErrExpired) {
			// It has landed all the same. If every row fits now, and none has ever been diverted, they all fitted then.
			answer.uncounted = repeat.Rows == 0 || repeat.Rejects > 0 || snap.Head.Rejects.Received > 0
			break
		} else if err != nil {
			return err
		}
		if i := slices.IndexFunc(record.Writes, func(w table.Write) bool { return w.Name == repeat.Name }); i >= 0 {
			repeat.Rows, repeat.Rejects = record.Writes[i].Rows, record.Writes[i].Rejects
		}
		break
	}
	in.receipt = answer
	return nil
}
