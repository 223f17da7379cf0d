package httpapi

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAWriteThatIsSentAgainWaitsOnlyForEarlierOnesOfItsKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o keyOrder
		waited := func(p *orderPlace) time.Duration {
			began := time.Now()
			awaitInOrder(p.before...)
			return time.Since(began)
		}
		first, refused, third := o.enter(1, []uint64{7, 7, 8}, 10), o.enter(1, []uint64{8}, 10), o.enter(1, []uint64{8, 9}, 11)
		for _, p := range []*orderPlace{o.enter(2, []uint64{7}, 12), o.enter(1, []uint64{6}, 12), o.enter(1, []uint64{7}, 9)} {
			if d := waited(p); d != 0 {
				t.Errorf("a write of the keys %v in table %d has waited for %v", p.keys, p.table, d)
			}
			p.leave()
		}
		go refused.leave()
		if d := waited(third); d != maxOrderWait {
			t.Errorf("behind a write that does not end, it has waited for %v", d)
		}
		time.AfterFunc(time.Second, first.leave)
		if d := waited(third); d != time.Second {
			t.Errorf("behind a write that takes a second, it has waited for %v", d)
		}
		if third.leave(); o.last != nil {
			t.Errorf("%d keys are left", len(o.last))
		}
	})
}
