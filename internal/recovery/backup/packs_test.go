package backup

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// Nodes wait for the copies, and a busy cluster has tens of thousands of recent packs.
func TestOnlyPacksWithUnknownRowsAreSetAside(t *testing.T) {
	r := newRunning(t, openCatalog(t))
	r.append(0)
	r.checkpoint(0)
	r.swap()
	original := r.append(0)
	body, err := r.store.Get(t.Context(), original, 0, -1)
	must(t, err)
	must(t, r.store.Put(t.Context(), original+"-hedged", body))
	neverLanded := r.write(1)[0]
	r.crash()
	report := r.restore(beforeTheTable, true)
	r.hasAllBut(neverLanded)
	if copies := r.keys(table.SetAsidePrefix); !slices.Equal(copies, []string{report.SetAside + neverLanded}) {
		t.Errorf("it has set aside %v", copies)
	}
}

// A hedged upload leaves copies of one write, and clients may also send equal writes at the same moment. Before lanes, no pack has an index.
func TestEqualWritesAreNotTakenForCopiesOfOne(t *testing.T) {
	for name, c := range map[string]struct {
		packs  map[string]int // how many times each has the same row, by the end of its key
		landed int
		lost   bool
	}{
		"a copy":                        {map[string]int{"a-1": 1, "a-2": 1}, 1, false},
		"all have landed":               {map[string]int{"a-1": 2, "a-2": 1}, 3, false},
		"in one pack":                   {map[string]int{"a-1": 2}, 1, true},
		"by two nodes":                  {map[string]int{"a-1": 1, "b-1": 1}, 1, true},
		"in a table that has such ones": {map[string]int{"a-1": 1, "a-2": 1, "a-3": 1}, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, openCatalog(t))
			s.lose(s.keys("formats/")...)
			must(t, rollback.LeaveFormat(t.Context(), s.store, table.FormatLanes-1))
			b := s.backup()
			f, err := rows.FromNDJSON(s.snap.Root.Schema, []byte(`{"id":0}`))
			must(t, err)
			prefix := fmt.Sprint(table.PackPrefix, table.Position{Epoch: 1, Revision: 1}, "-")
			for end, n := range c.packs {
				must(t, s.store.Put(t.Context(), prefix+end, bytes.Repeat(f.Bytes, n)))
			}
			file := table.File{Object: prefix + "a-1", Length: int64(len(f.Bytes)), Checksum: table.Checksum(f.Bytes)}
			for range c.landed {
				s.land(table.Change{Kind: table.Append}, table.Write{Name: unusedName(), Digest: 7, Rows: 1, File: file})
			}
			if s.checkpoint(0); c.lost {
				s.refuses(b, "packs")
			} else {
				s.restore(b, false)
			}
		})
	}
}

// One node has uploaded the same row twice at one position. The store has lost the convoy between the two, so no replay reaches the second.
func TestAPacksIndexTellsAnEqualWriteFromACopy(t *testing.T) {
	for _, second := range []string{"first", "another"} {
		t.Run(second, func(t *testing.T) {
			s := newSite(t, openCatalog(t))
			b := s.backup()
			f, err := rows.FromNDJSON(s.snap.Root.Schema, []byte(`{"id":0}`))
			must(t, err)
			upload := func(counter int, convoy uint64, key string) table.Write {
				w := table.Write{
					Name: table.Name{Kind: table.ByKey, Key: key}, Attempt: table.Attempt{Origin: 1, Serial: convoy}, Rows: 1,
					File: table.File{Length: int64(len(f.Bytes)), Checksum: table.Checksum(f.Bytes)},
				}
				entry := commit.Entry{Write: w, Change: table.Change{Kind: table.Append}}
				cursor := table.Cursor{Lane: table.Lane{Revision: 1}, Convoy: convoy}
				index := table.MarshalIndex([]table.Convoy{{Table: scans, Cursor: cursor, Entries: [][]byte{entry.Describe(1)}, Offsets: []int64{0}}})
				w.File.Object, w.File.Offset = fmt.Sprint(table.PackPrefix, table.Position{Epoch: 1, Revision: 1}, "-a-", counter), int64(len(index))
				must(t, s.store.Put(t.Context(), w.File.Object, slices.Concat(index, f.Bytes)))
				return w
			}
			s.land(table.Change{Kind: table.Append}, upload(1, 1, "first"))
			if s.checkpoint(0); second == "first" {
				upload(2, 1, second)
				s.restore(b, false)
				return
			}
			upload(3, 3, second)
			s.refuses(b, "packs")
		})
	}
}

// One node has uploaded the same row twice at one position, outside a lane. Only the first write is restored.
func TestAHedgedUploadOfAClusterWithoutALogYetIsNoLoss(t *testing.T) {
	s := newSite(t, openCatalog(t))
	pack := s.write(1)[0]
	body, err := s.store.Get(t.Context(), pack, 0, -1)
	must(t, err)
	must(t, s.store.Put(t.Context(), pack+"0", body))
	b := s.backup()
	b.Position.Revision = 0
	s.restore(b, false)
	s.hasAllBut()
}

func TestAWriteThatNoIndexNamesIsNotTakenForACopy(t *testing.T) {
	for name, archived := range map[string]bool{"the first is archived": true, "the first is in the tail": false} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, openCatalog(t))
			b := s.backup()
			// The nodes went on, and the store has lost their logs. So the restore counts rows.
			b.SettingsRevision = 1
			later := table.Position{Epoch: 1, Revision: 9}
			must(t, rollback.Leave(t.Context(), s.store, rollback.Marker{Cluster: "c", Position: later, Count: 1, Logged: later}))
			f, err := rows.FromNDJSON(s.snap.Root.Schema, []byte(`{"id":0}`))
			must(t, err)
			prefix := fmt.Sprint(table.PackPrefix, table.Position{Epoch: 1, Revision: 1}, "-a-")
			must(t, s.store.Put(t.Context(), prefix+"1", f.Bytes))
			file := table.File{Object: prefix + "1", Length: int64(len(f.Bytes)), Checksum: table.Checksum(f.Bytes)}
			s.land(table.Change{Kind: table.Append}, table.Write{Name: unusedName(), Rows: 1, File: file})
			if archived {
				s.checkpoint(0)
			} else {
				b.Tables[0] = s.snap
			}
			must(t, s.store.Put(t.Context(), prefix+"2", f.Bytes))
			s.refuses(b, "packs that may be newer")
		})
	}
}
