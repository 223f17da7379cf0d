package iceberg

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// flipping flips a bit in so many of its answers for the keys with a suffix. It has no checksums.
type flipping struct {
	store.Store
	suffix string
	left   *atomic.Int64
}

func (f flipping) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	body, err := f.Store.Get(ctx, key, offset, length)
	if len(body) > 0 && strings.HasSuffix(key, f.suffix) && f.left.Add(-1) >= 0 {
		body[len(body)/2] ^= 1
	}
	return body, err
}

// withHistory has old snapshots on both chains, whose files the table no longer has. The newest base's files have just been replaced too.
func withHistory(t *testing.T) (publishing, [2]loadResult) {
	w := newPublishing(t, time.Hour)
	for range 3 {
		w.write()
		w.checkpoint(0)
		w.publish()
		w.write()
		w.publish()
		w.collect(grace)
	}
	before := [2]loadResult{w.inBucket(), load(t, w.node())}
	w.write()
	w.checkpoint(0)
	return w, before
}

func (w publishing) checkStillListed(before, after loadResult) {
	w.Helper()
	w.check(w.T, after)
	for _, s := range before.chain() {
		if !lists(after, s.ID) {
			w.Fatalf("of the snapshots %v only %v are left", before.chain(), after.chain())
		}
	}
}

func TestDamagedAnswersCostNoLastingSnapshot(t *testing.T) {
	for _, suffix := range []string{stateSuffix, metadataSuffix, manifestSuffix, hintFile, ""} {
		for _, answers := range []int64{1, 2, 3, 4, 6, 1000} {
			if answers == 1000 && suffix != "" || answers == 6 && suffix == metadataSuffix {
				continue // No one could tell that from damaged objects.
			}
			t.Run(fmt.Sprint(answers, "of", suffix), func(t *testing.T) {
				w, before := withHistory(t)
				harmed := func() *Server {
					s, left := w.node(), new(atomic.Int64)
					left.Store(answers)
					s.cfg.Store = flipping{s.cfg.Store, suffix, left}
					return s
				}
				sound, err := w.node().Needs(t.Context(), scans, w.snap.Epoch)
				w.must(err)
				if needed, err := harmed().Needs(t.Context(), scans, w.snap.Epoch); err == nil {
					for o := range w.store.List(t.Context(), "", "") {
						if sound(o.Key) && !needed(o.Key) {
							t.Errorf("%s would be deleted", o.Key)
						}
					}
				}
				if err := harmed().Publish(t.Context(), scans); err != nil && answers == 1 {
					t.Error(err)
				}
				w.publish()
				w.collect(2 * grace)
				w.checkStillListed(before[0], w.inBucket())
				w.checkStillListed(before[1], load(t, w.node()))
			})
		}
	}
}

func TestThePublishedChainOutlivesAnyOneOfItsRecords(t *testing.T) {
	for _, suffix := range []string{stateSuffix, hintFile, "/" + fmt.Sprintf(metadataFile, firstHint+5)} {
		for _, lost := range []bool{false, true} {
			t.Run(fmt.Sprint(suffix, lost), func(t *testing.T) {
				w, before := withHistory(t)
				harmed := 0
				for o := range w.store.List(t.Context(), "", "") {
					if !strings.HasSuffix(o.Key, suffix) {
						continue
					}
					harmed++
					body := w.fetch(t, w.node().url(o.Key))
					body[len(body)/2] ^= 1
					if w.must(w.store.Put(t.Context(), o.Key, body)); lost {
						w.must(w.store.Delete(t.Context(), []string{o.Key}))
					}
				}
				if harmed == 0 {
					t.Fatal("there is no such object")
				}
				w.collect(2 * grace)
				w.publish()
				w.collect(2 * grace)
				w.checkStillListed(before[0], w.inBucket())
			})
		}
	}
}

func TestASpareHasNoValues(t *testing.T) {
	stats := []table.ColumnStats{{Field: 2, Nulls: 1, Lower: []byte("a"), Upper: []byte("b")}}
	p := &publication{Appended: []file{{DataFile: table.DataFile{Columns: stats}}}}
	if got := p.spare().Appended[0].Columns[0]; got.Lower != nil || got.Upper != nil || got.Nulls != 1 || !bytes.Equal(stats[0].Lower, []byte("a")) {
		t.Errorf("the spare has %+v, and the publication %+v", got, stats[0])
	}
}
