package maintain

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// restarting is a cluster that a node has left.
type restarting struct {
	*instant
	marks   map[string][]byte
	damaged bool
}

func (r *restarting) Standing() (*member.View, table.Incarnation, bool) {
	view, self, active := r.instant.Standing()
	view.Issued = 2
	return view, self, active
}

func (r *restarting) Marks(context.Context) (all [][]byte, _ error) {
	for _, key := range slices.Sorted(maps.Keys(r.marks)) {
		all = append(all, r.marks[key])
	}
	return all, nil
}

func (r *restarting) SaveMark(_ context.Context, kind string, e, keep table.Epoch, mark []byte) error {
	maps.DeleteFunc(r.marks, func(key string, _ []byte) bool { return key < fmt.Sprintf("%08d", e-min(e, keep)) })
	if r.damaged {
		mark[0] ^= 1
	}
	r.marks[fmt.Sprintf("%08d%s", e, kind)] = mark
	return nil
}

// live runs one node after another, for a number of epochs in all.
func (r *restarting) live(ctx context.Context, life time.Duration, epochs table.Epoch) {
	for end := r.Epoch() + epochs; r.Epoch() < end; {
		m := r.maintainer()
		m.Node, m.Marks = r, r
		ctx, cancel := context.WithTimeout(ctx, min(life, time.Duration(end-r.Epoch())*table.EpochLength))
		newCollector(m).run(ctx)
		m.jobs.Wait()
		cancel()
	}
}

func TestGarbageGoesAfterItsGracePeriodHoweverShortTheNodesLives(t *testing.T) {
	grace := DefaultLimits.GraceEpochs
	for _, life := range []time.Duration{5 * time.Second, 2 * time.Minute, time.Duration(grace-1) * table.EpochLength} {
		for _, damaged := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				ctx, c := t.Context(), &restarting{newInstant(2), map[string][]byte{}, damaged}
				expect := func(when string, want bool, keys ...string) {
					t.Helper()
					for _, key := range keys {
						if _, err := c.Get(ctx, key, 0, 0); (err == nil) != want {
							t.Errorf("with lives of %v and damaged marks %v, reading %s %s gives %v", life, damaged, key, when, err)
						}
					}
				}
				checkpoint := func() string {
					key, err := archive.New(c).Save(ctx, &archive.Manifest{}, func() string { return table.NewObjectKey(1, manifestFolder, c.Epoch(), "manifest") })
					if err != nil {
						t.Fatal(err)
					}
					c.tables[0].Root.Manifest = key
					return key
				}
				neededPack, oldPack, orphan := table.PackPrefixOf(1)+"needed", table.PackPrefixOf(1)+"old", table.NewPartKey(1, 1)
				for _, key := range []string{neededPack, oldPack, orphan} {
					_ = c.Put(ctx, key, nil)
				}
				c.write(2, "key", neededPack)
				replaced := checkpoint()

				c.live(ctx, life, grace)
				expect("within its grace period", true, orphan)
				current := checkpoint()
				c.live(ctx, life, grace)
				expect("within its grace period", true, replaced)
				expect("after its grace period", damaged, orphan)
				c.live(ctx, life, grace)
				expect("at the end", damaged, replaced)
				expect("at the end", true, current, neededPack)
				if !damaged {
					expect("at the end", false, oldPack)
				}
				if !damaged && len(c.marks) > 20 {
					t.Errorf("the catalog has %d marks", len(c.marks))
				}
			})
		}
	}
}
