package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
)

func TestTicksGoOnWhileTheWriteServiceIsBacklogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 2950*time.Millisecond)
		defer stop()
		reports := 0
		answers := make(chan member.Tick, 1)
		ask := func() {
			if reports++; reports == 2 {
				time.Sleep(2 * time.Second)
			}
			answers <- member.Tick{CatalogWait: time.Duration(reports)}
		}
		var ticks []member.Tick
		tickWithoutWaiting(ctx, ask, answers, func(tick member.Tick) { ticks = append(ticks, tick) })
		if len(ticks) != 30 {
			t.Fatalf("%d ticks in 3 s", len(ticks))
		}
		if during := ticks[20]; during.CatalogWait != 1 || during.Late < member.StuckAfter {
			t.Errorf("during the backlog: %+v", during)
		}
		if after := ticks[29]; after.CatalogWait < 3 || after.Late != 0 {
			t.Errorf("after it: %+v", after)
		}
	})
}
