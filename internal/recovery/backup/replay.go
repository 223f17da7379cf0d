package backup

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/recovery/replay"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// A foreseen version (table/lane.go) is acknowledged before the version log has it, so a restore makes it again from its pack.
// It starts only from the furthest record that it has. From an earlier one it could pass an anchor by, and make other versions than clients were told of.

// foreseen returns the versions that follow the furthest of a table's states, which are in that order. They have no tickets yet.
func (r *roller) foreseen(ctx context.Context, s *stock, states []*state) ([]table.Record, error) {
	i := slices.IndexFunc(states, func(from *state) bool { return s.headRecord(from) != nil || from.head().Version == 0 })
	if i < 0 || len(r.scanned.convoys[s.id]) == 0 {
		return nil, nil
	}
	from, furthest := s.headRecord(states[i]), states[0].head()
	if from == nil {
		var err error
		if from, err = r.firstRecord(ctx, s.id); from == nil {
			return nil, err
		}
	}
	lastRestore := max(r.sources.newest().RestoredIn, restoredIn(furthest.Ticket.Incarnation), states[0].logged.restoredIn)
	next, err := replay.Next(ctx, r.archive, from, r.sources.knownUntil(), r.scanned.convoysSince(s.id, lastRestore))
	if len(next) == 0 || err != nil {
		return nil, err
	}
	t, err := s.tableAt(states[i])
	if err != nil {
		return nil, err
	}
	t.Epoch = r.sources.knownUntil()
	versions, err := replay.Versions(ctx, r.store, r.archive, commit.Replay{Table: &t.Snapshot, Convoys: next, Restoring: true})
	records := table.RecordsOf(versions)
	if from.Head() == furthest {
		return records, err
	}
	// A manifest has gone beyond the log, which happens in a gap. The replay counts if it has come the same way.
	if at := slices.IndexFunc(records, func(r table.Record) bool { return sameVersion(r.Head(), furthest) }); at >= 0 {
		for i := at + 1; i < len(records); i++ { // The manifest may have a delete where the replay has its placeholder.
			records[i].Follow(furthest)
			furthest = records[i].Head()
		}
		return records[at+1:], err
	}
	return nil, err
}

// firstRecord returns catalog.Client.FirstRecord from the note of a table's creation, or nil if that has none.
func (r *roller) firstRecord(ctx context.Context, id table.ID) (first *table.Record, _ error) {
	for _, note := range r.created[id] {
		log, err := archive.ReadLog(ctx, r.store, note.Key, 0, note.Size)
		if err != nil {
			return nil, err
		}
		for _, e := range log.Entries {
			record, err := table.Unmarshal(e.Record, table.RecordFromProto)
			if later := first == nil || first.Cursor.Compare(record.Cursor) < 0; e.Record != nil && err == nil && later {
				first = &record
			}
		}
	}
	return first, nil
}

// sameVersion passes over the tickets, in which a replay differs.
func sameVersion(a, b table.Head) bool {
	return a.Version == b.Version && a.Time == b.Time && a.NextRow == b.NextRow
}

func (s *state) head() table.Head {
	if r := s.lastRecord(); r != nil {
		return r.Head()
	}
	return s.manifest.Head
}

func (s *state) lastRecord() *table.Record {
	for _, records := range [][]table.Record{s.logged.records, s.tail} {
		if n := len(records); n > 0 {
			return &records[n-1]
		}
	}
	return nil
}

// headRecord returns nil for a manifest whose last version is not in the log. The history's copy has no cursor.
func (s *stock) headRecord(of *state) *table.Record {
	if r := of.lastRecord(); r != nil {
		return r
	}
	if found := s.log.find(of.manifest.Head); found != nil {
		return &found[0]
	}
	return nil
}

// addForeseen gives t those versions, if they follow its head. unknown is why no more could be made.
func (r *roller) addForeseen(t *rolled, records []table.Record, unknown error) error {
	t.Tail = slices.Clip(t.Tail)
	for _, record := range records {
		if record.Ticket, record.Epoch = replayTicket(t.Head.Ticket, record.Cursor.Lane), r.epoch; !follows(&record, t.Head) {
			t.lose("the writes after version %d are only in packs, and do not follow it", t.reached)
			break
		}
		t.Tail, t.replayed = append(t.Tail, record), append(t.replayed, record)
		t.Head, t.reached, t.progress = record.Head(), record.Version, progress{restoredIn(record.Ticket.Incarnation), record.Version}
	}
	if archive.IsDamage(unknown) {
		t.lose("the writes after version %d are only in packs, and can't be replayed: %v", t.reached, unknown)
		return nil
	}
	return unknown
}

// replayTicket has the last incarnation of the lane's history, which no node gets to. The restore's own would say that no client was told of the version.
func replayTicket(parent table.Ticket, lane table.Lane) table.Ticket {
	restored := max(lane.RestoredIn, restoredIn(parent.Incarnation))
	return table.Ticket{Counter: parent.Counter, Incarnation: table.Incarnation(restored+1)*incarnationsPerEpoch - 1}
}

func replayedByRestore(r *table.Record) bool {
	return r.Node == table.Replayer && r.Ticket == replayTicket(r.Ticket, table.Lane{})
}

// secureReplayed is for pack stores. See replay.Secure.
func (r *roller) secureReplayed(ctx context.Context, all []restored) error {
	var records []table.Record
	for _, result := range all {
		if t := result.table; t != nil && !t.needsRepair { // A repair takes the rows out of their packs.
			records = append(records, t.replayed...)
		}
	}
	return replay.Secure(ctx, r.store, records)
}
