package scan_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/read/follow"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

func (w *world) Next(ctx context.Context, tables []table.TailAfter, _ <-chan struct{}) ([]table.News, time.Time, error) {
	if time.Sleep(follow.PollEvery); len(tables) == 0 {
		return nil, time.Now(), nil
	}
	snap, err := w.Read(ctx, "", tables[0].Version)
	if snap.Root.Through > tables[0].Version {
		return []table.News{{Incomplete: true}}, time.Now(), err
	}
	return []table.News{{Records: snap.Tail}}, time.Now(), err
}

// listener calls idle whenever its follower has had everything.
type listener struct {
	strings.Builder
	idle func()
}

func (l *listener) Start(uint64, scan.Generation) error { return nil }
func (l *listener) Flush() error                        { l.idle(); return nil }

// This test of package follow is here because it needs a world with checkpoints.
func TestFollowYieldsEveryRowOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(scans, scan.Config{})
		hub := follow.New(follow.Config{Watch: w, Scanner: w, Reads: limit.New(1, 0, nil)})
		w.fill(t, 2, 10)
		got := &listener{idle: func() {
			// A follower keeps its columns, and finds its rows even if they are compacted before it looks.
			w.addColumn(t, column(fmt.Sprint("added", w.snap.Head.Version), "int", false))
			w.fill(t, 2, 10)
			w.checkpoint(t, len(w.manifest.Files), len(w.snap.Tail)-1)
		}}
		must(t, hub.Follow(t.Context(), follow.Request{Table: "scans", Query: scan.Query{After: 1, Limit: 55}}, got))
		if got.String() != lines(10, 65) {
			t.Errorf("followed:\n%s", got)
		}

		ctx, cancel := context.WithCancel(t.Context())
		if err := hub.Follow(ctx, follow.Request{Table: "scans", Query: allRows}, &listener{idle: cancel}); !errors.Is(err, context.Canceled) {
			t.Errorf("a cancelled follower ended with %v", err)
		}
		time.Sleep(time.Second) // for the hub's last poll
	})
}

// laggard is a client that calls took after each piece.
type laggard struct {
	listener
	took func()
}

func (l *laggard) Write(text []byte) (int, error) {
	n, err := l.listener.Write(text)
	l.took()
	return n, err
}

func TestAFollowerThatIsBehindReadsFilesAndThenTheFeedButNoPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(scans, scan.Config{})
		hub := follow.New(follow.Config{Watch: w, Scanner: w, Reads: limit.New(1, 0, nil)})
		w.fill(t, 1, 1)
		fed := func(versions int) {
			w.fill(t, versions, 1)
			time.Sleep(4 * follow.PollEvery)
		}
		got := &laggard{listener: listener{idle: func() {}}}
		got.took = func() {
			got.took = func() {}
			fed(20)
			w.checkpoint(t, 0, len(w.snap.Tail))
			time.Sleep(10 * time.Second) // The feed forgets those.
			fed(50)
			w.gets.Store(0)
		}
		must(t, hub.Follow(t.Context(), follow.Request{Table: "scans", Query: scan.Query{Limit: 71}}, got))
		if got.String() != lines(0, 71) || w.gets.Load() > 3 {
			t.Errorf("%d requests brought:\n%s", w.gets.Load(), got)
		}
		time.Sleep(time.Second) // for the hub's last poll
	})
}

// slowStore takes 80 ms for a Get, as the slowest of a few does.
type slowStore struct{ store.Memory }

func (s *slowStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	time.Sleep(80 * time.Millisecond)
	return s.Memory.Get(ctx, key, offset, length)
}

func TestABusyTablesPacksAreReadFasterThanThePeakDayWritesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packs, each, written = 200, 250, time.Second
		w := newWorld(scans, scan.Config{Store: new(slowStore)})
		for pack := range packs {
			w.write(t, slices.Collect(strings.Lines(lines(pack*each, (pack+1)*each)))...)
		}
		began := time.Now()
		if w.expect(t, allRows, lines(0, packs*each)); time.Since(began) > written*2/3 {
			t.Errorf("the writes of %v took %v", written, time.Since(began))
		}
	})
}
