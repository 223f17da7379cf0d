package maintain

import (
	"context"
	"errors"
	"iter"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/store/packs"
	"github.com/turntable-db/turntable/internal/table"
)

// stuck is a tail of two writes that gets no checkpoint. Their pack has another table's values between them.
type stuck struct {
	*aging
	store.Store
	collector *collector
	files     []table.File
	refuse    bool // PUTs
}

const sharedPack, sharedBody = table.PackPrefix + "00000001/000000000001-node-1_9.7", "firstSECRETsecond"

func newStuck(t *testing.T) *stuck {
	s := &stuck{aging: newAging(t)}
	s.Store = packs.New(packs.Config{Main: &s.store}).Over(&s.store)
	s.check(s.Put(t.Context(), sharedPack, []byte(sharedBody)))
	for _, at := range [][2]int64{{0, 5}, {11, 17}} {
		s.files = append(s.files, table.File{Object: sharedPack, Offset: at[0], Length: at[1] - at[0], Checksum: table.Checksum([]byte(sharedBody[at[0]:at[1]]))})
		s.land(table.Change{Kind: table.Append}, table.Write{Rows: 1, File: s.files[len(s.files)-1]})
	}
	s.collector = newCollector(New(Config{Node: s, Catalog: s.aging, Store: s, Archive: archive.New(s)}))
	return s
}

func (*stuck) Standing() (*member.View, table.Incarnation, bool) {
	return &member.View{Format: table.NewestFormat()}, 1, true
}

func (s *stuck) Put(ctx context.Context, key string, body []byte) error {
	if s.refuse {
		return errors.New("refused")
	}
	return s.Store.Put(ctx, key, body)
}

// collect takes three marks, so many epochs after the pack's, and acts on each at once. It reports whether the pack is still there.
func (s *stuck) collect(age table.Epoch) (kept bool) {
	c, ctx := s.collector, s.t.Context()
	for range 3 {
		s.check(c.markPacks(ctx, pendingMark{1 + age, map[table.ID]uint64{s.snap.ID: s.snap.Head.Version}}, 0))
		c.jobs.Wait()
		m := c.packs[len(c.packs)-1]
		for _, garbage := range []iter.Seq2[string, error]{c.garbagePacks(ctx, m), c.garbageCopies(ctx, m)} {
			s.check(c.delete(ctx, garbage))
		}
	}
	_, err := s.store.Get(ctx, sharedPack, 0, -1)
	return err == nil
}

func (s *stuck) overdue() table.Epoch { return s.collector.periods(0).Length }

func (s *stuck) copies() (keys []string) {
	for o, err := range s.List(s.t.Context(), table.SalvagePrefix, "") {
		s.check(err)
		keys = append(keys, o.Key)
	}
	return keys
}

func TestAStuckTailGivesUpItsPackAndKeepsItsWrites(t *testing.T) {
	s, ctx := newStuck(t), t.Context()
	if !s.collect(s.overdue()-1) || s.copies() != nil {
		t.Fatal("a pack was touched before its time")
	}
	if s.refuse = true; !s.collect(s.overdue()) {
		t.Fatal("the pack has gone, although nothing could be copied")
	}
	if s.refuse = false; s.collect(s.overdue()) {
		t.Fatal("the pack is still there")
	}
	s.collect(s.overdue() - 1) // as a node does that has been given a longer deadline
	if body, err := s.Get(ctx, sharedPack, 1, 15); err != nil || string(body) != "irst\x00\x00\x00\x00\x00\x00secon" {
		t.Errorf("both writes together read as %q, %v", body, err)
	}
	for _, f := range s.files {
		if lost, err := s.collector.Archive.IsLost(ctx, f); lost || err != nil {
			t.Errorf("%+v is lost: %v", f, err)
		}
	}
	for _, at := range [][2]int64{{5, 6}, {0, 6}, {10, 7}, {0, -1}} {
		if body, err := s.Get(ctx, sharedPack, at[0], at[1]); !errors.Is(err, store.ErrNotFound) {
			t.Errorf("the range %v was not copied, and reads as %q, %v", at, body, err)
		}
	}

	foreign := table.SalvagePrefix + "00000001/not/ours"
	s.check(s.Put(ctx, foreign, nil))
	s.snap.Tail = s.snap.Tail[1:]
	if s.collect(s.overdue()); !slices.Equal(s.copies(), []string{table.SalvageKey(s.files[1]), foreign}) {
		t.Errorf("after a checkpoint of the first write, the store has %v", s.copies())
	}
}

// Its bytes may have been damaged only on the way, or someone may yet mend them. So its pack is all that there is of it.
func TestADamagedPackIsExpectedToKeepOtherTablesValues(t *testing.T) {
	s := newStuck(t)
	s.check(s.Put(t.Context(), sharedPack, []byte("firstSECRETsecant")))
	kept := s.collect(s.overdue())
	if slices.Contains(s.copies(), table.SalvageKey(s.files[1])) || !kept {
		t.Fatal("the damaged write has been given up, or passes for sound")
	}
	s.check(s.Put(t.Context(), sharedPack, []byte(sharedBody)))
	if s.collect(s.overdue()) {
		t.Fatal("the pack stays although it has been mended")
	}
	t.Skip("the other table's values stayed for as long as the pack was damaged")
}
