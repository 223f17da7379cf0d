package maintain

import (
	"bytes"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

func TestALostRecordsConvoyOutlivesItsPack(t *testing.T) {
	s, ctx := newStuck(t), t.Context()
	convoy := func(id table.ID, start int64, rows string) table.Convoy {
		file := table.File{Length: int64(len(rows)), Checksum: table.Checksum([]byte(rows))}
		w := table.Write{Name: table.Name{Kind: table.ByKey, Key: rows}, Attempt: table.Attempt{Origin: 1, Serial: 1}, Rows: 1, File: file}
		entry := commit.Entry{Write: w, Change: table.Change{Kind: table.Append}}
		return table.Convoy{Table: id, Cursor: table.Cursor{Lane: table.Lane{Revision: 1}, Convoy: 1}, Entries: [][]byte{entry.Describe(1)}, Offsets: []int64{0}, Start: start}
	}
	convoys := []table.Convoy{convoy(s.snap.ID+1, 0, "SECRET"), convoy(s.snap.ID, 6, "own")}
	pack := table.PackPrefix + "00000001/000000000001-node-2" + table.TagOf(convoys)
	key := table.SalvagedConvoysKey(pack, s.snap.ID)
	s.check(s.Put(ctx, pack, append(table.MarshalIndex(convoys), "SECRETown"...)))
	collect := func(isLost bool) (kept bool) {
		for range 3 {
			r := s.collector.newReach(ctx, 1+2*s.overdue())
			if isLost {
				_, err := s.collector.reachAllUntil(ctx, s.snap.ID, 1, r)
				s.check(err)
			}
			s.sweep(mark[map[string]bool]{epoch: r.epoch, saw: r.keys})
		}
		_, err := s.store.Get(ctx, pack, 0, -1)
		return err == nil
	}

	if s.refuse = true; !collect(true) {
		t.Fatal("the pack has gone, although nothing could be copied")
	}
	if s.refuse = false; collect(true) {
		t.Fatal("the pack is still there")
	}
	body, err := s.Get(ctx, key, 0, -1)
	s.check(err)
	salvaged, err := table.ParseSalvagedConvoys(key, body)
	if err != nil || len(salvaged) != 1 || bytes.Contains(body, []byte("SECRET")) || !table.IsMaintenanceKey(key) {
		t.Fatalf("%s has %+v, %v", key, salvaged, err)
	}
	if rows, err := s.collector.Archive.ReadWrite(ctx, commit.FilesOf(&salvaged[0])[0]); err != nil || string(rows) != "own" {
		t.Errorf("its write reads as %q, %v", rows, err)
	}
	if collect(false); slices.Contains(s.copies(), key) {
		t.Error("it has stayed, although the table can be read again")
	}
}
