package packs_test

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/recovery/packs"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestAnEagerNodePutsASmallPackInAllThreeStores(t *testing.T) {
	c := startInUse(t)
	c.config.Eager = true
	check(t, c.admit().Over(c.config.Main).Put(t.Context(), key(9), []byte("rows")))
	for i := range packs.Zones {
		cluster.Eventually(t, 20*time.Second, func() error {
			_, err := c.disk(i).Get(t.Context(), key(9), 0, -1)
			return err
		})
	}
}

func TestAStoreThatHasFallenBehindIsNotAskedEagerly(t *testing.T) {
	q := packs.Write(key(1), [packs.Zones]packs.Standing{1: {Behind: 10}})
	q.WidenIfAllKeepUp()
	for store, ok := q.Next(); ok; store, ok = q.Next() {
		if store == 1 {
			t.Error("it was asked")
		}
	}
}
