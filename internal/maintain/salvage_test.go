package maintain

import (
	"context"
	"errors"
	"iter"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/recovery/packs"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// stuck is a tail of two writes that gets no checkpoint. Their pack has another table's values between them.
type stuck struct {
	*aging
	store.Store
	collector *collector
	files     []table.File
	refuse    bool // PUTs of copies
}

const sharedPack, sharedBody = table.PackPrefix + "00000001/000000000001-node-1_9.7", "firstSECRETsecond"

func newStuck(t *testing.T) *stuck {
	s := &stuck{aging: newAging(t)}
	stores := packs.New(packs.Config{Main: &s.store})
	s.Store = stores.Over(&s.store)
	s.check(s.Put(t.Context(), sharedPack, []byte(sharedBody)))
	for _, at := range [][2]int64{{0, 5}, {11, 17}} {
		s.files = append(s.files, table.File{Object: sharedPack, Offset: at[0], Length: at[1] - at[0], Checksum: table.Checksum([]byte(sharedBody[at[0]:at[1]]))})
		s.land(table.Change{Kind: table.Append}, table.Write{Rows: 1, File: s.files[len(s.files)-1]})
	}
	s.collector = newCollector(New(Config{Node: s, Catalog: s.aging, Store: s, Archive: archive.New(s), EachCopy: stores.EachCopy}))
	return s
}

func (*stuck) Standing() (*member.View, table.Incarnation, bool) {
	return &member.View{Format: table.NewestFormat()}, 1, true
}

func (s *stuck) Put(ctx context.Context, key string, body []byte) error {
	if _, isTail := table.TailVersion(key); s.refuse && !isTail {
		return errors.New("refused")
	}
	return s.Store.Put(ctx, key, body)
}

// collect takes three marks, so many epochs after the pack's, and acts on each at once. It reports whether the pack is still there.
func (s *stuck) collect(age table.Epoch) (kept bool) {
	for range 3 {
		kept = s.sweep(s.mark(age))
	}
	return kept
}

func (s *stuck) mark(age table.Epoch) mark[map[string]bool] {
	c := s.collector
	s.check(c.markPacks(s.t.Context(), pendingMark{1 + age, map[table.ID]uint64{s.snap.ID: s.snap.Head.Version}}, 0))
	c.jobs.Wait()
	return c.packs[len(c.packs)-1]
}

func (s *stuck) sweep(m mark[map[string]bool]) (kept bool) {
	c, ctx := s.collector, s.t.Context()
	for _, garbage := range []iter.Seq2[string, error]{c.garbagePacks(ctx, m), c.garbageCopies(ctx, m)} {
		s.check(c.delete(ctx, garbage))
	}
	c.jobs.Wait()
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

// Its bytes may have been damaged only on the way, or someone may yet mend them. So its pack stays for another period.
func TestADamagedPackCanBePutBack(t *testing.T) {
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
}

func TestADamagedPackGivesUpOtherTablesValuesAndKeepsItsWritesBytes(t *testing.T) {
	for pack, left := range map[string]string{"firstSECRETsecant": "secant", "firstSECRETsec": "sec", "firstSECRE": ""} {
		s, ctx := newStuck(t), t.Context()
		s.check(s.Put(ctx, sharedPack, []byte(pack)))
		if s.refuse = true; !s.collect(2 * s.overdue()) {
			t.Fatal("the pack has gone, although nothing could be copied")
		}
		if s.refuse = false; s.collect(2 * s.overdue()) {
			t.Fatalf("%s is still in the store", pack)
		}
		var kept []string
		for _, key := range s.copies() {
			body, err := s.Get(ctx, key, 0, -1)
			s.check(err)
			kept = append(kept, string(body))
		}
		if lost, _ := s.collector.Archive.IsLost(ctx, s.files[1]); !lost || !slices.Equal(kept, []string{"first", left}) {
			t.Errorf("of %s the store keeps %q, and the damaged write is lost: %v", pack, kept, lost)
		}

		s.check(s.Put(ctx, sharedPack, []byte(sharedBody)))
		s.collect(2 * s.overdue())
		if lost, err := s.collector.Archive.IsLost(ctx, s.files[1]); lost || err != nil {
			t.Errorf("the write is lost, although its pack was put back: %v", err)
		}
		s.snap.Tail = nil
		if s.collect(2 * s.overdue()); s.copies() != nil {
			t.Errorf("after a checkpoint the store has %v", s.copies())
		}
	}
}

func TestAPackStaysWhileItsDamageIsInDoubt(t *testing.T) {
	reads := byte(0)
	for name, eachCopy := range map[string]func(context.Context, table.File) ([][]byte, error){
		"a pack store is away": func(context.Context, table.File) ([][]byte, error) { return nil, packs.ErrAway },
		"no two reads agree": func(context.Context, table.File) ([][]byte, error) {
			reads++
			return [][]byte{append([]byte("secon"), reads)}, nil
		},
	} {
		s := newStuck(t)
		s.check(s.Put(t.Context(), sharedPack, []byte("firstSECRETsecant")))
		if s.collector.EachCopy = eachCopy; !s.collect(2 * s.overdue()) {
			t.Errorf("the pack has gone, although %s", name)
		}
	}
}

// A mark knows a copy only from a listing, and may be acted on much later.
func TestAPackOutlivesACopyThatIsDamagedOrLost(t *testing.T) {
	for name, harm := range map[string]func(s *stuck, key string) error{
		"damaged": func(s *stuck, key string) error { return s.Put(t.Context(), key, []byte("secant")) },
		"lost":    func(s *stuck, key string) error { return s.Delete(t.Context(), []string{key}) },
	} {
		s := newStuck(t)
		s.mark(s.overdue())
		m := s.mark(s.overdue())
		s.check(harm(s, table.SalvageKey(s.files[1])))
		if !s.sweep(m) {
			t.Errorf("the pack has gone, although a copy was %s", name)
		}
		if s.collect(s.overdue()) {
			t.Errorf("the pack stays for good, since a copy was once %s", name)
		}
		if lost, err := s.collector.Archive.IsLost(t.Context(), s.files[1]); lost || err != nil {
			t.Errorf("the write whose copy was %s is lost: %v", name, err)
		}
	}
}
